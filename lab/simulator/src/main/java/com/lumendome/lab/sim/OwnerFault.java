package com.lumendome.lab.sim;

/**
 * For a while a site fails the other sites, while it still serves its viewers and answers pings.
 */
public record OwnerFault(Kind kind, String site, long atUs, long forUs) {
  public enum Kind {
    /** Each answer comes {@link #SLOW_US} late. */
    SLOW,
    /** It says that it is working on each request, and never answers. */
    HUNG,
    WRONG_BYTES
  }

  static final long SLOW_US = 1_200_000;

  boolean holds(String node, long nowUs) {
    return site.equals(node) && nowUs >= atUs && nowUs < atUs + forUs;
  }
}
