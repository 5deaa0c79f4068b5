package com.lumendome.edge.site.link;

/**
 * How far a tick's bursts reach into the next tick. They leave only once it is cleared, and the
 * wire must have work while the next one is, so this follows how long clearings take. A late tick
 * may use as much of the time that has passed. See journal/shards.md.
 */
public final class WireLead {
  private static final long LEAST_US = 5_000;

  /** Answers to turning heads pass the queue, but the tiles that follow them do not. */
  private static final long MOST_US = 20_000;

  /** With these steps it settles where one tick in ten takes longer. */
  private static final long RISE_US = 900;

  private static final long FALL_US = 100;

  private long us = LEAST_US;

  /** Takes how long after a tick was due its bursts were with the writers. */
  public void tickTook(long tookUs) {
    us = Math.clamp(tookUs > us ? us + RISE_US : us - FALL_US, LEAST_US, MOST_US);
  }

  public long us() {
    return us;
  }
}
