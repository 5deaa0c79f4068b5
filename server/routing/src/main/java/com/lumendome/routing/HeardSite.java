package com.lumendome.routing;

/**
 * What a node has last heard of one edge, through the others.
 *
 * @param open whether it takes viewers
 */
public record HeardSite(String id, long ageMs, boolean open, int viewers) {
  /** Answers with a list of those that have not fallen silent. */
  public static final String PATH = "/v1/fleet";
}
