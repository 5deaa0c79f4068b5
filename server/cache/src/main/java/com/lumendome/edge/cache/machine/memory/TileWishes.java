package com.lumendome.edge.cache.machine.memory;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;

/**
 * For how long a site's viewers expect to see each tile of one segment, by the level that each
 * would take. A fetch is paid once and serves them all. Any thread may use it.
 */
public final class TileWishes {
  private final float[] seconds = new float[Pieces.IN_SEGMENT];
  private final SegmentIndex index;
  private float allSeconds;

  public TileWishes(SegmentIndex index) {
    this.index = index;
  }

  /** A wish that is taken back may be from before the segment was last loaded. */
  public synchronized void add(int tile, int level, float more) {
    int piece = Pieces.piece(tile, level);
    float added = Math.max(more, -seconds[piece]);
    seconds[piece] += added;
    allSeconds += added;
  }

  /** Each viewer's seconds add up to about one. */
  public synchronized float viewers() {
    return allSeconds;
  }

  /**
   * The levels of a tile that are worth having. A viewer takes the best one that is not above its
   * wish. Sets of levels are bits.
   *
   * @param had the levels that cost nothing, with the base layer among them
   */
  public synchronized int worthHaving(int tile, int had, int topLevel, double price) {
    int best = Grid.BASE_LEVEL;
    double bestSurplus = 0;
    for (int level = 1; level <= topLevel; level++) {
      double surplus = gain(tile, level, had) - price * index.size(tile, level);
      if (surplus > bestSurplus) {
        best = level;
        bestSurplus = surplus;
      }
    }
    return best == Grid.BASE_LEVEL ? had : worthHaving(tile, had | 1 << best, topLevel, price);
  }

  public static int bestUpTo(int level, int levels) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(levels & ((2 << level) - 1));
  }

  private double gain(int tile, int level, int had) {
    double gain = 0;
    for (int wished = level; wished <= Grid.TOP_LEVEL; wished++) {
      float fall = index.mse(tile, bestUpTo(wished, had)) - index.mse(tile, level);
      gain += seconds[Pieces.piece(tile, wished)] * Math.max(0, fall);
    }
    return gain;
  }
}
