package com.lumendome.cli.upgrade;

import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.NodePoll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The gate shuts older programs out, so none may be running. */
final class ReleaseCheck implements UpgradeStep {
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    List<String> problems = new ArrayList<>();
    for (NodePoll.Answer<NodeStatus> answer :
        NodePoll.ask(
            upgrade.cluster().members(),
            node -> upgrade.nodes().get(node, NodeStatus.PATH, NodeStatus.class))) {
      String id = answer.node().id();
      NodeStatus status = answer.value();
      if (status != null && !Node.VERSION.equals(status.version())) {
        problems.add("%s runs release %s, not %s".formatted(id, status.version(), Node.VERSION));
      } else if (status != null && upgrade.stopped().contains(id)) {
        problems.add(id + " is named as stopped, but runs");
      } else if (status == null && !upgrade.stopped().contains(id)) {
        problems.add("%s does not answer; start it, or add '--stopped %s'".formatted(id, id));
      }
    }
    if (!problems.isEmpty()) {
      throw new IOException(String.join(". ", problems));
    }
  }
}
