package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.media.Grid;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where the viewers of one show are. Each comes to a new segment once a second, and says so. */
final class Playheads {
  private final CacheTime time;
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
    }
  }
}
