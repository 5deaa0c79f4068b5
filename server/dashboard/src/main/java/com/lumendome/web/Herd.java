package com.lumendome.web;

import com.lumendome.media.Grid;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Tells a crowd that turns together from heads that merely wander. */
final class Herd {
  private static final int MIN_VIEWERS = 10;

  /**
   * How far the mean of the gazes, each a unit vector, must move. A firework turns 80% of a crowd
   * by 120 degrees, which moves it by 1.4 if they all faced the stage, and by 0.7 if half did.
   */
  private static final double MIN_SHIFT = 0.6;

  /** Over one row of tiles, as a glance is not. Most of a crowd that looks overhead rises two. */
  private static final double MIN_RISE_DEG = 32;

  private Herd() {}

  /** Degrees to the right and upwards. Each is 0 unless the crowd has gone that way together. */
  record Turn(int rightDeg, int upDeg) {
    static final Turn NONE = new Turn(0, 0);

    boolean isAny() {
      return !equals(NONE);
    }
  }

  private record Mean(double x, double y) {}

  /** How many look at each tile: of a machine's viewers, or if they are too few, of its site's. */
  static int[] gaze(Figures machine, List<Figures> site) {
    if (Arrays.stream(machine.gaze()).sum() >= MIN_VIEWERS) {
      return machine.gaze();
    }
    int[] all = new int[Grid.TILES];
    Arrays.setAll(all, tile -> site.stream().mapToInt(it -> it.gaze()[tile]).sum());
    return all;
  }

  static int[] byColumn(int[] gaze) {
    int[] columns = new int[Grid.COLUMNS];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      columns[tile % Grid.COLUMNS] += gaze[tile];
    }
    return columns;
  }

  /** From the top. */
  static int[] byRow(int[] gaze) {
    int[] rows = new int[Grid.ROWS];
    for (int tile = 0; tile < Grid.TILES; tile++) {
      rows[tile / Grid.COLUMNS] += gaze[tile];
    }
    return rows;
  }

  static Turn between(Sample.Point before, Sample.Point after) {
    int were = Arrays.stream(before.gazeByRow()).sum();
    int are = Arrays.stream(after.gazeByRow()).sum();
    // Viewers who come or go move the mean too, with no head turning.
    if (Math.min(were, are) < Math.max(MIN_VIEWERS, 0.8 * Math.max(were, are))) {
      return Turn.NONE;
    }
    double riseDeg = depthDeg(before.gazeByRow(), were) - depthDeg(after.gazeByRow(), are);
    return new Turn(
        rightDeg(before.gazeByColumn(), were, after.gazeByColumn(), are),
        Math.abs(riseDeg) < MIN_RISE_DEG ? 0 : (int) Math.round(riseDeg));
  }

  /** How far below the top row the viewers look, on average. */
  private static double depthDeg(int[] rows, int viewers) {
    return IntStream.range(0, Grid.ROWS).map(row -> row * rows[row]).sum()
        * 180.0
        / Grid.ROWS
        / viewers;
  }

  private static int rightDeg(int[] before, int were, int[] after, int are) {
    Mean from = mean(before, were);
    Mean to = mean(after, are);
    if (Math.hypot(to.x - from.x, to.y - from.y) < MIN_SHIFT) {
      return 0;
    }
    double turn = Math.atan2(from.x * to.y - from.y * to.x, from.x * to.x + from.y * to.y);
    return (int) Math.round(Math.toDegrees(turn));
  }

  private static Mean mean(int[] columns, int viewers) {
    double x = 0;
    double y = 0;
    for (int column = 0; column < Grid.COLUMNS; column++) {
      double yaw = 2 * Math.PI * column / Grid.COLUMNS;
      x += columns[column] * Math.cos(yaw);
      y += columns[column] * Math.sin(yaw);
    }
    return new Mean(x / viewers, y / viewers);
  }
}
