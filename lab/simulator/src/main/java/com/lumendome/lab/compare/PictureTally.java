package com.lumendome.lab.compare;

import static com.lumendome.lab.viewer.SimulatedViewer.FRAMES_PER_SECOND;
import static com.lumendome.media.Grid.TILES;
import static com.lumendome.media.Grid.UNSHOWN_DB;

import com.lumendome.lab.report.Distribution;
import com.lumendome.lab.scenario.Headset;
import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.media.Viewport;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToDoubleFunction;

/** Scores what one audience sees by each {@link PictureMeasure}, whether it is tiled or not. */
final class PictureTally {
  private static final double STEPS_A_DB = 100;
  private static final double STEPS_OF_SSIM = 100_000;
  private static final Map<Lens, Viewport> SOLID_VIEWS = new ConcurrentHashMap<>();

  private final Queue<Eyes> all = new ConcurrentLinkedQueue<>();

  // Under this tally's lock.
  private final Distribution framesDb = new Distribution();
  private final Distribution secondsDb = new Distribution();
  private final Distribution solidSecondsDb = new Distribution();
  private final Distribution secondsSsim = new Distribution();
  private boolean hasSsim = true;

  /** Another viewer, for one thread at a time. */
  Eyes newViewer() {
    Eyes eyes = new Eyes();
    all.add(eyes);
    return eyes;
  }

  /** Once every viewer has left. It lacks SSIM unless every tile had one. */
  synchronized Map<PictureMeasure, Double> figures() {
    all.forEach(Eyes::endSecond);
    Map<PictureMeasure, Double> figures = new EnumMap<>(PictureMeasure.class);
    if (secondsDb.count() > 0) {
      figures.put(PictureMeasure.WORST5, secondsDb.meanOfLowest(0.05) / STEPS_A_DB);
      figures.put(PictureMeasure.SOLID_WORST5, solidSecondsDb.meanOfLowest(0.05) / STEPS_A_DB);
      figures.put(PictureMeasure.WORST1_FRAMES, framesDb.meanOfLowest(0.01) / STEPS_A_DB);
      figures.put(PictureMeasure.MEAN, secondsDb.meanOfLowest(1) / STEPS_A_DB);
      if (hasSsim) {
        figures.put(PictureMeasure.WORST5_SSIM, secondsSsim.meanOfLowest(0.05) / STEPS_OF_SSIM);
        figures.put(PictureMeasure.MEAN_SSIM, secondsSsim.meanOfLowest(1) / STEPS_OF_SSIM);
      }
    }
    return figures;
  }

  /** One viewer's present second. */
  final class Eyes {
    private final float[] flat = new float[TILES];
    private final float[] solid = new float[TILES];
    private final double[] db = new double[FRAMES_PER_SECOND];
    private double solidDbSum;
    private double ssimSum;
    private int frames;

    /** Takes each tile's mean squared error, and its SSIM, which is not a number if unknown. */
    void see(Pose pose, Lens lens, IntToDoubleFunction mseOf, IntToDoubleFunction ssimOf) {
      Headset.viewport(lens).shares(pose, flat);
      SOLID_VIEWS.computeIfAbsent(lens, Viewport::bySolidAngle).shares(pose, solid);
      double mse = 0;
      double solidMse = 0;
      double ssim = 0;
      for (int tile = 0; tile < TILES; tile++) {
        if (flat[tile] > 0) {
          double own = mseOf.applyAsDouble(tile);
          mse += flat[tile] * own;
          solidMse += solid[tile] * own;
          ssim += flat[tile] * ssimOf.applyAsDouble(tile);
        }
      }
      count(Grid.psnrDb(mse), Grid.psnrDb(solidMse), ssim);
    }

    /** A frame that was due and not shown is like nothing. */
    void miss() {
      count(UNSHOWN_DB, UNSHOWN_DB, 0);
    }

    private void count(double frameDb, double solidDb, double ssim) {
      db[frames++] = frameDb;
      solidDbSum += solidDb;
      ssimSum += ssim;
      if (frames == FRAMES_PER_SECOND) {
        endSecond();
      }
    }

    private void endSecond() {
      if (frames == 0) {
        return;
      }
      synchronized (PictureTally.this) {
        double dbSum = 0;
        for (int frame = 0; frame < frames; frame++) {
          framesDb.record(Math.round(db[frame] * STEPS_A_DB));
          dbSum += db[frame];
        }
        secondsDb.record(Math.round(dbSum / frames * STEPS_A_DB));
        solidSecondsDb.record(Math.round(solidDbSum / frames * STEPS_A_DB));
        secondsSsim.record(Math.round(ssimSum / frames * STEPS_OF_SSIM));
        hasSsim &= !Double.isNaN(ssimSum);
      }
      frames = 0;
      solidDbSum = 0;
      ssimSum = 0;
    }
  }
}
