package com.lumendome.player.predict;

/**
 * The chance that the head will be in a turn that nothing foretells, and that a new bid cannot
 * follow in time. Tiles beside the view are bid for by that chance. It is next to nothing on a fast
 * link, or for a head that keeps still. See journal/own-links.md.
 */
final class Glance {
  /** A normal error in yaw, which reaches about two tiles beyond each side of the view. */
  static final double SPREAD_DEG = 40;

  /** A head that moves this far during a correction, on average, has a chance of 1. */
  private static final double SURE_DEG = 80;

  private static final double MOST_CHANCE = 0.15;

  /** A correction that takes no longer keeps up with the turn, since the drift foretells it. */
  private static final double FORETOLD_S = 0.15;

  private final double usualSpeed;
  private final double lateS;

  /** A correction takes a round trip, and the time that the viewer's link needs for a view. */
  Glance(HeadMotion head, long correctionUs) {
    usualSpeed = head.usualSpeed();
    lateS = Math.max(0, correctionUs / 1e6 - FORETOLD_S);
  }

  double chance(double horizonS) {
    return Math.min(MOST_CHANCE, usualSpeed * Math.min(horizonS, lateS) / SURE_DEG);
  }
}
