package com.lumendome.edge.site.link;

/** Says, tick by tick, how much of its site's link one machine may use. On the site's thread. */
public interface LinkSupply {
  /**
   * Call it once for each tick, before anything is sent in it. Ticks must not overlap, and {@code
   * nowUs} lies within this one.
   */
  LinkShare shareFor(long fromUs, long untilUs, LinkDemand demand, long nowUs);

  /** Sees each message from another node, and says whether it was for this supply alone. */
  default boolean takes(String from, byte[] message, long nowUs) {
    return false;
  }
}
