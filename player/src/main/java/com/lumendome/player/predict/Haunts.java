package com.lumendome.player.predict;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Pose;
import com.lumendome.media.Viewport;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a head is likely to be once its motion says nothing: where the crowd looked, as far as that
 * has suited this viewer, or else anywhere about the horizon.
 */
final class Haunts {
  /** More segments than a site sends maps ahead. */
  private static final int KEPT = 16;

  /** A gaze changes slowly, so a second of it is worth less than one independent outcome. */
  private static final double OUTCOMES_PER_S = 0.5;

  /** The part of its time that even a viewer like the crowd spends looking anywhere. */
  private static final double STRAYING = 0.1;

  private static final float[] HORIZON = new float[TILES];

  static {
    for (int yawDeg = 0; yawDeg < 360; yawDeg += 30) {
      BlurredViewport.STANDARD.add(yawDeg, 0, 30, 15, 30.0 / 360, HORIZON);
    }
  }

  private final int[] segments = new int[KEPT];
  private final float[] @Nullable [] crowds = new float[KEPT][];
  private final float[] view = new float[TILES];
  private final Trust trust = new Trust(0.8);

  void crowd(int segment, float[] shares) {
    segments[Math.floorMod(segment, KEPT)] = segment;
    crowds[Math.floorMod(segment, KEPT)] = shares;
  }

  /** Learns from a gaze that lasted this long. */
  void watched(int segment, Pose pose, double seconds) {
    float[] crowd = crowd(segment);
    if (crowd == null) {
      return;
    }
    Viewport.STANDARD.shares(pose, view);
    double crowdFit = 0;
    double horizonFit = 0;
    for (int tile = 0; tile < TILES; tile++) {
      crowdFit += view[tile] * crowd[tile];
      horizonFit += view[tile] * HORIZON[tile];
    }
    trust.weigh(
        Math.pow(STRAYING + (1 - STRAYING) * crowdFit / horizonFit, OUTCOMES_PER_S * seconds));
  }

  /** Adds shares that come to {@code weight} in all. */
  void add(int segment, double weight, float[] sum) {
    float[] crowd = Objects.requireNonNullElse(crowd(segment), HORIZON);
    float crowdWeight = (float) (weight * trust.chance());
    float horizonWeight = (float) weight - crowdWeight;
    for (int tile = 0; tile < TILES; tile++) {
      sum[tile] += crowdWeight * crowd[tile] + horizonWeight * HORIZON[tile];
    }
  }

  private float @Nullable [] crowd(int segment) {
    int slot = Math.floorMod(segment, KEPT);
    return segments[slot] == segment ? crowds[slot] : null;
  }
}
