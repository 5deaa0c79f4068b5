package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.host.Json;
import com.lumendome.node.NodeStatus;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Finds the machines whose viewers would stall on their next share of the link. */
final class StarvedMachines {
  /** As far as a machine lets base layers fill its link when it admits. */
  private static final double MOST_FOR_BASE_LAYERS = 0.9;

  private StarvedMachines() {}

  static List<String> among(Stream<NodeStatus> running, ClusterFile now, ClusterFile next) {
    return running.filter(it -> starves(it, now, next)).map(NodeStatus::id).toList();
  }

  private static boolean starves(NodeStatus node, ClusterFile now, ClusterFile next) {
    double kept = MachineShare.of(next, node.id()).rate() / MachineShare.of(now, node.id()).rate();
    JsonNode site = Json.MAPPER.valueToTree(node.detail());
    // Viewers in a lobby or a pause are sent nothing. An edge of 0.7.0 tells only what it sends.
    double booked = site.path("booked_base_rate").asDouble(site.path("base_rate").asDouble(0));
    return kept < 1 && booked > MOST_FOR_BASE_LAYERS * kept * site.path("link_rate").asDouble(0);
  }
}
