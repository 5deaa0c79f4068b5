package com.lumendome.player.predict;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;

/** Finds the tiles in view, and those up to about 10 degrees outside it, which a turn reaches. */
public final class NearbyTiles {
  private static final double ERROR_DEG = 5;
  private static final double LEAST_SHARE = 1e-4;

  private BlurredViewport view = BlurredViewport.STANDARD;

  /**
   * What each tile is worth decoding: its share of a view that is blurred by that much, weighed
   * {@link MiddleFirst}.
   */
  public float[] shares(Pose pose, Lens lens) {
    float[] shares = shares(pose, lens, ERROR_DEG);
    MiddleFirst.weigh(shares);
    return shares;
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
