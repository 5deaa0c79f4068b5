package com.lumendome.player.predict;

import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.media.ShareTable;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Expected tile shares when the gaze is known only to a normal error. The error is half as large in
 * pitch as in yaw. It is rounded to one of a few tables of 75 kB, made on first use and shared by
 * every player in the process.
 */
final class BlurredViewport {
  private static final int STEP_DEG = 5;
  private static final int YAWS = 360 / STEP_DEG;
  private static final int PITCHES = 180 / STEP_DEG + 1;
  private static final double[] ERRORS_DEG = {1, 3, 5, 7.5, 10, 13, 17, 22, 30, 40, 55};

  /** Half a step moves a corner of the view by 3 degrees. */
  private static final int ROLL_STEP_DEG = 6;

  /** Every roll of one headset. The lens that was asked for longest ago is dropped. */
  private static final int MAX_LENSES = 32;

  /** In the order of their last use. */
  private static final Map<Lens, BlurredViewport> BY_LENS = new LinkedHashMap<>(16, 0.75f, true);

  static final BlurredViewport STANDARD = of(Lens.STANDARD);

  private final Lens lens;

  /** By pitch, row and step of yaw. */
  private final double[][][] sharp = new double[PITCHES][Grid.ROWS][YAWS];

  /** A table's fields are final, so any thread that finds one finds it whole. */
  private final @Nullable ShareTable[] tables = new ShareTable[ERRORS_DEG.length];

  private BlurredViewport(Lens lens) {
    this.lens = lens;
    for (int pitch = 0; pitch < PITCHES; pitch++) {
      double[][] byYaw = lens.sharesByYaw(pitch * STEP_DEG - 90);
      for (int row = 0; row < Grid.ROWS; row++) {
        for (int yaw = 0; yaw < YAWS; yaw++) {
          sharp[pitch][row][yaw] = byYaw[row][yaw * STEP_DEG];
        }
      }
    }
  }

  private static synchronized BlurredViewport of(Lens lens) {
    BlurredViewport view = BY_LENS.computeIfAbsent(lens, BlurredViewport::new);
    if (BY_LENS.size() > MAX_LENSES) {
      BY_LENS.remove(BY_LENS.keySet().iterator().next());
    }
    return view;
  }

  /** This, unless the other lens is of another size, or rolled by more than a step from it. */
  BlurredViewport through(Lens other) {
    boolean near =
        other.widthDeg() == lens.widthDeg()
            && other.heightDeg() == lens.heightDeg()
            && Math.abs(Pose.wrapDeg(2 * (other.rollDeg() - lens.rollDeg()))) / 2 < ROLL_STEP_DEG;
    long steps = Math.round(other.rollDeg() / ROLL_STEP_DEG);
    return near ? this : of(other.rolled((double) steps * ROLL_STEP_DEG));
  }

  /** Adds {@code weight} times each tile's expected share to {@code sum}. */
  void add(double yawDeg, double pitchDeg, double errorDeg, double weight, float[] sum) {
    int level = nearestLevel(errorDeg);
    ShareTable table = tables[level];
    if (table == null) {
      // Threads that race here make equal tables.
      double blurDeg = ERRORS_DEG[level];
      table = new ShareTable(STEP_DEG, pitch -> blurYaw(blurPitch(pitch, blurDeg / 2), blurDeg));
      tables[level] = table;
    }
    table.add(yawDeg, pitchDeg, (float) weight, sum);
  }

  private static int nearestLevel(double errorDeg) {
    int level = 0;
    while (level + 1 < ERRORS_DEG.length
        && errorDeg * 2 > ERRORS_DEG[level] + ERRORS_DEG[level + 1]) {
      level++;
    }
    return level;
  }

  private double[][] blurPitch(double pitchDeg, double errorDeg) {
    double[] bell = bell(PITCHES, -90 - pitchDeg, errorDeg);
    double[][] blurred = new double[Grid.ROWS][YAWS];
    for (int pitch = 0; pitch < PITCHES; pitch++) {
      for (int row = 0; row < Grid.ROWS; row++) {
        for (int yaw = 0; yaw < YAWS; yaw++) {
          blurred[row][yaw] += bell[pitch] * sharp[pitch][row][yaw];
        }
      }
    }
    return blurred;
  }

  /** Fills only the degrees that the table reads. */
  private static double[][] blurYaw(double[][] shares, double errorDeg) {
    double[] bell = bell(YAWS, 0, errorDeg);
    double[][] blurred = new double[Grid.ROWS][360];
    for (int row = 0; row < Grid.ROWS; row++) {
      for (int yaw = 0; yaw < YAWS; yaw++) {
        for (int shift = 0; shift < YAWS; shift++) {
          blurred[row][yaw * STEP_DEG] += bell[shift] * shares[row][(yaw + shift) % YAWS];
        }
      }
    }
    return blurred;
  }

  /** Normal weights, adding up to 1, for steps that start this far from the mean. */
  private static double[] bell(int steps, double firstDeg, double errorDeg) {
    double[] weights = new double[steps];
    double total = 0;
    for (int step = 0; step < steps; step++) {
      double errors = Pose.wrapDeg(firstDeg + step * STEP_DEG) / errorDeg;
      weights[step] = Math.exp(-errors * errors / 2);
      total += weights[step];
    }
    for (int step = 0; step < steps; step++) {
      weights[step] /= total;
    }
    return weights;
  }
}
