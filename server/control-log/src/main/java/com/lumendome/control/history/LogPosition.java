package com.lumendome.control.history;

import java.util.Comparator;

/**
 * A place in a log.
 *
 * @param cluster the cluster's lasting id, or empty while nothing is known to be committed
 * @param id of the change there, which tells two logs apart that reached one index by different
 *     ways
 */
public record LogPosition(String cluster, int term, long index, long id)
    implements Comparable<LogPosition> {
  static final LogPosition START = new LogPosition("", 0, 0, 0);

  /** A rebuilt log begins at the next multiple of this, above any index that was ever used. */
  public static final long GENERATION = 1L << 40;

  /** Raft's order of "more up to date", within a generation. */
  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::generation)
          .thenComparingInt(LogPosition::term)
          .thenComparingLong(LogPosition::index);

  public long generation() {
    return index / GENERATION;
  }

  public boolean beginsGeneration() {
    return index % GENERATION == 0;
  }

  public boolean isForeignTo(LogPosition other) {
    return !cluster.isEmpty() && !other.cluster.isEmpty() && !cluster.equals(other.cluster);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
