package com.lumendome.check.record;

/**
 * Bounds a site's clock on a player's, from the Beats of one connection. The site received a bid no
 * earlier than it was sent, and stamped a Beat no later than it arrived; between such points the
 * clocks drift apart by 1% at most. The tightest point of each kind is kept, so a Beat that was
 * held up on its way costs nothing.
 */
public final class ClockTie {
  private static final double DRIFT = 0.01;

  /** Clocks are read in whole microseconds, or coarser. */
  private static final long READING_ERROR_US = 1_000;

  private boolean tied;
  private long sentUs;
  private long echoAtUs;
  private long arrivedUs;
  private long stampUs;

  public boolean isTied() {
    return tied;
  }

  /** Takes in one Beat, and returns false if no clocks within the drift could have produced it. */
  public boolean beat(long bidSentUs, long bidReceivedSiteUs, long beatSiteUs, long beatArrivedUs) {
    if (!tied || bidSentUs > earliestUs(bidReceivedSiteUs)) {
      sentUs = bidSentUs;
      echoAtUs = bidReceivedSiteUs;
    }
    if (!tied || beatArrivedUs < latestUs(beatSiteUs)) {
      arrivedUs = beatArrivedUs;
      stampUs = beatSiteUs;
    }
    tied = true;
    return earliestUs(beatSiteUs) <= latestUs(beatSiteUs) + READING_ERROR_US;
  }

  /** The earliest time on the player's clock at which the site's can read {@code siteUs}. */
  public long earliestUs(long siteUs) {
    return sentUs + (siteUs - echoAtUs) - driftUs(siteUs - echoAtUs);
  }

  /** The latest such time. */
  public long latestUs(long siteUs) {
    return arrivedUs + (siteUs - stampUs) + driftUs(siteUs - stampUs);
  }

  static long driftUs(long elapsedUs) {
    return (long) Math.ceil(Math.abs(elapsedUs) * (DRIFT / (1 - DRIFT)));
  }
}
