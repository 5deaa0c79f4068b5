package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which map each node says that it runs on. */
record MapSurvey(List<NodePoll.Answer<NodeStatus>> answers) {
  private static final int MOST_NAMED = 12;

  static MapSurvey of(ClusterFile cluster, Predicate<String> asked) {
    List<Member> nodes = cluster.members().stream().filter(it -> asked.test(it.id())).toList();
    try (OperatorClient client = new OperatorClient(cluster, MapRollOut.SILENCE)) {
      return new MapSurvey(
          NodePoll.ask(nodes, id -> client.get(id, NodeStatus.PATH, NodeStatus.class)));
    }
  }

  List<String> silent() {
    return answers.stream().filter(it -> it.value() == null).map(it -> it.node().id()).toList();
  }

  private Map<NodeStatus.MapUsed, List<String>> idsByMap() {
    Map<NodeStatus.MapUsed, List<String>> ids = new LinkedHashMap<>();
    statuses().forEach(it -> ids.computeIfAbsent(it.map(), _ -> new ArrayList<>()).add(it.id()));
    return ids;
  }

  static String some(List<String> ids) {
    return ids.size() <= MOST_NAMED
        ? String.join(", ", ids)
        : some(ids.subList(0, MOST_NAMED)) + " and " + (ids.size() - MOST_NAMED) + " more";
  }

  Stream<NodeStatus> statuses() {
    return answers.stream().map(NodePoll.Answer::value).filter(Objects::nonNull);
  }

  List<String> idsWhere(Predicate<NodeStatus.MapUsed> wanted) {
    return statuses().filter(it -> wanted.test(it.map())).map(NodeStatus::id).toList();
  }

  /** A line for each map. */
  String describe() {
    return idsByMap().entrySet().stream()
        .map(
            it ->
                "Map %d (%s) is in force at %s."
                    .formatted(it.getKey().version(), it.getKey().digest(), some(it.getValue())))
        .collect(Collectors.joining("\n"));
  }
}
