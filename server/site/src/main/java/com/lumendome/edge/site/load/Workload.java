package com.lumendome.edge.site.load;

import com.lumendome.edge.site.link.LinkBudget;

/**
 * Whether a site keeps up with the viewers that it has. {@link Capacity} keeps its work on time by
 * selling less. Work that is late all the same is made of bids, beats and base layer, and only
 * taking fewer viewers lessens it. See journal/admission-by-cpu.md.
 */
public final class Workload {
  /** With a longer queue, a newcomer's second segment often comes too late. */
  private static final long FULL_US = 200_000;

  /**
   * The rest is kept for a failover, whose viewers come with a buffer. Beats are then about as far
   * apart as a released player allows before it doubts its site.
   */
  private static final long FULL_IN_FAILOVER_US = 450_000;

  /** So that one collection refuses nobody who has connected. */
  private static final double SMOOTHING_US = 500_000;

  /** Nor does one pause, however long. */
  private static final double MOST_WEIGHT = 0.35;

  private long writesLateUs;
  private double usualLateUs;
  private long fullUs = FULL_US;

  /**
   * Call it at every tick.
   *
   * @param behindUs how long the oldest burst that is due has waited for CPU
   * @param sinceUs the time since the last tick
   * @param failover whether a site nearby has just lost its viewers
   */
  public void tick(long behindUs, long sinceUs, boolean failover) {
    fullUs = failover ? FULL_IN_FAILOVER_US : FULL_US;
    writesLateUs = behindUs;
    // The site's own thread can be the one that is short, and the writers then have little to do.
    long lateUs = behindUs + Math.max(0, sinceUs - LinkBudget.TICK_US);
    double weight = Math.min(MOST_WEIGHT, sinceUs / SMOOTHING_US);
    usualLateUs += (Math.min(lateUs, 2 * fullUs) - usualLateUs) * weight;
  }

  /**
   * A few callers who have waited for each other are served. To close one would only send it to the
   * end of another queue.
   *
   * @param mayRedirect the site is short of CPU, and a neighbor would take a newcomer
   * @param rush callers have kept on queuing for their handshakes
   */
  public PortRule portRule(boolean mayRedirect, boolean rush) {
    boolean behind = writesLateUs >= fullUs || full();
    return new PortRule(behind, mayRedirect && (behind || rush));
  }

  /** Whether one more viewer would put at risk those that it has. */
  public boolean full() {
    return usualLateUs > fullUs;
  }
}
