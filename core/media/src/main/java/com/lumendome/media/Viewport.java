package com.lumendome.media;

import static com.lumendome.media.Grid.TILES;

import java.util.Arrays;

/**
 * The part of a rectilinear picture that each tile fills. Immutable; an instance holds a table of
 * 1.6 MB, so share it.
 */
public final class Viewport {
  /** The view that quality is scored in. */
  public static final Viewport STANDARD = new Viewport(Lens.STANDARD);

  private final ShareTable table;

  public Viewport(double widthDeg, double heightDeg) {
    this(new Lens(widthDeg, heightDeg, 0));
  }

  public Viewport(Lens lens) {
    this(new ShareTable(1, lens::sharesByYaw));
  }

  private Viewport(ShareTable table) {
    this.table = table;
  }

  /** One in which every direction counts alike. */
  public static Viewport bySolidAngle(Lens lens) {
    return new Viewport(new ShareTable(1, lens::solidSharesByYaw));
  }

  /** Overwrites {@code out[0..72)} with each tile's share of the view. They add up to 1. */
  public void shares(Pose pose, float[] out) {
    shares(pose.yawDeg(), pose.pitchDeg(), out);
  }

  public void shares(double yawDeg, double pitchDeg, float[] out) {
    Arrays.fill(out, 0, TILES, 0);
    table.add(yawDeg, pitchDeg, 1, out);
  }

  /** Adds {@code weight} times each tile's share to {@code sum}. */
  public void addShares(double yawDeg, double pitchDeg, float weight, float[] sum) {
    table.add(yawDeg, pitchDeg, weight, sum);
  }
}
