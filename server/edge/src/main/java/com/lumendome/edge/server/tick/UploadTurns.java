package com.lumendome.edge.server.tick;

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
  /** The least that a tick takes. In kB, with each upload rounded up. */
  static final int A_TICK = 48;

  /** At a showing's end every viewer sends a last chunk, and soon leaves. */
  private static final int TICKS_FOR_ALL_VIEWERS = 20;

  /** Twice what a player keeps in flight. It sends a lost one again. */
  static final int MAX_WAITING = 8;

  private final SequencedMap<Object, Queue<Waiting>> waiting = new LinkedHashMap<>();
  private final Runnable dropped;
  private final int perTick;
  private int left;
  private int size;

  private record Waiting(int cost, LongConsumer upload) {}

  UploadTurns(int viewers, Runnable dropped) {
    perTick = Math.max(A_TICK, viewers / TICKS_FOR_ALL_VIEWERS);
    this.dropped = dropped;
  }

  /** Starts a tick, with the uploads that have waited. */
  void tick(long nowUs) {
    for (left = perTick; left > 0 && !waiting.isEmpty(); ) {
      Map.Entry<Object, Queue<Waiting>> next = waiting.pollFirstEntry();
      Waiting first = next.getValue().remove();
      size--;
      left -= first.cost();
      first.upload().accept(nowUs);
      if (!next.getValue().isEmpty()) {
        waiting.put(next.getKey(), next.getValue());
      }
    }
  }

  void add(Object viewer, int bytes, LongConsumer upload, long nowUs) {
    int cost = Math.max(1, Math.ceilDiv(bytes, 1_000));
    if (left > 0) {
      left -= cost;
      upload.accept(nowUs);
      return;
    }
    Queue<Waiting> own = waiting.computeIfAbsent(viewer, _ -> new ArrayDeque<>());
    if (own.size() < MAX_WAITING) {
      own.add(new Waiting(cost, upload));
      size++;
    } else {
      dropped.run();
    }
  }

  void forget(Object viewer) {
    Queue<Waiting> own = waiting.remove(viewer);
    size -= own == null ? 0 : own.size();
  }

  /** How many uploads wait for their turn. */
  int size() {
    return size;
  }
}
