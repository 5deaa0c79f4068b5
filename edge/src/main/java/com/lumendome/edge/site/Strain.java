package com.lumendome.edge.site;

/**
 * Notices that CPU is short, so that sharp tiles and read-ahead can give way to handshakes and to
 * the base layer that is due. There are two signs: ticks that come late, and a rush of slow joins,
 * which is all that a site sees of a queue of handshakes. See journal/short-of-cpu.md.
 */
final class Strain {
  /** Most ticks are then lost. On an idle machine a tick is under 1 ms late. */
  private static final double STARVED_LATENESS_US = 15_000;

  /** About a second, so that one pause or collection changes nothing. */
  private static final int SMOOTHING_TICKS = 32;

  /** A rush takes so many viewers, and this part of the site, so that a few cannot stage one. */
  private static final int RUSH_VIEWERS = 16;

  private static final double RUSH_SHARE = 0.1;

  private long tickAtUs;
  private double latenessUs;
  private boolean rush;
  private long shortTicks;

  Strain(long nowUs) {
    tickAtUs = nowUs;
  }

  void tick(long nowUs) {
    long lateUs = Math.clamp(nowUs - tickAtUs - Site.TICK_US, 0, Site.TICK_US);
    latenessUs += (lateUs - latenessUs) / SMOOTHING_TICKS;
    tickAtUs = nowUs;
    shortTicks += shortOfCpu() ? 1 : 0;
  }

  void joins(int slow, int viewers) {
    rush = slow >= Math.max(RUSH_VIEWERS, RUSH_SHARE * viewers);
  }

  long shortTicks() {
    return shortTicks;
  }

  boolean shortOfCpu() {
    return rush || latenessUs >= STARVED_LATENESS_US;
  }
}
