package com.lumendome.lab.viewer;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Trace;
import com.lumendome.player.predict.Predictor;
import java.util.function.IntFunction;

/**
 * What one simulated viewer is given to play.
 *
 * @param player its name in the record, unique in the run; the viewer's id will do for one player
 * @param indexes the origin's index of each segment of the show, for scoring only; called often
 */
public record ViewerScript(
    Scenario.Viewer viewer,
    String player,
    String ticket,
    Digest show,
    IntFunction<SegmentIndex> indexes,
    Trace trace,
    Predictor predictor) {
  public ViewerScript withTicket(String other) {
    return new ViewerScript(viewer, player, other, show, indexes, trace, predictor);
  }

  public ViewerScript with(Predictor other) {
    return new ViewerScript(viewer, player, ticket, show, indexes, trace, other);
  }
}
