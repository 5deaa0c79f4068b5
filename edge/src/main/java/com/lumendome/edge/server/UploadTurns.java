package com.lumendome.edge.server;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * Spreads a rush of uploads over ticks, since the site's thread hashes each. Viewers take turns, so
 * those that send many hold up only their own. The site's thread only.
 */
final class UploadTurns {
  /** A few times what a full site's players send, and a few milliseconds of work at most. */
  static final int A_TICK = 48;

  /** Twice what a player keeps in flight. It sends a lost one again. */
  static final int MAX_WAITING = 8;

  private final SequencedMap<Object, Queue<LongConsumer>> waiting = new LinkedHashMap<>();
  private final Runnable dropped;
  private int left;

  UploadTurns(Runnable dropped) {
    this.dropped = dropped;
  }

  /** Starts a tick, with the uploads that have waited. */
  void tick(long nowUs) {
    for (left = A_TICK; left > 0 && !waiting.isEmpty(); left--) {
      Map.Entry<Object, Queue<LongConsumer>> next = waiting.pollFirstEntry();
      next.getValue().remove().accept(nowUs);
      if (!next.getValue().isEmpty()) {
        waiting.put(next.getKey(), next.getValue());
      }
    }
  }

  void add(Object viewer, LongConsumer upload, long nowUs) {
    if (left > 0) {
      left--;
      upload.accept(nowUs);
      return;
    }
    Queue<LongConsumer> own = waiting.computeIfAbsent(viewer, _ -> new ArrayDeque<>());
    if (own.size() < MAX_WAITING) {
      own.add(upload);
    } else {
      dropped.run();
    }
  }

  void forget(Object viewer) {
    waiting.remove(viewer);
  }
}
