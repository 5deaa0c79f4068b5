package com.lumendome.edge.cache.machine.disk;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * How many reads the disk is given at once: one more for each that is on time, and half as many for
 * each that is late. What it is not given goes to the next source without waiting.
 */
public final class DiskPace {
  public static final int MOST_READS = 256;

  /** So that one file that hangs does not end all use of the disk. */
  static final int LEAST_READS = 4;

  /** For a base layer that nobody else has. */
  static final int MOST_LAST_RESORTS = 512;

  /** A read that is under way. */
  static final class Read {
    private final long dueAtMs;

    private Read(long dueAtMs) {
      this.dueAtMs = dueAtMs;
    }
  }

  private final SequencedSet<Read> onTime = new LinkedHashSet<>();
  private int reads;
  private int window = MOST_READS;

  /** The meters' thread reads it. */
  private volatile boolean slow;

  /** Whether the latest news of the disk is a late read. */
  boolean isSlow() {
    return slow;
  }

  boolean hasRoom(boolean lastResort) {
    return reads < (lastResort ? MOST_LAST_RESORTS : window);
  }

  Read begin(long dueAtMs) {
    Read read = new Read(dueAtMs);
    reads++;
    onTime.add(read);
    return read;
  }

  boolean isIdle() {
    return reads == 0;
  }

  /** Returns whether it was on time. */
  boolean end(Read read) {
    reads--;
    boolean inTime = onTime.remove(read);
    if (inTime) {
      slow = false;
      window = Math.min(MOST_READS, window + 1);
    }
    return inTime;
  }

  void tick(long nowMs) {
    while (!onTime.isEmpty() && onTime.getFirst().dueAtMs <= nowMs) {
      onTime.removeFirst();
      late();
    }
  }

  void late() {
    slow = true;
    window = Math.max(LEAST_READS, window / 2);
  }
}
