package com.lumendome.auction;

import static com.lumendome.media.Grid.TILES;

/** What one lot has told the cache that it would buy, so that it can take that back. */
final class LotWishes {
  /** Tile (8 bits) and level (8). Most lots never have a price, so both arrays begin empty. */
  private int[] wished = new int[0];

  private float[] worth = new float[0];
  private int count;

  /** For a lot that has just been weighed with these seconds in view. */
  void renew(Lot lot, float[] seconds, int price) {
    withdraw(lot);
    Bidder bidder = lot.book.bidder;
    if (!bidder.isPriced(lot.segment)) {
      return;
    }
    if (wished.length == 0) {
      wished = new int[TILES];
      worth = new float[TILES];
    }
    float boost = (float) Math.pow(2, (double) lot.boost / Price.STEPS_PER_OCTAVE);
    count = lot.choose(price, wished);
    for (int i = 0; i < count; i++) {
      int tile = lot.wants.tile(LotDemand.want(wished[i]));
      int level = LotDemand.level(wished[i]);
      wished[i] = tile << 8 | level;
      worth[i] = seconds[tile] * boost;
      bidder.wish(lot.segment, tile, level, worth[i]);
    }
  }

  void withdraw(Lot lot) {
    for (int i = 0; i < count; i++) {
      lot.book.bidder.wish(lot.segment, wished[i] >> 8, wished[i] & 0xff, -worth[i]);
    }
    count = 0;
  }
}
