package com.lumendome.edge.viewings;

import com.lumendome.protocol.Experience;

/**
 * What a report asks a site to add to its metrics.
 *
 * @param number the report's
 * @param counted the most that some site is known to have counted
 * @param mayStart false once this site has had the viewing's start-up time
 */
record ReportClaim(
    Viewings.Key key, int number, Experience counted, Experience total, boolean mayStart) {
  /** Now that a site is known to have counted this total of an earlier report. */
  ReportClaim after(Experience earlier) {
    return progress(earlier) >= progress(counted)
        ? new ReportClaim(key, number, earlier, total, mayStart)
        : this;
  }

  Stretch stretch() {
    return Stretch.between(counted, total, mayStart);
  }

  /** No field falls, and a paused player's may differ only in their events. */
  private static long progress(Experience it) {
    return (long) it.playedMs() + it.stalledMs() + it.startupMs() + it.stalls() + it.moves();
  }
}
