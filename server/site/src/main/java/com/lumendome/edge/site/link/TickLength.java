package com.lumendome.edge.site.link;

/**
 * How often a site clears, and how much of a viewer's link one burst may take. A turning head waits
 * for the next tick, and then behind the last burst. A large site adds the time that it takes to
 * clear and write for so many, so it halves both. See journal/short-tick.md.
 */
public final class TickLength {
  /** A smaller site answers in time anyway, and much of its CPU goes to the ticks themselves. */
  private static final int LEAST_VIEWERS_FOR_SHORT = 500;

  private final long us;
  private long burstUs;

  public TickLength(int capacity) {
    us = capacity >= LEAST_VIEWERS_FOR_SHORT ? LinkBudget.TICK_US / 2 : LinkBudget.TICK_US;
    burstUs = us;
  }

  /** Also how long a grant lasts. */
  public long us() {
    return us;
  }

  /** Each burst costs a write, so a site that is short of CPU sends long ones at any tick. */
  public void saveCpu(boolean saves) {
    burstUs = saves ? LinkBudget.TICK_US : us;
  }

  public long burstUs() {
    return burstUs;
  }

  public boolean hasShortBursts() {
    return burstUs < LinkBudget.TICK_US;
  }

  /**
   * Under two bursts: it keeps a viewer's link busy, and leaves the next tick room to add to it.
   */
  public long queueUs() {
    return burstUs * 9 / 5;
  }
}
