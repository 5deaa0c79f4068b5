package com.lumendome.player.connection;

import java.util.Arrays;

/**
 * How much base layer has come in the last second, from all sites. A second is long enough that no
 * batching on the way can make a slow link look fast.
 */
final class BaseProgress {
  static final long WINDOW_US = 1_000_000;

  private static final int SLOTS = 20;

  /** The slot of the present is only partly filled, so there is one more. */
  private final int[] bytes = new int[SLOTS + 1];

  private long latest = Long.MIN_VALUE / 2;

  void add(int more, long nowUs) {
    long present = Math.max(latest, nowUs / (WINDOW_US / SLOTS));
    for (long slot = Math.max(latest, present - bytes.length) + 1; slot <= present; slot++) {
      bytes[indexOf(slot)] = 0;
    }
    latest = present;
    bytes[indexOf(present)] += more;
  }

  int bytes(long nowUs) {
    add(0, nowUs);
    return Arrays.stream(bytes).sum();
  }

  private int indexOf(long slot) {
    return (int) ((slot % bytes.length + bytes.length) % bytes.length);
  }
}
