package com.lumendome.auction;

import static com.lumendome.media.Grid.TILES;

/**
 * The tiles of one lot that some likely price buys. Their prices leave out the lot's boost, which
 * is known only once all of them have been valued.
 */
final class Wants {
  private static final int HELD_SHIFT = 60;

  /** Log seconds in view (24 bits), and position (8). */
  private final int[] tiles = new int[TILES];

  /** The level held (4 bits), and the valued {@link Climb} from it. */
  private final long[] climbs = new long[TILES];

  private int count;

  /** What {@link #choose} writes: which want (8 bits), and the level bought (8). */
  static int want(int choice) {
    return choice >> 8 & 0xff;
  }

  static int level(int choice) {
    return choice & 0xff;
  }

  /** Starts again from each tile's seconds in view, and returns their sum. */
  float list(float[] seconds) {
    float total = 0;
    int listed = 0;
    for (int tile = 0; tile < TILES; tile++) {
      if (seconds[tile] >= Climb.MIN_SECONDS) {
        tiles[listed++] = Math.min(0, Price.log(seconds[tile])) << 8 | tile;
        total += seconds[tile];
      }
    }
    count = listed;
    return total;
  }

  int count() {
    return count;
  }

  int tile(int want) {
    return tiles[want] & 0xff;
  }

  int logSeconds(int want) {
    return tiles[want] >> 8;
  }

  int held(int want) {
    return (int) (climbs[want] >>> HELD_SHIFT);
  }

  /** Keeps a want, as number {@code as}, which is not after its own. */
  void keep(int want, int as, int held, long valued) {
    tiles[as] = tiles[want];
    climbs[as] = (long) held << HELD_SHIFT | valued;
  }

  void keepOnly(int first) {
    count = first;
  }

  /** Writes the upgrades that are bought at a step, and returns how many there are. */
  int choose(int step, int[] choices) {
    int chosen = 0;
    for (int want = 0; want < count; want++) {
      int rungs = Climb.rungsBought(climbs[want], step);
      choices[chosen] = want << 8 | (held(want) + rungs);
      chosen += -rungs >>> 31;
    }
    return chosen;
  }
}
