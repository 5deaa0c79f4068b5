package com.lumendome.auction;

import com.lumendome.media.Grid;

/**
 * Raises the value of a lot that would look worse than usual, and lowers that of one that would
 * look better. The auction then works for the worst viewer-seconds, not only for the mean.
 */
final class Hardship {
  /**
   * The power of relative distortion. Past 1 the worst gain no more and the mean goes on falling.
   */
  static final double USUAL_STRENGTH = 0.8;

  private static final int MAX_LOG = 2 * Price.LOG_PER_OCTAVE;
  private static final double MEMORY_S = 4;

  /** About what a full site shows, until there is something to go by. */
  private double usualLogMse = Price.log((float) Grid.mse(37));

  private final double strength;
  private long logMseSum;
  private int lots;

  Hardship(double strength) {
    this.strength = strength;
  }

  int maxSteps() {
    return inSteps(MAX_LOG);
  }

  int steps(float expectedMse) {
    if (expectedMse <= 0) {
      return 0;
    }
    int logMse = Price.log(expectedMse);
    logMseSum += logMse;
    lots++;
    return inSteps(Math.clamp(logMse - usualLogMse, -MAX_LOG, MAX_LOG));
  }

  void endTick(long tickUs) {
    if (lots > 0) {
      usualLogMse += ((double) logMseSum / lots - usualLogMse) * tickUs / 1e6 / MEMORY_S;
      logMseSum = 0;
      lots = 0;
    }
  }

  private int inSteps(double logRatio) {
    return (int) Math.round(strength * logRatio / Price.LOG_PER_STEP);
  }
}
