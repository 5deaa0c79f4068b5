package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.media.Grid;

/**
 * The highest level of one show that its stores bring in time. A cache before a bucket fetches a
 * whole level for any tile of it, and to the end. So the bytes that a site asks for, by which the
 * {@link FillWindow} goes, say little of the work that it causes, and it spares the bucket only by
 * asking for no tile of a level. It begins with the lowest, and tries each before the next.
 */
public final class StoreLevel {
  /** How long nginx may hold a request for a file that it was fetching for another. */
  static final long LOCK_MS = 500;

  /** With a slow bucket's read. */
  private static final long PROMPT_MS = LOCK_MS + 200;

  /** A crowd's segments are fetched three seconds ahead. */
  static final long CROWD_LATE_MS = 2_000;

  private static final long FALL_EVERY_MS = 500;

  /** Long enough for the last rise to show in the waits. */
  private static final long RISE_EVERY_MS = 3_000;

  private static final int WAITS_REMEMBERED = 5;

  /** It is {@code level} at this time, and rises from then on. */
  private record Trend(int level, long sinceMs) {}

  private volatile Trend trend;
  private boolean starting = true;
  private double lateShare;
  private long fellAtMs;

  public StoreLevel(boolean hasStores, long nowMs) {
    trend = new Trend(hasStores ? 1 : Grid.TOP_LEVEL, nowMs);
  }

  /** For tiles that are first asked for at this time. Any thread may ask. */
  public int level(long atMs) {
    Trend known = trend;
    long rises = Math.max(0, atMs - known.sinceMs()) / RISE_EVERY_MS;
    return (int) Math.min(Grid.TOP_LEVEL, known.level() + rises);
  }

  /** Counts a sharp fetch that has come, or that still waits for a source that is alive. */
  void waited(Fetch<?> fetch, long waitedMs, boolean came, long nowMs) {
    boolean prompt = waitedMs <= PROMPT_MS;
    if (prompt && !came) {
      return;
    }
    boolean late = fetch.forCrowd ? waitedMs > CROWD_LATE_MS : !prompt;
    lateShare += ((late ? 1 : 0) - lateShare) / WAITS_REMEMBERED;
    boolean mostAreLate = late && lateShare > 0.5;
    int level = level(nowMs);
    starting &= prompt;
    if (starting && fetch.topLevel() >= level) {
      trend = new Trend(level + 1, nowMs);
    } else if (mostAreLate && fetch.topLevel() <= level && nowMs - fellAtMs >= FALL_EVERY_MS) {
      fellAtMs = nowMs;
      trend = new Trend(Math.max(1, level - 1), nowMs);
    } else if (mostAreLate || (!prompt && fetch.topLevel() >= level)) {
      // A level more would take twice as long.
      trend = new Trend(level, nowMs);
    }
  }
}
