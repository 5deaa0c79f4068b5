package com.lumendome.player.connection;

import com.lumendome.player.Randomness;

/**
 * When to make a dial that can wait. Waits are drawn at random, so that a crowd does not rush a
 * site, and each try doubles the next.
 */
public final class RetryTimer {
  private static final long MAX_WAIT_US = 80_000_000;

  private final long firstWaitUs;
  private final Randomness random;
  private long waitUs;
  private long dueAtUs = Long.MAX_VALUE;

  /** A wait lasts one to three times {@code firstWaitUs} at first. */
  public RetryTimer(long firstWaitUs, Randomness random) {
    this.firstWaitUs = firstWaitUs;
    this.waitUs = firstWaitUs;
    this.random = random;
  }

  public long waitUs() {
    return waitUs;
  }

  public long dueAtUs() {
    return dueAtUs;
  }

  public boolean due(long nowUs) {
    return nowUs >= dueAtUs;
  }

  public void restart(long nowUs) {
    waitUs = firstWaitUs;
    putOff(nowUs);
  }

  public void tried(long nowUs) {
    waitUs = Math.min(MAX_WAIT_US, 2 * waitUs);
    putOff(nowUs);
  }

  public void putOff(long nowUs) {
    dueAtUs = nowUs + random.nextLong(waitUs, 3 * waitUs);
  }
}
