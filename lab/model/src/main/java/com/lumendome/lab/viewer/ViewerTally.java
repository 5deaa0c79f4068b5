package com.lumendome.lab.viewer;

import static com.lumendome.media.Decimals.rounded;

import com.lumendome.lab.report.Scores;
import com.lumendome.lab.report.ViewerFigures;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.player.Frame;
import java.util.DoubleSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Sums up one viewer's own seconds. It must hear of the viewer's leaving after the scorer. */
final class ViewerTally implements PlayerObserver {
  private final Scenario.Viewer viewer;
  private final Scores scores;
  private final DoubleSummaryStatistics secondsDb = new DoubleSummaryStatistics();
  private int frames;
  private int stalledFrames;
  private double lastSecondDb;

  ViewerTally(Scenario.Viewer viewer, Scores scores) {
    this.viewer = viewer;
    this.scores = scores;
  }

  void scored(double db) {
    secondsDb.accept(db);
    lastSecondDb = db;
  }

  @Override
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    frames++;
    stalledFrames += frame == null ? 1 : 0;
  }

  @Override
  public void left(long nowUs) {
    if (secondsDb.getCount() > 0) {
      long unplayed = secondsDb.getCount() * Scorer.FRAMES_PER_SECOND - frames;
      double framesDb = secondsDb.getSum() * Scorer.FRAMES_PER_SECOND - unplayed * lastSecondDb;
      scores.watched(
          new ViewerFigures(
              viewer.id(),
              viewer.site(),
              viewer.joinUs() / 1e6,
              viewer.linkMbps(),
              (int) secondsDb.getCount(),
              rounded(secondsDb.getAverage(), 3),
              rounded(framesDb / frames, 3),
              rounded(secondsDb.getMin(), 3),
              rounded((double) stalledFrames / Scorer.FRAMES_PER_SECOND, 2)));
    }
  }
}
