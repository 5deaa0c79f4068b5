package com.lumendome.edge.steering;

import static java.util.Comparator.comparing;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which sites may host which others' viewers: a home's neighbors, and their neighbors. */
public final class Reach {
  /** Of the neighbors' neighbors, so that a site's work has a limit however dense the map is. */
  private static final int MAX_FAR_HOSTS = 16;

  /**
   * A site's entry in the cluster file.
   *
   * @param address its WebSocket URL for viewers
   */
  public record Entry(String address, List<String> neighbors) {}

  private final Map<String, Entry> sites;
  private final Map<String, Map<String, Integer>> hostsByHome = new HashMap<>();
  private final Map<String, List<String>> othersBySite = new HashMap<>();

  /** Takes the entries by site id. */
  public Reach(Map<String, Entry> sites) {
    this.sites = Map.copyOf(sites);
  }

  /** Each site that may host a home's viewers, with its distance in hops; the nearest first. */
  Map<String, Integer> hostsOf(String home) {
    return sites.containsKey(home) ? hostsByHome.computeIfAbsent(home, this::findHosts) : Map.of();
  }

  /** Every other site, by id from this one round, so that no two sites begin with the same. */
  List<String> allBut(String site) {
    return othersBySite.computeIfAbsent(site, this::findOthers);
  }

  private List<String> findOthers(String site) {
    return sites.keySet().stream()
        .filter(other -> !other.equals(site))
        .sorted(
            comparing((String other) -> other.compareTo(site) < 0).thenComparing(other -> other))
        .toList();
  }

  /** Null for a site that has left the cluster. */
  @Nullable String address(String site) {
    Entry entry = sites.get(site);
    return entry == null ? null : entry.address();
  }

  private Map<String, Integer> findHosts(String home) {
    Map<String, Integer> hosts = new LinkedHashMap<>();
    List<String> near = neighborsOf(home);
    near.forEach(site -> hosts.put(site, 1));
    near.stream()
        .flatMap(site -> neighborsOf(site).stream())
        .filter(site -> !site.equals(home) && !near.contains(site))
        .distinct()
        .limit(MAX_FAR_HOSTS)
        .forEach(site -> hosts.put(site, 2));
    return hosts;
  }

  private List<String> neighborsOf(String site) {
    Entry entry = sites.get(site);
    return entry == null ? List.of() : entry.neighbors();
  }
}
