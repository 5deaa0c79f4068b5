package com.lumendome.edge.site;

/**
 * Notices that CPU is short, and says what the site gives up for it. There are two signs: ticks
 * that come late, and a rush of slow joins, which is all that shows of a queue of handshakes. The
 * thresholds are from journal/short-of-cpu.md.
 */
final class Strain {
  /** What a site can afford, from most to least. */
  enum Service {
    FULL,
    /** Sharp tiles go in longer bursts, since CPU follows flushes. A turn waits behind them. */
    FEWER_BURSTS,
    /** No sharp tiles and no read-ahead. */
    DUE_BASE_ONLY
  }

  /** A tick on an idle machine is under 1 ms off its time. */
  private static final double BUSY_JITTER_US = 3_000;

  private static final double STARVED_JITTER_US = 15_000;

  /** About a second, so that one pause or collection changes nothing. */
  private static final int SMOOTHING_TICKS = 32;

  /** A rush takes so many viewers, and this part of the site, so that a few cannot stage one. */
  private static final int RUSH_VIEWERS = 16;

  private static final double RUSH_SHARE = 0.1;

  private long tickAtUs;
  private double jitterUs;
  private boolean rush;

  Strain(long nowUs) {
    tickAtUs = nowUs;
  }

  void tick(long nowUs) {
    long offUs = Math.min(Math.abs(nowUs - tickAtUs - Site.TICK_US), Site.TICK_US);
    jitterUs += (offUs - jitterUs) / SMOOTHING_TICKS;
    tickAtUs = nowUs;
  }

  void joins(int slow, int viewers) {
    rush = slow >= Math.max(RUSH_VIEWERS, RUSH_SHARE * viewers);
  }

  Service service() {
    if (rush || jitterUs >= STARVED_JITTER_US) {
      return Service.DUE_BASE_ONLY;
    }
    return jitterUs >= BUSY_JITTER_US ? Service.FEWER_BURSTS : Service.FULL;
  }
}
