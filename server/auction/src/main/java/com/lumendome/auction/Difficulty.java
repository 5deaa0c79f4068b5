package com.lumendome.auction;

import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;

/**
 * How many more bytes than usual a view needs to look as good as the others. Payments are divided
 * by it, or a viewer who looks at a hard part of the picture would run into debt, and be discounted
 * into the worst seconds. It is a mean over the view's tiles, so a wide bid or a faked turn does
 * not raise it. See journal/hard-pictures.md.
 */
final class Difficulty {
  /** A full site sells mostly this level and the next. */
  private static final int LEVEL = 2;

  /** Three times, either way. A black view would otherwise pay for a few bytes without bound. */
  private static final int MOST_LOG = Price.log(3);

  final SiteMean usualLog = new SiteMean(Double.NaN);

  /**
   * For each tile, a number in proportion to the bytes that it needs for any one MSE. On real films
   * the bytes go as about the MSE to the power of -3/4.
   */
  static float[] ofTiles(SegmentIndex index) {
    float[] tiles = new float[Grid.TILES];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      double root = Math.sqrt(index.mse(tile, LEVEL));
      tiles[tile] = (float) (index.size(tile, LEVEL) * root * Math.sqrt(root));
    }
    return tiles;
  }

  /**
   * In steps of the price, for a view of each tile for so many seconds, which add up to a total.
   */
  int steps(Ladder ladder, float[] seconds, float total) {
    float[] tiles = ladder.difficulties();
    float sum = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      sum += seconds[tile] * tiles[tile];
    }
    int log = Price.log(Math.max(1, sum / total));
    usualLog.add(log);
    // Until something is usual this is not a number, which rounds to 0.
    return (int)
        Math.round(Math.clamp(log - usualLog.get(), -MOST_LOG, MOST_LOG) / Price.LOG_PER_STEP);
  }
}
