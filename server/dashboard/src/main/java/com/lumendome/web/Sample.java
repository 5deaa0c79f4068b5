package com.lumendome.web;

import org.jspecify.annotations.Nullable;

/**
 * One point of a site's charts.
 *
 * @param atMs counts from the dashboard's start
 * @param turnDeg how far the crowd has just turned together, to the right; 0 if it has not
 * @param riseDeg the same, upwards
 */
record Sample(long atMs, @Nullable Point point, int turnDeg, int riseDeg) {
  int viewers() {
    return point == null ? 0 : point.viewers();
  }

  /** Absent while the site is silent. */
  record Point(
      int viewers,
      int capacity,
      double linkRate,
      double baseRate,
      double grantedRate,
      double price,
      @Nullable Double clearingMs,
      long baseMisses,
      int[] gazeByColumn,
      int[] gazeByRow) {

    /** The misses go on over the site's restarts. */
    static Point of(Figures f, int[] gaze, long baseMisses) {
      return new Point(
          f.viewers(),
          f.capacity(),
          f.linkRate(),
          f.baseRate(),
          f.grantedRate(),
          f.price(),
          f.clearingMs(),
          baseMisses,
          Herd.byColumn(gaze),
          Herd.byRow(gaze));
    }
  }
}
