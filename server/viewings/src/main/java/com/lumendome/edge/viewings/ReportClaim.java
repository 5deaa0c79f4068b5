package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.protocol.Experience;

/**
 * What a report asks a site to add to its metrics.
 *
 * @param number the report's
 * @param ageMs how long ago the viewing began
 * @param counted the most that some site is known to have counted
 * @param mayStart false once this site has had the viewing's start-up time
 */
record ReportClaim(
    Viewings.Key key,
    int number,
    long ageMs,
    Experience counted,
    Experience total,
    boolean mayStart) {
  /** Now that a site is known to have counted this total of an earlier report. */
  ReportClaim after(Experience earlier) {
    return progress(earlier) >= progress(counted)
        ? new ReportClaim(key, number, ageMs, earlier, total, mayStart)
        : this;
  }

  Stretch stretch() {
    return Stretch.between(counted, total, mayStart);
  }

  /** Whether {@link #stretch} leaves out events, since no honest player has so many. */
  boolean isCutDown() {
    Stretch stretch = stretch();
    return stretch.stalls() < total.stalls() - counted.stalls()
        || stretch.moves() < total.moves() - counted.moves();
  }

  /** No field falls, and a paused player's may differ only in their events. */
  private static long progress(Experience it) {
    return (long) it.playedMs() + it.stalledMs() + it.startupMs() + it.stalls() + it.moves();
  }
}
