package com.lumendome.lab.scenario;

import com.lumendome.lab.scenario.Scenario.Site;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A scenario's sites, with the look-ups that every dial of every viewer makes. */
final class IndexedSites extends AbstractList<Site> {
  private final List<Site> sites;
  private final Map<String, Site> byId = new HashMap<>();
  private final Map<String, Map<String, Long>> detoursByHomeUs = new ConcurrentHashMap<>();

  private IndexedSites(List<Site> sites) {
    this.sites = List.copyOf(sites);
    sites.forEach(site -> byId.putIfAbsent(site.id(), site));
  }

  static IndexedSites of(List<Site> sites) {
    return sites instanceof IndexedSites indexed ? indexed : new IndexedSites(sites);
  }

  @Override
  public Site get(int index) {
    return sites.get(index);
  }

  @Override
  public int size() {
    return sites.size();
  }

  Site named(String id) {
    return Optional.ofNullable(byId.get(id)).orElseThrow();
  }

  /** The detours add up along the way with the fewest hops. It is 0 where there is no way. */
  long detourUs(String home, String to) {
    return home.equals(to)
        ? 0
        : detoursByHomeUs.computeIfAbsent(home, this::detoursFromUs).getOrDefault(to, 0L);
  }

  private Map<String, Long> detoursFromUs(String home) {
    Map<String, Long> passed = new HashMap<>();
    for (Map<String, Long> reached = Map.of(home, 0L); !reached.isEmpty(); ) {
      passed.putAll(reached);
      Map<String, Long> next = new HashMap<>();
      reached.forEach(
          (id, us) -> {
            Site from = named(id);
            from.neighbors().stream()
                .filter(neighbor -> !passed.containsKey(neighbor))
                .forEach(
                    it -> next.merge(it, us + from.detoursUs().getOrDefault(it, 0L), Math::min));
          });
      reached = next;
    }
    return passed;
  }
}
