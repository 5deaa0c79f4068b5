package com.lumendome.player.clock;

import static com.lumendome.media.Numbers.clamp;

/**
 * How far behind the player's own thread has lately run. A player that is short of CPU hears late
 * from every site, so another site would be no better, and dialing one costs more CPU.
 */
public final class ThreadLateness {
  /** Three ticks of the slowest caller. The usual waits have room for that. */
  private static final long HARMLESS_GAP_US = 120_000;

  /** Leaves time to resume within 3 s of a crash. */
  private static final long MAX_US = 600_000;

  /** A hold-up is forgotten over this many times its length. */
  private static final int MEMORY = 4;

  private long tickedAtUs = Long.MAX_VALUE;
  private long forgottenAtUs = Long.MIN_VALUE / 2;

  public void tick(long nowUs) {
    long gapUs = nowUs - Math.min(tickedAtUs, nowUs);
    tickedAtUs = nowUs;
    if (gapUs > HARMLESS_GAP_US) {
      forgottenAtUs = Math.max(forgottenAtUs, nowUs + MEMORY * Math.min(gapUs, MAX_US));
    }
  }

  /** 0 for a player that keeps up. */
  public long us(long nowUs) {
    return clamp((forgottenAtUs - nowUs) / MEMORY, 0, MAX_US);
  }
}
