package com.lumendome.edge.site;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Where the work of a site's shards is done. */
public interface ShardRunner {
  /** How many shards are worth having. */
  int width();

  /**
   * Calls {@code work} once for each shard, in any order or all at once, and returns when all are
   * done. What each writes to its viewers must leave after what was written before this call.
   */
  void run(int shards, IntConsumer work);

  /** How long the oldest burst that is due has waited for this shard's thread. */
  default long behindUs(int shard) {
    return 0;
  }

  /**
   * Has the shards' threads walk a list, each a stretch of it, and returns their results in order.
   * On one thread, a walk over 20,000 sessions takes most of a tick.
   */
  default <T, R> List<R> inParts(List<T> items, Function<List<T>, R> walk) {
    int parts = width();
    int size = items.size();
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(parts);
    run(
        parts,
        part ->
            results.set(
                part, walk.apply(items.subList(size * part / parts, size * (part + 1) / parts))));
    return IntStream.range(0, parts).mapToObj(results::get).toList();
  }

  /** Runs so many shards one after another, on the caller's thread. */
  static ShardRunner inTurn(int width) {
    return new ShardRunner() {
      @Override
      public int width() {
        return width;
      }

      @Override
      public void run(int shards, IntConsumer work) {
        for (int shard = 0; shard < shards; shard++) {
          work.accept(shard);
        }
      }
    };
  }
}
