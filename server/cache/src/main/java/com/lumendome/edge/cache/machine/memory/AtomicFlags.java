package com.lumendome.edge.cache.machine.memory;

import java.util.concurrent.atomic.AtomicLongArray;

/** A fixed set of bits that any thread may use. Raising a raised flag costs one read. */
public final class AtomicFlags {
  private final AtomicLongArray words;

  public AtomicFlags(int size) {
    words = new AtomicLongArray(Math.ceilDiv(size, Long.SIZE));
  }

  /** Those that are raised, in rising order. */
  public int[] raised() {
    long[] copy = new long[words.length()];
    int count = 0;
    for (int i = 0; i < copy.length; i++) {
      copy[i] = words.get(i);
      count += Long.bitCount(copy[i]);
    }
    int[] flags = new int[count];
    for (int i = 0, at = 0; i < copy.length; i++) {
      for (long left = copy[i]; left != 0; left &= left - 1) {
        flags[at++] = i * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
    }
    return flags;
  }

  public boolean isAnyRaised() {
    for (int i = 0; i < words.length(); i++) {
      if (words.get(i) != 0) {
        return true;
      }
    }
    return false;
  }

  public boolean isRaised(int flag) {
    return (words.get(flag / Long.SIZE) & 1L << flag) != 0;
  }

  /** Whether this call raised it. */
  public boolean raise(int flag) {
    long bit = 1L << flag;
    return !isRaised(flag)
        && (words.getAndAccumulate(flag / Long.SIZE, bit, (word, b) -> word | b) & bit) == 0;
  }

  public void lower(int flag) {
    if (isRaised(flag)) {
      words.getAndAccumulate(flag / Long.SIZE, 1L << flag, (word, bit) -> word & ~bit);
    }
  }
}
