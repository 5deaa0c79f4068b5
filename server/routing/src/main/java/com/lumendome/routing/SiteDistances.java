package com.lumendome.routing;

import com.lumendome.config.Coordinates;
import com.lumendome.config.SiteMachines;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Estimates round trips in ms from the cluster file: by the sites' locations where they are stated,
 * and otherwise by hops between neighbors. Sites are numbered in the file's order. Any thread may
 * use it, and none may change the arrays that it returns.
 */
final class SiteDistances {
  /** Light in fiber goes 100 km and back in a millisecond, and cables do not run straight. */
  private static final double KM_PER_MS = 75;

  private static final double HOP_MS = 15;
  private static final double SAME_REGION_MS = 30;
  private static final double OTHER_REGION_MS = 100;

  private static final Coordinates.Direction NOWHERE = new Coordinates.Direction(Double.NaN, 0, 0);

  private final FleetMap map;
  private final List<Coordinates.Direction> directions;
  private final List<FleetMap.Entry> sites;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Map<Integer, double[]> rows = new ConcurrentHashMap<>();

  SiteDistances(FleetMap map) {
    this.map = map;
    sites = map.entries();
    directions =
        sites.stream()
            .map(it -> it.place().location().map(Coordinates::direction).orElse(NOWHERE))
            .toList();
    for (int i = 0; i < sites.size(); i++) {
      numbers.put(sites.get(i).id(), i);
      numbers.putIfAbsent(machinesWith(sites.get(i)).site(), i);
    }
  }

  int numberOf(String site) {
    return Objects.requireNonNull(numbers.get(site), site);
  }

  boolean knows(ViewerPlace place) {
    return place instanceof ViewerPlace.At
        ? sites.stream().anyMatch(site -> site.place().location().isPresent())
        : from(place).isPresent();
  }

  /** To each site. It is empty if the place means nothing in this fleet. */
  Optional<double[]> from(ViewerPlace place) {
    return switch (place) {
      case ViewerPlace.Unknown _ -> Optional.empty();
      case ViewerPlace.Near(String site) ->
          Optional.ofNullable(numbers.get(site)).map(this::fromSite);
      case ViewerPlace.At(Coordinates point) -> fromPoint(point);
    };
  }

  double[] fromSite(int site) {
    return rows.computeIfAbsent(site, _ -> row(sites.get(site)));
  }

  /** A site with no location is reached through the nearest that has one. */
  private Optional<double[]> fromPoint(Coordinates point) {
    double[] ms = new double[sites.size()];
    Coordinates.Direction from = point.direction();
    Arrays.setAll(ms, site -> from.kmTo(directions.get(site)) / KM_PER_MS);
    return IntStream.range(0, ms.length)
        .filter(site -> !Double.isNaN(ms[site]))
        .reduce((one, other) -> ms[other] < ms[one] ? other : one)
        .stream()
        .mapToObj(
            nearest -> {
              double[] onward = fromSite(nearest);
              Arrays.setAll(
                  ms, site -> Double.isNaN(ms[site]) ? ms[nearest] + onward[site] : ms[site]);
              return ms;
            })
        .findAny();
  }

  private double[] row(FleetMap.Entry from) {
    Map<String, Integer> hops = hopsFrom(machinesWith(from).ids());
    return sites.stream()
        .mapToDouble(
            to -> {
              double direct =
                  directions.get(numberOf(from.id())).kmTo(directions.get(numberOf(to.id())))
                      / KM_PER_MS;
              Integer count = hops.get(to.id());
              if (!Double.isNaN(direct)) {
                return direct;
              } else if (count != null) {
                return count * HOP_MS;
              }
              return map.regionOf(to.id()).equals(map.regionOf(from.id()))
                  ? SAME_REGION_MS
                  : OTHER_REGION_MS;
            })
        .toArray();
  }

  private Map<String, Integer> hopsFrom(List<String> machines) {
    Map<String, Integer> hops = new HashMap<>();
    List<String> reached = machines;
    for (int count = 0; !reached.isEmpty(); count++) {
      for (String id : reached) {
        hops.put(id, count);
      }
      reached =
          reached.stream()
              .flatMap(id -> map.beside(id).stream())
              .distinct()
              .filter(id -> !hops.containsKey(id))
              .toList();
    }
    return hops;
  }

  private static SiteMachines machinesWith(FleetMap.Entry machine) {
    return machine.place().machinesWith(machine.id());
  }
}
