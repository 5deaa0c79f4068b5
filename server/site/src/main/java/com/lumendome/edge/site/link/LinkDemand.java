package com.lumendome.edge.site.link;

/**
 * What one machine's viewers ask of their site's link.
 *
 * @param viewers those that count against the site's capacity
 * @param baseBytesPerSecond the base layers of all its viewers, guests too
 * @param price its auction's, or 0 if everybody has all that it wants
 */
public record LinkDemand(int viewers, double baseBytesPerSecond, double price) {
  public static final LinkDemand NONE = new LinkDemand(0, 0, 0);
}
