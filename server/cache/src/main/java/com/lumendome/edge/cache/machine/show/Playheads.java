package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.media.Grid;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Where the viewers of one show are. Each comes to a new segment once a second, and says so. */
final class Playheads {
  /** A viewer that stands still is told of a little less often than once a second. */
  private static final int STANDS_S = 2;

  private final CacheTime time;

  /** By segment, the last second in which a viewer stood there. */
  private final Map<Integer, Long> stoodIn = new HashMap<>();

  private NavigableMap<Integer, Integer> counted = new TreeMap<>();
  private NavigableMap<Integer, Integer> counting = new TreeMap<>();
  private long second;
  private long watchedSeconds;

  Playheads(CacheTime time) {
    this.time = time;
  }

  void playing(int segment) {
    roll();
    counting.merge(segment, 1, Integer::sum);
    watchedSeconds++;
  }

  void standing(int segment) {
    roll();
    stoodIn.put(segment, second);
  }

  /** Where viewers play or stand. */
  NavigableSet<Integer> segments() {
    NavigableSet<Integer> all = new TreeSet<>(counts().keySet());
    all.addAll(stoodIn.keySet());
    return all;
  }

  /** That have been watched since the last call. */
  long takeSeconds() {
    long seconds = watchedSeconds;
    watchedSeconds = 0;
    return seconds;
  }

  /** How many came to each segment in the last whole second. */
  NavigableMap<Integer, Integer> counts() {
    roll();
    return counted;
  }

  private void roll() {
    long now = time.nowMs() / Grid.SEGMENT_MS;
    if (now != second) {
      counted = now == second + 1 ? counting : new TreeMap<>();
      counting = new TreeMap<>();
      second = now;
      stoodIn.values().removeIf(then -> now - then > STANDS_S);
    }
  }
}
