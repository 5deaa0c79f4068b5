package com.lumendome.player.predict;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;

/** Finds the tiles that one head has in view, and those that are worth decoding for it. */
public final class NearbyTiles {
  /** A frame that goes into a decoder now is shown about this much later. */
  private static final double SHOWN_IN_S = 0.075;

  /** This reaches about 10 degrees beyond the view. */
  private static final double ERROR_DEG = 5;

  private static final double LEAST_SHARE = 1e-4;

  private final HeadMotion head = new HeadMotion();
  private BlurredViewport view = BlurredViewport.STANDARD;

  /**
   * What each tile is worth decoding: its share of a blurred view, where the head will be when the
   * picture is shown. Ask for each frame, also when the head has not moved.
   */
  public float[] coming(Pose pose, Lens lens, long nowUs) {
    head.observe(nowUs, pose);
    Drift drift = new Drift(head, 0);
    return shares(new Pose(drift.yawDeg(SHOWN_IN_S), drift.pitchDeg(SHOWN_IN_S)), lens, ERROR_DEG);
  }

  /** Each tile's share of the view itself. */
  public float[] inView(Pose pose, Lens lens) {
    return shares(pose, lens, 0);
  }

  private float[] shares(Pose pose, Lens lens, double errorDeg) {
    view = view.through(lens);
    float[] shares = new float[Grid.TILES];
    view.add(pose.yawDeg(), pose.pitchDeg(), errorDeg, 1, shares);
    for (int tile = 0; tile < Grid.TILES; tile++) {
      shares[tile] = shares[tile] > LEAST_SHARE ? shares[tile] : 0;
    }
    return shares;
  }
}
