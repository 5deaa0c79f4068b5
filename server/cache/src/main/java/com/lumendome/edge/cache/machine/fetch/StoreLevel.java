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

  /** If all tiles of the level are at hand, no fetch can prove it, so one more is then tried. */
  private static final long UNPROVEN_RISE_MS = 10_000;

  private static final int WAITS_REMEMBERED = 5;

  private volatile int level;
  private volatile long sinceMs;
  private boolean starting = true;
  private double lateShare;
  private long fellAtMs;

  public StoreLevel(boolean hasStores, long nowMs) {
    sinceMs = nowMs;
    level = hasStores ? 1 : Grid.TOP_LEVEL;
  }

  /** For tiles that are first asked for at this time. Any thread may ask. */
  public int level(long atMs) {
    long waitMs = level == Grid.BASE_LEVEL ? RISE_EVERY_MS : UNPROVEN_RISE_MS;
    return Math.min(Grid.TOP_LEVEL, level + (atMs - sinceMs < waitMs ? 0 : 1));
  }

  /** Counts a fetch that has come, or that still waits for a source that is alive. */
  void waited(Fetch<?> fetch, long waitedMs, boolean came, long nowMs) {
    boolean prompt = waitedMs <= PROMPT_MS;
    if (!fetch.sharp) {
      if (waitedMs > Grid.SEGMENT_MS) {
        fall(Grid.BASE_LEVEL, nowMs);
      }
      return;
    }
    if (prompt && !came) {
      return;
    }
    boolean late = fetch.forCrowd ? waitedMs > CROWD_LATE_MS : !prompt;
    lateShare += ((late ? 1 : 0) - lateShare) / WAITS_REMEMBERED;
    boolean mostAreLate = late && lateShare > 0.5;
    starting &= prompt;
    if (mostAreLate && fetch.topLevel() <= level) {
      fall(1, nowMs);
    } else if (mostAreLate || (!prompt && fetch.topLevel() >= level)) {
      // A level more would take twice as long.
      sinceMs = nowMs;
    } else if (fetch.topLevel() >= level && (starting || nowMs - sinceMs >= RISE_EVERY_MS)) {
      int proven = level;
      level = Math.min(Grid.TOP_LEVEL, proven + 1);
      sinceMs = nowMs;
    }
  }

  private void fall(int lowest, long nowMs) {
    if (nowMs - fellAtMs >= FALL_EVERY_MS) {
      fellAtMs = nowMs;
      int proven = level;
      level = proven > lowest ? proven - 1 : proven;
    }
    starting = false;
    sinceMs = nowMs;
  }
}
