package com.lumendome.cli.upgrade;

import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.map.MapClient;
import com.lumendome.state.map.MapState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The other steps reach only the nodes that this command knows, so it must go by the cluster's map.
 * Where the log has none yet, a registrar's becomes everybody's at the gate. Then all nodes and
 * this command must agree, or some node's edit would be undone.
 */
final class MapHandOver implements UpgradeStep {
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    ControlView state = upgrade.log().view(MapState.KIND);
    MapState.Editions maps = MapState.in(state);
    if (!state.has(Format.OF_0_7) && !maps.firstFor().isEmpty()) {
      throw new IOException(
          "the last 'lumen map apply' has not ended. Repeat it with the earlier release's command");
    }
    if (maps.general().isWhole()) {
      if (maps.general().version() != upgrade.cluster().mapVersion()) {
        throw new IOException("the cluster has a later map than it gave just now. Repeat this");
      }
      return;
    }
    Map<String, List<String>> byDigest = new TreeMap<>();
    byDigest.put(upgrade.cluster().mapDigest(), new ArrayList<>(List.of("this cluster file")));
    for (NodeStatus node : upgrade.statuses()) {
      byDigest.computeIfAbsent(node.map().digest(), _ -> new ArrayList<>()).add(node.id());
    }
    if (byDigest.size() > 1) {
      throw new IOException(
          "these have different maps, so copy the present cluster file to all: "
              + byDigest.values());
    }
  }

  @Override
  public void carryOver(UpgradeRun upgrade) throws IOException {
    MapClient.committed(upgrade.log());
  }
}
