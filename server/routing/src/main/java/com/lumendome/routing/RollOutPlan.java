package com.lumendome.routing;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides nodes into <em>waves</em> that can restart together at no cost to viewers. See
 * journal/roll-outs.md.
 *
 * @param fleet the edges
 */
public record RollOutPlan(
    FleetMap fleet,
    List<List<String>> registrars,
    List<List<String>> stores,
    List<String> origins) {
  public static RollOutPlan of(ClusterFile cluster) {
    return new RollOutPlan(
        FleetMap.of(cluster),
        cluster.registrarIds(),
        cluster.traceIds(),
        cluster.origins().stream().map(Member::id).toList());
  }

  /** In the order of an upgrade: each kind after those that it calls, and origins last. */
  public List<String> everyNode() {
    return kinds().stream().flatMap(List::stream).toList();
  }

  /** As large a part of the fleet as the others keep room for. */
  public int usualEdgesAtOnce() {
    return Math.max(1, (int) Math.round(fleet.entries().size() * SiteSpec.FAILOVER_RESERVE));
  }

  /** Kinds of nodes keep the order in which they are first named. */
  public List<List<String>> waves(List<String> nodes, int edgesAtOnce) {
    List<List<String>> kinds = kinds();
    Map<List<String>, List<String>> byKind = new LinkedHashMap<>();
    for (String node : nodes) {
      byKind.computeIfAbsent(groupOf(node, kinds), _ -> new ArrayList<>()).add(node);
    }
    List<List<String>> waves = new ArrayList<>();
    byKind.forEach(
        (kind, members) -> {
          if (kind.equals(edges())) {
            // One goes first, so that a release with which no edge starts takes only one down.
            waves.add(members.subList(0, 1));
            waves.addAll(apart(members.subList(1, members.size()), edgesAtOnce));
          } else {
            waves.addAll(apart(members, Integer.MAX_VALUE));
          }
        });
    return waves;
  }

  /** Those that do the node's work while it is down: the neighbors that it lists, or its group. */
  public List<String> standIns(String node) {
    List<List<String>> groups =
        Stream.of(registrars, stores, List.of(origins)).flatMap(List::stream).toList();
    return Stream.concat(groupOf(node, groups).stream(), fleet.neighborsOf(node).stream())
        .filter(other -> !other.equals(node))
        .toList();
  }

  /**
   * Each node joins the first wave in which nobody needs it or its stand-ins. So no site takes the
   * viewers of two others at once.
   */
  private List<List<String>> apart(List<String> nodes, int most) {
    record Wave(List<String> nodes, Set<String> busy) {}
    List<Wave> waves = new ArrayList<>();
    for (String node : nodes) {
      List<String> needed =
          Stream.of(List.of(node), standIns(node), fleet.beside(node))
              .flatMap(Collection::stream)
              .toList();
      Wave wave =
          waves.stream()
              .filter(it -> it.nodes.size() < most && Collections.disjoint(it.busy, needed))
              .findFirst()
              .orElseGet(() -> new Wave(new ArrayList<>(), new HashSet<>()));
      if (wave.nodes.isEmpty()) {
        waves.add(wave);
      }
      wave.nodes.add(node);
      wave.busy.addAll(needed);
    }
    return waves.stream().map(Wave::nodes).toList();
  }

  private List<List<String>> kinds() {
    return List.of(flat(registrars), flat(stores), edges(), origins);
  }

  private List<String> edges() {
    return fleet.entries().stream().map(FleetMap.Entry::id).toList();
  }

  private static List<String> flat(List<List<String>> groups) {
    return groups.stream().flatMap(Collection::stream).toList();
  }

  private static List<String> groupOf(String node, List<List<String>> groups) {
    return groups.stream().filter(it -> it.contains(node)).findAny().orElse(List.of());
  }
}
