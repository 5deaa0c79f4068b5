package com.lumendome.routing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Cuts a list of machines short so that no large site, which may fail whole, hides the others. */
public final class Shortlist {
  private Shortlist() {}

  /**
   * Keeps the order. Those that are open are kept first, and among equals each site's first, then
   * each site's second, and so on.
   */
  public static List<String> of(
      List<String> machines, int most, UnaryOperator<String> siteOf, Predicate<String> isOpen) {
    if (machines.size() <= most) {
      return machines;
    }
    Set<String> open = machines.stream().filter(isOpen).collect(Collectors.toSet());
    Comparator<String> openFirst = Comparator.comparing(id -> !open.contains(id));
    Map<String, Integer> countsBySite = new HashMap<>();
    Map<String, Integer> turns = new HashMap<>();
    for (String id : machines.stream().sorted(openFirst).toList()) {
      turns.put(id, countsBySite.merge(siteOf.apply(id), 1, Integer::sum));
    }
    Set<String> kept =
        machines.stream()
            .sorted(openFirst.thenComparing(id -> turns.getOrDefault(id, 0)))
            .limit(most)
            .collect(Collectors.toSet());
    return machines.stream().filter(kept::contains).toList();
  }
}
