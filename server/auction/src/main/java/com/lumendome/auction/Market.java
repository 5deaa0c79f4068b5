package com.lumendome.auction;

import java.util.function.IntConsumer;

/** One tick of a site's link, after the base layer that is due and the tiles under way. */
public interface Market {
  long nowUs();

  long tickUs();

  /** What the link carries beyond the steady base layer of all its viewers. */
  double sharpBytesPerSecond();

  /** The steady base layer of all viewers that are playing. */
  double baseBytesPerSecond();

  /** The base layer that this tick has carried so far. */
  long baseBytes();

  /** What is still unsold in this tick. */
  long bytesLeft();

  /**
   * Sends base layer that is not due yet, to the emptiest buffers first. What an allocator leaves
   * unsold goes the same way.
   *
   * @return the bytes sent
   */
  long readAhead(long maxBytes);

  /** How full the viewers' base buffers are: 0 if all hold only what is due, 1 if all are full. */
  double readAheadFill();

  /** Calls {@code work} for each of so many shards, perhaps all at once, and waits for them. */
  default void inShards(int shards, IntConsumer work) {
    for (int shard = 0; shard < shards; shard++) {
      work.accept(shard);
    }
  }
}
