package com.lumendome.edge.site;

import com.lumendome.protocol.SiteMessage;
import java.util.List;

/** Hears how a site books its link. Calls come on the site's thread, and times are on its clock. */
public interface SiteLog {
  /** A grant, and whose it is. */
  record Granted(String viewer, SiteMessage.Grant grant) {}

  /** A tick has been sold, and its bursts are yet to be put together. */
  default void cleared() {}

  /**
   * A tick's bursts are ready, and none of them has left yet.
   *
   * @param baseBytes its allotment for the base layer
   * @param peerBytes what it lets the cache send to other sites
   * @param grants each shard's. The log may keep them
   */
  default void tick(
      long fromUs, long untilUs, long baseBytes, long peerBytes, List<List<Granted>> grants) {}

  /** A viewer was admitted; as overload if the site was past even its limit for a failover. */
  default void admitted(String viewer, boolean overload, int viewers, long nowUs) {}
}
