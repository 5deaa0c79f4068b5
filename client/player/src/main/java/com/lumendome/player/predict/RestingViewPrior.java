package com.lumendome.player.predict;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Pose;
import com.lumendome.media.Viewport;
import java.util.Objects;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Where a head is likely to be once its motion says nothing: where the crowd looked, as far as that
 * has suited this viewer, or else anywhere about the horizon.
 */
final class RestingViewPrior {
  /** Building its table takes a while, so that is done before the first bid. */
  private static final Viewport VIEW = Viewport.STANDARD;

  /** More segments than a site sends maps ahead. */
  private static final int KEPT = 16;

  /** A gaze changes slowly, so a second of it is worth less than one independent outcome. */
  private static final double OUTCOMES_PER_S = 0.5;

  /** The part of its time that even a viewer like the crowd spends looking anywhere. */
  private static final double STRAYING = 0.1;

  private static final int MAX_PITCH_DEG = 85;
  private static final int PITCH_STEP_DEG = 5;

  /** What a view scores if a fifth of the crowd had just that view. */
  private static final double MIN_FIT = 0.45;

  private static final float[] HORIZON = new float[TILES];

  static {
    for (int yawDeg = 0; yawDeg < 360; yawDeg += 30) {
      BlurredViewport.STANDARD.add(yawDeg, 0, 30, 30.0 / 360, HORIZON);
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
    VIEW.shares(pose, view);
    double crowdFit = 0;
    double horizonFit = 0;
    for (int tile = 0; tile < TILES; tile++) {
      crowdFit += view[tile] * crowd[tile];
      horizonFit += view[tile] * HORIZON[tile];
    }
    trust.weigh(
        Math.pow(STRAYING + (1 - STRAYING) * crowdFit / horizonFit, OUTCOMES_PER_S * seconds));
  }

  /**
   * The pitch at which the crowd looked at this yaw: that of the view which is most like its
   * shares. Empty if the segment's map is not here, or few looked that way.
   */
  OptionalDouble pitchDeg(int segment, double yawDeg) {
    float[] crowd = crowd(segment);
    OptionalDouble best = OptionalDouble.empty();
    double bestFit = 0;
    for (int pitchDeg = -MAX_PITCH_DEG;
        crowd != null && pitchDeg <= MAX_PITCH_DEG;
        pitchDeg += PITCH_STEP_DEG) {
      VIEW.shares(yawDeg, pitchDeg, view);
      double fit = 0;
      for (int tile = 0; tile < TILES; tile++) {
        fit += Math.sqrt(view[tile] * crowd[tile]);
      }
      if (fit > bestFit) {
        bestFit = fit;
        best = OptionalDouble.of(pitchDeg);
      }
    }
    return bestFit >= MIN_FIT ? best : OptionalDouble.empty();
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
