package com.lumendome.origin.publishing;

import static com.lumendome.media.Grid.COLUMNS;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The sizes and PSNRs of a synthetic show's tiles, which follow from its seed alone. A longer show
 * of the same seed begins like the shorter one. Immutable.
 */
public final class Synthesizer {
  static final double CORRELATION = 0.95;

  /** One cipher block: the least that keeps every tile's bytes distinct at a tiny byte scale. */
  private static final int MIN_TILE_BYTES = 16;

  private final double byteScale;

  // By segment and tile.
  private final float[][] shares;
  private final float[][] offsetsDb;

  /** Gives the digest of one tile of a segment. */
  public interface Digests {
    Digest of(int tile, int level);
  }

  public Synthesizer(long seed, int segments, double byteScale) {
    this(seed, segments, byteScale, CORRELATION);
  }

  /** With another correlation between a segment and the next. */
  public Synthesizer(long seed, int segments, double byteScale, double correlation) {
    this.byteScale = byteScale;
    shares = new float[segments][TILES];
    offsetsDb = new float[segments][TILES];
    // Random's algorithm is fixed by its specification, so a seed means the same on any JDK.
    // Its first draws are alike for nearby seeds, hence the multiplier.
    Random random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
    double[] z = new double[TILES];
    double[] o = new double[TILES];
    double[] weights = new double[TILES];
    for (int segment = 0; segment < segments; segment++) {
      double innovation = segment == 0 ? 1 : Math.sqrt(1 - correlation * correlation);
      double total = 0;
      for (int tile = 0; tile < TILES; tile++) {
        z[tile] = correlation * z[tile] + innovation * random.nextGaussian();
        o[tile] = correlation * o[tile] + innovation * random.nextGaussian();
        weights[tile] = solidAngle(tile) * StrictMath.exp(0.5 * z[tile]);
        total += weights[tile];
      }
      for (int tile = 0; tile < TILES; tile++) {
        shares[segment][tile] = (float) (weights[tile] / total);
        offsetsDb[segment][tile] = (float) o[tile];
      }
    }
  }

  public int size(int segment, int tile, int level) {
    double bytes = Grid.sphereBytes(level) * byteScale * shares[segment][tile];
    return Math.max(MIN_TILE_BYTES, (int) Math.round(bytes));
  }

  public double psnrDb(int segment, int tile, int level) {
    return 30 + 3.0 * level + offsetsDb[segment][tile];
  }

  /** Asks for the digests level by level, and within a level tile by tile. */
  public SegmentIndex index(int segment, Digests digests) {
    List<SegmentIndex.Entry> entries = new ArrayList<>(LEVELS * TILES);
    for (int level = 0; level < LEVELS; level++) {
      for (int tile = 0; tile < TILES; tile++) {
        entries.add(
            new SegmentIndex.Entry(
                size(segment, tile, level), psnrDb(segment, tile, level), digests.of(tile, level)));
      }
    }
    return new SegmentIndex(entries);
  }

  private static double solidAngle(int tile) {
    int row = tile / COLUMNS;
    return StrictMath.cos(Math.PI * row / ROWS) - StrictMath.cos(Math.PI * (row + 1) / ROWS);
  }
}
