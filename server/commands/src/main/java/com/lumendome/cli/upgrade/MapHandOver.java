package com.lumendome.cli.upgrade;

import com.lumendome.cli.cluster.MapRollOut;
import com.lumendome.cli.cluster.MapSurvey;
import com.lumendome.node.control.ControlView;
import com.lumendome.node.map.MapState;
import java.io.IOException;
import java.io.InterruptedIOException;

/**
 * Past the gate a registrar's map becomes everybody's, and the files no longer count. So all must
 * agree before that, or some node's edit would be undone.
 */
final class MapHandOver implements UpgradeStep {
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    ControlView state = upgrade.log().view(MapState.KIND);
    if (state.isPastGate()) {
      return;
    }
    if (!MapState.in(state).firstFor().isEmpty()) {
      throw new IOException(
          "the last 'lumen map apply' has not ended. Repeat it with the earlier release's command");
    }
    MapSurvey survey = MapSurvey.of(upgrade.cluster(), _ -> true);
    if (!survey.isUnanimous()) {
      throw new IOException(
          "the nodes run on different maps. Copy one cluster file to all. " + survey.describe());
    }
  }

  @Override
  public void carryOver(UpgradeRun upgrade) throws IOException {
    try {
      MapRollOut.committed(upgrade.log());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
