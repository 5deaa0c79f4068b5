package com.lumendome.cli.nodes;

import com.lumendome.cli.cluster.RestartRoute;
import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.config.Role;
import com.lumendome.host.Background;
import com.lumendome.host.LogQueue;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.state.map.MapClient;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments of every command that runs a node. */
public final class NodeArguments {
  @Mixin private ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "ID", description = "This node's id in it.")
  private String id;

  List<String> jvmOptions() {
    return NodeLauncher.options(
        MapClient.forNode(clusterFile.readAlone(), id, clusterFile.path()), id);
  }

  Node open(Role role) {
    return open(clusterFile.path(), id, role);
  }

  /** For a node that has this process to itself. */
  public static Node open(Path file, String id, Role role) {
    LogQueue.install();
    Background.endProcessOnBug();
    Node node = new Node(file, id, role);
    RestartRoute.addTo(node, file);

    return node;
  }
}
