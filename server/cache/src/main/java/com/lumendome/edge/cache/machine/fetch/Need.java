package com.lumendome.edge.cache.machine.fetch;

/**
 * By when something is wanted.
 *
 * @param dueAtMs on the {@code CacheTime}
 * @param asksNeighbors false for a neighbor's request, so that no request can loop, and for copies
 *     for the disk, which must not take from the links that neighbors sell
 */
public record Need(long dueAtMs, boolean asksNeighbors) {
  private static final long NEVER = Long.MAX_VALUE;

  public static final Need NOW = by(0);
  public static final Need NEIGHBOR = new Need(0, false);
  public static final Need SOME_TIME = by(NEVER);

  /** What it brings takes no memory. */
  public static final Need FOR_DISK = new Need(NEVER, false);

  public static Need by(long dueAtMs) {
    return new Need(dueAtMs, true);
  }

  public boolean hasDeadline() {
    return dueAtMs != NEVER;
  }

  Need plus(Need other) {
    return new Need(Math.min(dueAtMs, other.dueAtMs), asksNeighbors || other.asksNeighbors);
  }
}
