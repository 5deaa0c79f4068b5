package com.lumendome.player.failover;

import com.lumendome.player.Randomness;

/**
 * Bounds a player's new connections, and its asks of sites that have already come to nothing. A
 * site that is busy with handshakes looks like a dead one, and a crowd that kept dialing would keep
 * it busy. So a site that has lately been burdened in vain is dialed again only from a full budget,
 * which leaves two dials for the others. Sites that keep refusing or resetting can use up all that
 * comes in, so a silent site whose last dial has run out may borrow one.
 */
public final class DialBudget {
  /** A site and four neighbors. */
  public static final int BURST = 5;

  /** Each dial draws its own time, within a fifth of this, so that a crowd falls out of step. */
  private static final long REFILL_US = 1_000_000;

  private final Randomness random;

  /** When the whole burst is available again. */
  private long fullAtUs = Long.MIN_VALUE / 2;

  /** A loan must not add to a burst. */
  private long lendsFromUs = Long.MIN_VALUE / 2;

  DialBudget(Randomness random) {
    this.random = random;
  }

  boolean allows(boolean burdened, long nowUs) {
    return fullAtUs <= nowUs + (burdened ? 0 : (BURST - 1) * REFILL_US);
  }

  /** Whether a dial may go now that is paid for by the next. */
  boolean lends(long nowUs) {
    return nowUs >= lendsFromUs && allows(false, nowUs + REFILL_US * 4 / 5);
  }

  /** For a dial that the viewer's own choice has made necessary. */
  void allowOne(long nowUs) {
    fullAtUs = Math.min(fullAtUs, nowUs + (BURST - 1) * REFILL_US);
  }

  void spend(boolean burdened, long nowUs) {
    lendsFromUs = fullAtUs <= nowUs ? nowUs + REFILL_US : lendsFromUs;
    long owedUs = Math.max(0, fullAtUs - nowUs) + (burdened ? BURST - 2 : 1) * REFILL_US;
    // The first dials must all be possible at once, so only those that leave a wait are drawn.
    boolean waits = burdened || owedUs > (BURST - 1) * REFILL_US;
    fullAtUs = nowUs + owedUs + (waits ? random.nextLong(-REFILL_US / 5, REFILL_US / 5) : 0);
  }
}
