package com.lumendome.edge.site.link;

/**
 * What the machines of a site that have lately fallen silent last reported. Their viewers are still
 * there, or are about to come to the others.
 *
 * @param floors their rate on the wire, which is no part of {@link LinkShare#link}
 */
public record UnheardDemand(int viewers, double baseBytesPerSecond, double floors) {
  public static final UnheardDemand NONE = new UnheardDemand(0, 0, 0);
}
