package com.lumendome.lab.viewer;

import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.player.Frame;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Measures at every frame how far a viewer's picture is ahead of its showing's clock. */
final class ShowingTimer implements PlayerObserver {
  private final Scores scores;
  private final String show;
  private final long showingAtUs;
  private final LongSummaryStatistics leadsUs = new LongSummaryStatistics();
  private long positionUs;

  ShowingTimer(Scores scores, Scenario.Viewer viewer, long showingAtUs) {
    this.scores = scores;
    this.showingAtUs = showingAtUs;
    show = viewer.show();
    positionUs = viewer.startUs();
  }

  @Override
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    positionUs = frame == null ? positionUs : frame.positionUs();
    leadsUs.accept(showingAtUs + positionUs - nowUs);
  }

  @Override
  public void left(long leftUs) {
    if (leadsUs.getCount() > 0) {
      scores.showing(show).watched(leadsUs.getMin(), leadsUs.getMax());
    }
  }
}
