package com.lumendome.player;

/**
 * Limits the dials that come to nothing. A site that is slow because it is busy with handshakes
 * looks like a dead one, and a crowd that keeps dialing would keep it and its neighbors busy.
 */
final class DialBudget {
  private static final int LEAST_BURST = 3;
  private static final int MOST_BURST = 8;
  private static final long REFILL_US = 3_000_000;
  private static final long CALM_US = 1_000_000;

  /** When the whole burst is available again. */
  private long fullAtUs = Long.MIN_VALUE;

  private long troubledAtUs;

  /**
   * A second of good service restores it all, so that a slow join cannot delay a later failover.
   */
  void observe(boolean served, long nowUs) {
    if (!served) {
      troubledAtUs = nowUs;
    } else if (nowUs - troubledAtUs >= CALM_US) {
      fullAtUs = Math.min(fullAtUs, nowUs);
    }
  }

  /** A burst reaches each of the player's sites once, since all but the last may be down. */
  boolean allows(int sites, long nowUs) {
    return fullAtUs <= nowUs + (Math.clamp(sites, LEAST_BURST, MOST_BURST) - 1) * REFILL_US;
  }

  void spend(long nowUs) {
    fullAtUs = Math.max(fullAtUs, nowUs) + REFILL_US;
  }

  /** For a dial that was turned down or reset, and so keeps nobody busy. */
  void refund() {
    fullAtUs -= REFILL_US;
  }
}
