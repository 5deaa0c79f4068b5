package com.lumendome.cli.upgrade;

import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.map.MapClient;
import com.lumendome.state.map.MapState;
import com.lumendome.transport.client.NodePoll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Past the gate a registrar's map becomes everybody's, and the files no longer count. So all must
 * agree before that, or some node's edit would be undone.
 */
final class MapHandOver implements UpgradeStep {
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    ControlView state = upgrade.log().view(MapState.KIND);
    if (state.has(Format.OF_0_7)) {
      return;
    }
    if (!MapState.in(state).firstFor().isEmpty()) {
      throw new IOException(
          "the last 'lumen map apply' has not ended. Repeat it with the earlier release's command");
    }
    Map<String, List<String>> byDigest = new TreeMap<>();
    for (NodePoll.Answer<NodeStatus> answer :
        NodePoll.ask(
            upgrade.running(), id -> upgrade.nodes().get(id, NodeStatus.PATH, NodeStatus.class))) {
      NodeStatus status = answer.value();
      if (status == null) {
        throw new IOException(answer.failure());
      }
      byDigest.computeIfAbsent(status.map().digest(), _ -> new ArrayList<>()).add(status.id());
    }
    if (byDigest.size() > 1) {
      throw new IOException(
          "these nodes run on different maps, so copy one cluster file to all: "
              + byDigest.values());
    }
  }

  @Override
  public void carryOver(UpgradeRun upgrade) throws IOException {
    MapClient.committed(upgrade.log());
  }
}
