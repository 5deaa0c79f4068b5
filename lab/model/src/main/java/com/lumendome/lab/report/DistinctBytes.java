package com.lumendome.lab.report;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts each byte of each file once, however often it is added. Any thread may use it. */
public final class DistinctBytes {
  /** For each file, the end of each range by its start. No two ranges touch. */
  private final Map<String, NavigableMap<Long, Long>> files = new HashMap<>();

  private long count;

  public synchronized void add(String file, long offset, long length) {
    NavigableMap<Long, Long> ranges = files.computeIfAbsent(file, _ -> new TreeMap<>());
    long from = offset;
    long until = offset + length;
    for (Map.Entry<Long, Long> touching = ranges.floorEntry(until);
        touching != null && touching.getValue() >= from;
        touching = ranges.floorEntry(until)) {
      ranges.remove(touching.getKey());
      count -= touching.getValue() - touching.getKey();
      from = Math.min(from, touching.getKey());
      until = Math.max(until, touching.getValue());
    }
    ranges.put(from, until);
    count += until - from;
  }

  public synchronized long count() {
    return count;
  }
}
