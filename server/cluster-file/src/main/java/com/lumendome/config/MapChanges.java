package com.lumendome.config;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How one map differs from another. */
public record MapChanges(ClusterFile before, ClusterFile after) {
  /** A line for each node or site that differs. */
  public List<String> lines() {
    Map<String, Map<String, Object>> old = entries(before);
    Map<String, Map<String, Object>> next = entries(after);
    List<String> lines = new ArrayList<>();
    next.forEach(
        (id, entry) -> {
          Map<String, Object> was = old.remove(id);
          if (was == null) {
            lines.add(id + ": added");
          } else if (!was.equals(entry)) {
            lines.add(id + ": " + differences(was, entry));
          }
        });
    old.keySet().forEach(id -> lines.add(id + ": removed"));
    if (!before.registrarIds().equals(after.registrarIds())) {
      lines.add("registrar_groups: " + before.registrarIds() + " -> " + after.registrarIds());
    }
    if (!before.traceIds().equals(after.traceIds())) {
      lines.add("trace_groups: " + before.traceIds() + " -> " + after.traceIds());
    }
    if (!sealed(before).equals(sealed(after))) {
      lines.add("sealed trace stores: " + sealed(before) + " -> " + sealed(after));
    }
    return lines;
  }

  private static List<String> sealed(ClusterFile cluster) {
    return cluster.members().stream().filter(Member::sealed).map(Member::id).toList();
  }

  /** The trace groups that leave while they take uploads. One that keeps two stores stays. */
  public List<List<String>> removedUnsealed() {
    return before.openTraceIds().stream()
        .filter(
            old ->
                after.traceIds().stream()
                    .noneMatch(group -> group.stream().filter(old::contains).count() >= 2))
        .toList();
  }

  public List<Member> removed() {
    Set<String> staying = after.members().stream().map(Member::id).collect(Collectors.toSet());
    return before.members().stream().filter(node -> !staying.contains(node.id())).toList();
  }

  /** The nodes that are new, or have a new address, and so need a certificate that names it. */
  public List<Member> placed() {
    Set<List<?>> known = Set.copyOf(places(before).values());
    Map<String, List<?>> places = places(after);
    return after.members().stream().filter(node -> !known.contains(places.get(node.id()))).toList();
  }

  /**
   * The machines whose part of a shared link changes. One that missed the change would keep its old
   * part, while the others took their new ones.
   */
  public List<Member> resharing() {
    return machinesWhere(
        (old, edge) ->
            !edge.machines().equals(old.machines())
                || (edge.machines().count() > 1
                    && (edge.linkMbps() != old.linkMbps() || edge.viewers() != old.viewers())));
  }

  /** The machines whose site has another id afterwards. */
  public List<Member> regrouped() {
    return machinesWhere((old, edge) -> !edge.machines().site().equals(old.machines().site()));
  }

  /** Tests each machine that stays, as it was and as it will be. */
  private List<Member> machinesWhere(BiPredicate<SiteSpec, SiteSpec> changed) {
    Map<String, SiteSpec> next = new HashMap<>();
    after.sites().forEach(edge -> next.put(edge.id(), edge));
    return before.sites().stream()
        .filter(old -> changed.test(old, next.getOrDefault(old.id(), old)))
        .map(SiteSpec::member)
        .toList();
  }

  private static Map<String, List<?>> places(ClusterFile cluster) {
    Map<String, List<?>> places = new HashMap<>();
    cluster.members().forEach(node -> places.put(node.id(), List.of(node.id(), node.address())));
    for (SiteSpec edge : cluster.sites()) {
      places.put(edge.id(), List.of(edge.id(), edge.member().address(), edge.viewerAddress()));
    }
    return places;
  }

  private static String differences(Map<String, Object> was, Map<String, Object> is) {
    return Stream.concat(is.keySet().stream(), was.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(was.get(key), is.get(key)))
        .map(
            key ->
                "%s %s -> %s"
                    .formatted(key, was.getOrDefault(key, "none"), is.getOrDefault(key, "none")))
        .collect(Collectors.joining(", "));
  }

  /** A site and the machine that has its id make one entry. */
  static Map<String, Map<String, Object>> entries(ClusterFile cluster) {
    Map<String, Map<String, Object>> byId = new LinkedHashMap<>();
    ClusterWriter.mapOf(cluster).values().stream()
        .flatMap(List::stream)
        .flatMap(
            entry -> entry.get("members") instanceof List<?> all ? all.stream() : Stream.of(entry))
        .forEach(entry -> note((Map<?, ?>) entry, byId));
    return byId;
  }

  private static String note(Map<?, ?> entry, Map<String, Map<String, Object>> byId) {
    String id = String.valueOf(entry.get("id"));
    Map<String, Object> keys = byId.computeIfAbsent(id, _ -> new LinkedHashMap<>());
    entry.forEach(
        (key, value) -> {
          if (key.equals("edges") && value instanceof List<?> edges) {
            keys.put("edges", edges.stream().map(edge -> note((Map<?, ?>) edge, byId)).toList());
          } else {
            keys.put(key.toString(), value);
          }
        });
    return id;
  }
}
