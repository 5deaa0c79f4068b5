package com.lumendome.player.predict;

import com.lumendome.media.Grid;

/**
 * Ranks the tiles of a view for a device that cannot show them all. A flat picture stretches its
 * edges, so by their shares alone those would be sharp, and what the viewer looks at would not.
 */
public final class MiddleFirst {
  /** A tile at 45 degrees from the middle counts about a tenth. */
  private static final double STEEPNESS = 8;

  /** A unit vector to the middle of each tile. */
  private static final double[][] DIRECTIONS = new double[Grid.TILES][];

  static {
    for (int tile = 0; tile < Grid.TILES; tile++) {
      int row = tile / Grid.COLUMNS;
      double fromPole = Math.PI * (row + 0.5) / Grid.ROWS;
      double around = 2 * Math.PI * (tile % Grid.COLUMNS) / Grid.COLUMNS;
      double radius = Math.sin(fromPole);
      DIRECTIONS[tile] =
          new double[] {radius * Math.cos(around), radius * Math.sin(around), Math.cos(fromPole)};
    }
  }

  private MiddleFirst() {}

  /** Lowers each share by its tile's distance from the mean direction of all. */
  public static void weigh(float[] shares) {
    double[] middle = new double[3];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      for (int axis = 0; axis < middle.length; axis++) {
        middle[axis] += shares[tile] * DIRECTIONS[tile][axis];
      }
    }
    double length = Math.sqrt(dot(middle, middle));
    for (int tile = 0; length > 0 && tile < Grid.TILES; tile++) {
      shares[tile] *= (float) Math.exp(STEEPNESS * (dot(middle, DIRECTIONS[tile]) / length - 1));
    }
  }

  private static double dot(double[] one, double[] other) {
    return one[0] * other[0] + one[1] * other[1] + one[2] * other[2];
  }
}
