package com.lumendome.player.report;

import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Viewport;
import com.lumendome.protocol.SiteMessage.Psnrs;
import org.jspecify.annotations.Nullable;

/** Sums the PSNR of what the viewer sees, as docs/reference/measures.md defines it. */
final class QualityMeter {
  /** Every other frame at 30 a second. journal/viewers-experience.md has the error. */
  private static final long SAMPLE_US = 60_000;

  /** A pose stands for no more of the show than this, in case the application has given none. */
  private static final long MAX_SAMPLE_US = 500_000;

  private static final float[] MSES = mses();

  private final float[] shares = new float[Grid.TILES];

  /** The last two, which are as a rule those of this segment and the next. */
  private @Nullable Psnrs older;

  private @Nullable Psnrs newer;
  private long sampledAtUs;
  private long scoredMs;
  private long quality;

  void learn(Psnrs psnrs) {
    older = newer;
    newer = psnrs;
  }

  boolean isDue(long playedUs) {
    return playedUs - sampledAtUs >= SAMPLE_US;
  }

  /**
   * Scores the time since the last sample. A segment with no PSNRs borrows the latest, and a blank
   * screen has no levels.
   */
  void sample(int segment, byte[] levels, Pose pose, long playedUs) {
    long ms = Math.min(playedUs / 1_000 - sampledAtUs / 1_000, MAX_SAMPLE_US / 1_000);
    sampledAtUs = playedUs;
    Psnrs psnrs = older != null && older.segment() == segment ? older : newer;
    if (psnrs == null) {
      return;
    }
    Viewport.STANDARD.shares(pose, shares);
    float mse = levels.length == 0 ? (float) Grid.mse(Grid.UNSHOWN_DB) : 0;
    for (int tile = 0; tile < levels.length; tile++) {
      if (shares[tile] > 0) {
        mse += shares[tile] * MSES[psnrs.steps(tile, levels[tile])];
      }
    }
    scoredMs += ms;
    quality += ms * Math.max(0, Math.round(100 * Grid.psnrDb(mse)));
  }

  long scoredMs() {
    return scoredMs;
  }

  long quality() {
    return quality;
  }

  private static float[] mses() {
    float[] mses = new float[256];
    for (int steps = 0; steps < mses.length; steps++) {
      mses[steps] = (float) Grid.mse(steps * SegmentIndex.COARSE_STEP_DB);
    }
    return mses;
  }
}
