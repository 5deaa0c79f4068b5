package com.lumendome.auction;

import java.util.List;

/**
 * Decides which sharp tiles a site sends. The site keeps the promises whatever an allocator does.
 * Calls come on the site's thread. Its {@link #shards} may be cleared, and hear of their bidders,
 * on several threads at once, and nothing else is called meanwhile.
 */
public interface Allocator {
  void join(Bidder bidder);

  void leave(Bidder bidder);

  /** Spends one tick of the link, by calling {@link Bidder#send}. */
  void clear(Market market);

  /**
   * Splits it before anybody has joined, into as many shards as it can up to this number. Bidders
   * then join a shard, and a tick is {@link #open}, each shard's {@link #clear} of its own slice,
   * and {@link #close}.
   */
  default List<Allocator> shards(int most) {
    return List.of(this);
  }

  /** Sets a tick's price, and returns how much base layer to read ahead before the shards sell. */
  default long open(Market wholeLink) {
    return 0;
  }

  /** The bytes a second that a shard needs to meet all its deadlines at this tick's price. */
  default double neededBytesPerSecond() {
    return 0;
  }

  /** Ends a tick, in which so much was read ahead before the shards sold. */
  default void close(long readAheadBytes) {}

  /** A viewer's credit, to go with it to another site. It is negative for a debt. */
  default double balance(String viewer) {
    return 0;
  }

  /** A viewer is about to join with the credit that it had at another site. */
  default void carryBalance(String viewer, double balance) {}

  /** The last clearing's price, as a fall in MSE x seconds for a megabyte; 0 if there is none. */
  default double price() {
    return 0;
  }
}
