package com.lumendome.check.record;

import java.util.Map;
import java.util.TreeMap;

/** Places the times of one incarnation on the run clock, by the {@code clock} lines of its log. */
public final class RunClock {
  /** The two readings of a line are at most this far apart. */
  private static final long READING_ERROR_US = 100;

  private final TreeMap<Long, Long> runUsBySiteUs = new TreeMap<>();

  /** Reads the rest of a {@code clock} line. */
  public void read(Cursor in) {
    runUsBySiteUs.put(in.number(), in.number());
    in.endLine();
  }

  public boolean isTied() {
    return !runUsBySiteUs.isEmpty();
  }

  public long earliestUs(long siteUs) {
    return place(siteUs, -1);
  }

  public long latestUs(long siteUs) {
    return place(siteUs, 1);
  }

  private long place(long siteUs, int side) {
    Map.Entry<Long, Long> before =
        runUsBySiteUs.floorEntry(Math.max(siteUs, runUsBySiteUs.firstKey()));
    Map.Entry<Long, Long> after =
        runUsBySiteUs.ceilingEntry(Math.min(siteUs, runUsBySiteUs.lastKey()));
    // Lines that disagree show that a clock was set, at some time between them.
    if (place(before, siteUs, -1) > place(after, siteUs, 1)
        || place(after, siteUs, -1) > place(before, siteUs, 1)) {
      return side * Math.max(side * place(before, siteUs, side), side * place(after, siteUs, side));
    }
    return place(siteUs - before.getKey() < after.getKey() - siteUs ? before : after, siteUs, side);
  }

  private static long place(Map.Entry<Long, Long> tie, long siteUs, int side) {
    long sinceUs = siteUs - tie.getKey();
    return tie.getValue() + sinceUs + side * (READING_ERROR_US + ClockTie.driftUs(sinceUs));
  }
}
