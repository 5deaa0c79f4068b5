package com.lumendome.edge.site.load;

/**
 * The share of the link that a site's CPU can fetch. It moves slowly, unlike the writers' share: a
 * tile is ordered several ticks before it is sold, so an empty tick would save no fetch, and only
 * hold back tiles that are paid for. See journal/cold-path.md.
 */
final class FetchShare {
  /** Enough of a queue that no core idles while fetches wait. */
  private static final double TARGET_LATE_US = 40_000;

  /** With no queue the share rises by so much a second, and with a long one it falls twice that. */
  private static final double STEP_A_SECOND = 0.25;

  /** A queue that outlasts this is no pause, and the share then drops to near what is sent. */
  private static final long PAUSE_US = 350_000;

  private static final double HEADROOM = 1.1;
  private static final double SENT_MEMORY_US = 500_000;

  /** Always left for sharp tiles, without which turns would not be answered at once. */
  private static final double LEAST_SHARP = 0.05;

  private double share = 1;
  private double recentlySent;
  private long lateUs;
  private long lateForUs;
  private double baseShare;

  void fetchesBehind(long waitedUs, double base) {
    lateUs = waitedUs;
    baseShare = base;
  }

  void tick(long tickUs, double sentShare) {
    recentlySent += (sentShare - recentlySent) * tickUs / SENT_MEMORY_US;
    lateForUs = lateUs > TARGET_LATE_US ? lateForUs + tickUs : 0;
    share += Math.max(-2, 1 - lateUs / TARGET_LATE_US) * STEP_A_SECOND * tickUs / 1e6;
    share = lateForUs > PAUSE_US ? Math.min(share, HEADROOM * recentlySent) : share;
    share = Math.min(1, Math.max(baseShare + LEAST_SHARP, share));
  }

  double share() {
    return share;
  }

  long lateUs() {
    return lateUs;
  }
}
