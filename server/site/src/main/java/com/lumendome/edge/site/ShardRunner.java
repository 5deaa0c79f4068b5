package com.lumendome.edge.site;

import java.util.function.IntConsumer;

/** Where the work of a site's shards is done. */
public interface ShardRunner {
  /** How many shards are worth having. */
  int width();

  /**
   * Calls {@code work} once for each shard, in any order or all at once, and returns when all are
   * done. What each writes to its viewers must leave after what was written before this call.
   */
  void run(int shards, IntConsumer work);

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
