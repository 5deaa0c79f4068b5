package com.lumendome.edge.server.tick;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.edge.server.monitoring.Timings;
import com.lumendome.edge.server.write.TcpControl;
import com.lumendome.edge.site.SiteStatus;
import com.lumendome.edge.site.link.LinkStatus;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import org.jspecify.annotations.Nullable;

/**
 * An edge's part of {@code GET /v1/status}: the site's own fields, and totals since the start.
 *
 * @param overload viewers that were admitted past the limit for a failover
 * @param sentBytes WebSocket frames to viewers, before TLS
 * @param fetchedBytes what the cache has had from origins and neighbors
 * @param clearingMs from taking in a tick's bids until its grants are ready
 * @param recentClearingMs the longest clearing of the last second; 0 if the site had no viewers
 * @param regrantInSiteMs from an urgent bid's arrival at the machine until its answer is written
 * @param tickGapMs from the start of one tick to that of the next, which shows any pause
 */
public record EdgeStatus(
    @JsonUnwrapped SiteStatus site,
    LinkStatus link,
    ExperienceTotals experience,
    int peakViewers,
    long overload,
    long sentBytes,
    long fetchedBytes,
    Fill fill,
    Timings.@Nullable Summary clearingMs,
    double recentClearingMs,
    Timings.@Nullable Summary regrantInSiteMs,
    Timings.@Nullable Summary tickGapMs,
    TcpControl.Status transport) {
  /**
   * {@code backgroundBytes} are those of the fetched for which nobody was waiting. The link's bytes
   * leave out what the machines of one site hand each other. An edge of 0.6.1 says nothing of its
   * {@code mirror}.
   */
  public record Fill(
      long fetchedBytes,
      long backgroundBytes,
      long sentToSitesBytes,
      long linkInBytes,
      long linkOutBytes,
      @Nullable MirrorState mirror) {}
}
