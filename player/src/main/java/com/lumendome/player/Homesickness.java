package com.lumendome.player;

import java.util.random.RandomGenerator;

/** When to try home again. Returns are spread out, so that a site that is back is not rushed. */
final class Homesickness {
  private static final long MIN_WAIT_US = 5_000_000;
  private static final long MAX_WAIT_US = 80_000_000;

  private final RandomGenerator random;
  private long waitUs = MIN_WAIT_US;
  private long dueAtUs;

  Homesickness(RandomGenerator random) {
    this.random = random;
  }

  boolean due(long nowUs) {
    return nowUs >= dueAtUs;
  }

  void moved(long nowUs) {
    waitUs = MIN_WAIT_US;
    putOff(nowUs);
  }

  void tried(long nowUs) {
    waitUs = Math.min(MAX_WAIT_US, 2 * waitUs);
    putOff(nowUs);
  }

  void putOff(long nowUs) {
    dueAtUs = nowUs + random.nextLong(waitUs, 3 * waitUs);
  }
}
