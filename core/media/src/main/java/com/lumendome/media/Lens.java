package com.lumendome.media;

import static com.lumendome.media.Grid.COLUMNS;
import static com.lumendome.media.Grid.ROWS;

/**
 * The shape of a rectilinear view around its gaze.
 *
 * @param rollDeg positive when the head leans to its right; wrapped into [-90, 90), since a view
 *     covers the same tiles upside down
 */
public record Lens(double widthDeg, double heightDeg, double rollDeg) {
  private static final int TILE_DEG = 360 / COLUMNS;
  private static final int MERIDIANS_PER_DEG = 4;

  /** The view that quality is scored in. */
  public static final Lens STANDARD = new Lens(100, 90, 0);

  public Lens {
    if (!(widthDeg >= 10 && widthDeg <= 170 && heightDeg >= 10 && heightDeg <= 170)) {
      throw new BadInputException(
          "a viewport is 10 to 170 degrees each way, not " + widthDeg + " x " + heightDeg);
    }
    if (!Double.isFinite(rollDeg)) {
      throw new BadInputException("a roll must be finite, not " + rollDeg);
    }
    rollDeg = Pose.wrapDeg(2 * rollDeg) / 2;
  }

  public Lens rolled(double toDeg) {
    return new Lens(widthDeg, heightDeg, toDeg);
  }

  /** For each row, the share of a tile whose left edge is 0 to 359 degrees right of the gaze. */
  public double[][] sharesByYaw(double pitchDeg) {
    return shares(stripAreas(Math.toRadians(pitchDeg), false));
  }

  /** The same of the view's solid angle, where a flat picture stretches its edges. */
  double[][] solidSharesByYaw(double pitchDeg) {
    return shares(stripAreas(Math.toRadians(pitchDeg), true));
  }

  private static double[][] shares(double[][] strips) {
    double total = 0;
    for (double[] row : strips) {
      for (double area : row) {
        total += area;
      }
    }
    double[][] shares = new double[ROWS][360];
    double[] before = new double[360 + TILE_DEG + 1];
    for (int row = 0; row < ROWS; row++) {
      for (int deg = 1; deg < before.length; deg++) {
        before[deg] = before[deg - 1] + strips[row][(deg - 1) % 360] / total;
      }
      for (int deg = 0; deg < 360; deg++) {
        shares[row][deg] = before[deg + TILE_DEG] - before[deg];
      }
    }
    return shares;
  }

  /**
   * The picture's area in each row and degree of yaw. Along one meridian, with t = tan(latitude), a
   * ray's depth is linear in t, so each edge of the picture bounds t, and the area, the integral of
   * 1 / depth^3, has a closed form. No ray is cast. The solid angle is the rise in sin(latitude).
   */
  private double[][] stripAreas(double pitch, boolean solid) {
    double sin = Math.sin(pitch);
    double cos = Math.cos(pitch);
    double halfWidth = Math.tan(Math.toRadians(widthDeg / 2));
    double halfHeight = Math.tan(Math.toRadians(heightDeg / 2));
    double rollSin = Math.sin(Math.toRadians(rollDeg));
    double rollCos = Math.cos(Math.toRadians(rollDeg));
    // Each edge's outward direction, to the right and up, and its distance from the middle.
    double[][] edges = {
      {rollCos, -rollSin, halfWidth},
      {-rollCos, rollSin, halfWidth},
      {rollSin, rollCos, halfHeight},
      {-rollSin, -rollCos, halfHeight}
    };
    double[] rowTop = new double[ROWS + 1];
    for (int row = 0; row <= ROWS; row++) {
      rowTop[row] = Math.tan(Math.toRadians(90 - row * TILE_DEG));
    }
    double[][] areas = new double[ROWS][360];
    double[] span = new double[2];
    for (int meridian = 0; meridian < 360 * MERIDIANS_PER_DEG; meridian++) {
      double yaw = Math.toRadians((meridian + 0.5) / MERIDIANS_PER_DEG);
      double ahead = Math.cos(yaw);
      span[0] = rowTop[ROWS];
      span[1] = rowTop[0];
      double right = Math.sin(yaw);
      for (double[] edge : edges) {
        keepPositive(
            span,
            ahead * (edge[2] * cos + edge[1] * sin) - edge[0] * right,
            edge[2] * sin - edge[1] * cos);
      }
      int deg = meridian / MERIDIANS_PER_DEG;
      for (int row = 0; row < ROWS; row++) {
        double low = Math.max(span[0], rowTop[row + 1]);
        double high = Math.min(span[1], rowTop[row]);
        if (low < high && solid) {
          areas[row][deg] += high / Math.sqrt(1 + high * high) - low / Math.sqrt(1 + low * low);
        } else if (low < high) {
          double near = ahead * cos + low * sin;
          double far = ahead * cos + high * sin;
          areas[row][deg] += (high - low) * (near + far) / (near * near * far * far);
        }
      }
    }
    return areas;
  }

  /** Narrows a span of t to where {@code constant + slope * t} is not negative. */
  private static void keepPositive(double[] span, double constant, double slope) {
    if (slope > 0) {
      span[0] = Math.max(span[0], -constant / slope);
    } else if (slope < 0) {
      span[1] = Math.min(span[1], -constant / slope);
    } else if (constant < 0) {
      span[1] = Double.NEGATIVE_INFINITY;
    }
  }
}
