package com.lumendome.bench.nginx;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Viewport;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A show as a web server has it, and what a viewer would ask of it. */
abstract class ServedShow {
  /**
   * One request and its right answer.
   *
   * @param headers whole lines, if any
   */
  record Wanted(String path, String headers, Digest digest) {}

  abstract SegmentIndex index(int segment);

  abstract Wanted basePack(int segment);

  abstract Wanted tile(int segment, int tile, int level);

  /** One second of one viewer: the base layer, and the best use of the rest for a random gaze. */
  List<Wanted> second(int segment, boolean packedBase, int bytes, RandomGenerator random) {
    SegmentIndex index = index(segment);
    List<Wanted> wanted = new ArrayList<>();
    if (packedBase) {
      wanted.add(basePack(segment));
    } else {
      for (int tile = 0; tile < TILES; tile++) {
        wanted.add(tile(segment, tile, BASE_LEVEL));
      }
    }
    float[] shares = new float[TILES];
    Viewport.STANDARD.shares(random.nextGaussian(0, 30), random.nextGaussian(0, 12), shares);
    int[] levels = bestLevels(index, shares, bytes - index.packBytes(BASE_LEVEL));
    for (int tile = 0; tile < TILES; tile++) {
      if (levels[tile] != BASE_LEVEL) {
        wanted.add(tile(segment, tile, levels[tile]));
      }
    }
    return wanted;
  }

  /** Raises one tile by one level at a time, the best gain for a byte first, while that fits. */
  private static int[] bestLevels(SegmentIndex index, float[] shares, int bytes) {
    int[] levels = new int[TILES];
    for (int left = bytes; ; ) {
      int best = -1;
      double bestWorth = 0;
      for (int tile = 0; tile < TILES; tile++) {
        int level = levels[tile];
        if (level + 1 < LEVELS && cost(index, tile, level) <= left) {
          double gain = shares[tile] * (index.mse(tile, level) - index.mse(tile, level + 1));
          if (gain / cost(index, tile, level) > bestWorth) {
            best = tile;
            bestWorth = gain / cost(index, tile, level);
          }
        }
      }
      if (best < 0) {
        return levels;
      }
      left -= cost(index, best, levels[best]++);
    }
  }

  private static int cost(SegmentIndex index, int tile, int level) {
    return index.size(tile, level + 1) - (level == BASE_LEVEL ? 0 : index.size(tile, level));
  }
}
