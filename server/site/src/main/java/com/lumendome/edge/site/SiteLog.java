package com.lumendome.edge.site;

/** Hears how a site books its link. Calls come on the site's thread, and times are on its clock. */
public interface SiteLog {
  /** One grant of the tick that {@link #tick} reports next. */
  default void grant(String viewer, long number, long fromUs, long untilUs, int bytes) {}

  /**
   * A tick's grants are ready, and none of its bursts has been sent yet.
   *
   * @param baseBytes its allotment for the base layer
   * @param peerBytes what it lets the cache send to other sites
   */
  default void tick(long fromUs, long untilUs, long baseBytes, long grantedBytes, long peerBytes) {}

  /** A viewer was admitted; as overload if the site was past even its limit for a failover. */
  default void admitted(String viewer, boolean overload, int viewers, long nowUs) {}
}
