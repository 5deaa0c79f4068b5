package com.lumendome.routing;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Gives every site a region. */
final class Regions {
  private Regions() {}

  /**
   * A site that states none joins the region that is the fewest hops away. Where no hop leads to
   * one, the first such site founds a region with the sites beside it that have none.
   *
   * @param beside a site's neighbors, and the sites whose neighbor it is
   * @return regions by site id
   */
  static Map<String, String> of(List<FleetMap.Entry> sites, Function<String, Set<String>> beside) {
    Map<String, String> regions = new HashMap<>();
    ArrayDeque<Map.Entry<String, String>> reached = new ArrayDeque<>();
    for (FleetMap.Entry site : sites) {
      site.place().region().ifPresent(region -> reached.add(Map.entry(site.id(), region)));
    }
    while (!reached.isEmpty()) {
      Map.Entry<String, String> next = reached.remove();
      if (regions.putIfAbsent(next.getKey(), next.getValue()) == null) {
        beside.apply(next.getKey()).forEach(id -> reached.add(Map.entry(id, next.getValue())));
      }
    }
    for (FleetMap.Entry site : sites) {
      String founded = around(site.id());
      if (regions.putIfAbsent(site.id(), founded) == null) {
        beside.apply(site.id()).forEach(id -> regions.putIfAbsent(id, founded));
      }
    }
    return regions;
  }

  /** No stated region has a space in its name. */
  static String around(String place) {
    return "around " + place;
  }
}
