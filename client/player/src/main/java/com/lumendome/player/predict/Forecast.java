package com.lumendome.player.predict;

import com.lumendome.media.Grid;
import java.util.Arrays;
import java.util.List;

/** One moment's expectation of a head: its drift, with the turns that it may make laid on top. */
final class Forecast {
  /** A turn is followed in stages of about this many degrees. */
  private static final double STAGE_DEG = 24;

  /** A window is looked at this many times to see how long each stage lasts. */
  private static final int LOOKS = 8;

  private static final double NEGLIGIBLE = 0.002;

  private final long positionUs;
  private final long waitUs;
  private final Drift drift;
  private final Glance glance;
  private final List<ExpectedTurn> prospects;
  private final RestingViewPrior haunts;
  private final BlurredViewport view;

  Forecast(
      long positionUs,
      long waitUs,
      Drift drift,
      Glance glance,
      List<ExpectedTurn> prospects,
      RestingViewPrior haunts,
      BlurredViewport view) {
    this.view = view;
    this.positionUs = positionUs;
    this.waitUs = waitUs;
    this.drift = drift;
    this.glance = glance;
    this.prospects = prospects;
    this.haunts = haunts;
  }

  /** Overwrites {@code shares} with each tile's expected share over a span of one segment. */
  void shares(long fromUs, long untilUs, float[] shares) {
    Arrays.fill(shares, 0);
    double fromS = (waitUs + fromUs - positionUs) / 1e6;
    double untilS = (waitUs + untilUs - positionUs) / 1e6;
    Gaze gaze = new Gaze(drift, fromS, untilS);
    double unturned = 1;
    for (ExpectedTurn open : prospects) {
      ExpectedTurn prospect = open.seenFrom(fromUs / Grid.SEGMENT_US * Grid.SEGMENT_US, unturned);
      unturned -= addStages(prospect, gaze, fromUs, untilUs, shares);
    }
    gaze.add(0, 0, 0, unturned, shares);
    if (gaze.aside > 0) {
      view.add(gaze.yawDeg, gaze.pitchDeg, Glance.SPREAD_DEG, gaze.aside, shares);
    }
    haunts.add((int) (fromUs / Grid.SEGMENT_US), gaze.lost, shares);
  }

  /** Adds each stage of a turn by the time that it is expected to last; returns their weight. */
  private double addStages(
      ExpectedTurn prospect, Gaze gaze, long fromUs, long untilUs, float[] shares) {
    double sizeDeg = Math.abs(prospect.turnDeg());
    int stages = Math.max(1, (int) Math.ceil(sizeDeg / STAGE_DEG));
    double stageDeg = sizeDeg / stages;
    double turned = timeBeyond(prospect, 0, fromUs, untilUs);
    double beyond = turned;
    for (int stage = 0; stage < stages && beyond > 0; stage++) {
      double further = timeBeyond(prospect, (stage + 1) * stageDeg, fromUs, untilUs);
      double done = (stage + 0.5) / stages;
      double variance = stageDeg * stageDeg / 12 + Math.pow(done * prospect.scatterDeg(), 2);
      gaze.add(
          done * prospect.turnDeg(), done * prospect.riseDeg(), variance, beyond - further, shares);
      beyond = further;
    }
    gaze.add(
        prospect.turnDeg(), prospect.riseDeg(), Math.pow(prospect.scatterDeg(), 2), beyond, shares);
    return turned;
  }

  /** The expected part of a span in which the head has turned at least this far. */
  private static double timeBeyond(ExpectedTurn prospect, double deg, long fromUs, long untilUs) {
    double sum = 0;
    for (int look = 0; look < LOOKS; look++) {
      sum += prospect.chanceBeyond(deg, fromUs + (untilUs - fromUs) * (2 * look + 1) / (2 * LOOKS));
    }
    return sum / LOOKS;
  }

  /** A drift over one span of the horizon. */
  private final class Gaze {
    final double yawDeg;
    final double pitchDeg;
    final double yawVariance;
    final double lost;
    final double aside;

    Gaze(Drift drift, double fromS, double untilS) {
      double middleS = (fromS + untilS) / 2;
      double errorDeg = drift.errorDeg(middleS);
      double sweptDeg = drift.yawDeg(untilS) - drift.yawDeg(fromS);
      yawDeg = drift.yawDeg(middleS);
      pitchDeg = drift.pitchDeg(middleS);
      yawVariance = errorDeg * errorDeg + sweptDeg * sweptDeg / 12;
      lost = drift.lost(middleS);
      aside = glance.chance(middleS);
    }

    void add(double turnDeg, double riseDeg, double turnVariance, double weight, float[] shares) {
      if (weight > NEGLIGIBLE) {
        double errorDeg = Math.sqrt(yawVariance + turnVariance);
        view.add(
            yawDeg + turnDeg, pitchDeg + riseDeg, errorDeg, weight * (1 - lost - aside), shares);
      }
    }
  }
}
