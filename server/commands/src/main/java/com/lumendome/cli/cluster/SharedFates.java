package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.routing.NodeRegions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds each host and region whose loss would harm viewers elsewhere. */
final class SharedFates {
  /** Nodes that fail the cluster once {@code fatal} of them are lost. */
  private record Team(List<Member> nodes, int fatal, String harm) {}

  private SharedFates() {}

  /** A cluster on one host, or in one region, has nothing that would outlive that loss. */
  static List<String> of(ClusterFile cluster) {
    Map<String, String> regions = NodeRegions.of(cluster);
    Function<Member, String> regionOf = node -> Objects.requireNonNull(regions.get(node.id()));
    boolean hasHosts = cluster.members().stream().anyMatch(node -> !node.address().isLoopback());
    boolean hasRegions =
        regions.values().stream().filter(NodeRegions::isStated).distinct().count() > 1;
    List<String> warnings = new ArrayList<>();
    for (Team team : teams(cluster)) {
      if (hasHosts) {
        warnings.addAll(losses(team, node -> "the host " + NodeRegions.hostOf(node)));
      }
      if (hasRegions) {
        warnings.addAll(losses(team, node -> "the region " + regionOf.apply(node)));
      }
    }
    return warnings;
  }

  private static List<Team> teams(ClusterFile cluster) {
    int groups = cluster.registrarGroups().size();
    String blur =
        (groups == 1 ? "every viewer" : "one viewer in " + groups)
            + " would get only the base layer";
    List<Team> teams = new ArrayList<>();
    for (List<Member> group : cluster.registrarGroups()) {
      String log = teams.isEmpty() ? ", and nothing could be sold or revoked" : "";
      teams.add(new Team(group, 2, "a majority of a group of registrars: " + blur + log));
    }
    for (List<Member> group : cluster.traceGroups()) {
      teams.add(
          new Team(
              group,
              2,
              "a majority of a group of trace stores: it would save nothing, and could lose saved traces"));
    }
    teams.add(
        new Team(
            cluster.origins(),
            cluster.origins().size(),
            "every origin: nothing could be sold, and sites could send only what they have cached"));
    return teams;
  }

  private static List<String> losses(Team team, Function<Member, String> place) {
    Map<String, List<String>> byPlace =
        team.nodes.stream()
            .collect(
                Collectors.groupingBy(
                    place,
                    LinkedHashMap::new,
                    Collectors.mapping(Member::id, Collectors.toList())));
    return byPlace.entrySet().stream()
        .filter(it -> it.getValue().size() >= team.fatal)
        .map(
            it ->
                "To lose %s would take %s with it, which is %s."
                    .formatted(it.getKey(), String.join(", ", it.getValue()), team.harm))
        .toList();
  }
}
