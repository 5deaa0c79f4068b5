package com.lumendome.edge.server.shows;

import com.lumendome.edge.server.shows.WarmPlan.Claim;
import com.lumendome.node.placement.WarmOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plays the coming plans through, as if each show arrived as soon as it had room. One plan would
 * not tell, since a show that is warm first keeps its room from one that is wanted first.
 *
 * @param turnsMs the times of the plans, in order
 * @param unordered the shows as they are held now
 * @param ordered the same with every order that will hold, and so at their whole sizes
 */
record WarmOutlook(
    List<Long> turnsMs,
    List<Claim> unordered,
    List<Claim> ordered,
    BiFunction<List<Claim>, Long, WarmPlan> planner) {
  /** It bounds the work, and is months of nightly orders. */
  static final int MAX_TURNS = 500;

  private record Miss(String show, String title, long byMs) {}

  /** The titles that would lack room for the new order's sake, or would have taken its own. */
  List<String> rivalsOf(WarmOrder order, WarmSchedule others) {
    Map<Miss, List<String>> misses = misses(others.with(List.of(order)));
    misses.keySet().removeAll(misses(others).keySet());
    return misses.entrySet().stream()
        .flatMap(
            it ->
                it.getKey().show.equals(order.show())
                    ? it.getValue().stream()
                    : Stream.of(it.getKey().title))
        .distinct()
        .toList();
  }

  /** Each show that has no room when it is due, with the titles that are kept then. */
  private Map<Miss, List<String>> misses(WarmSchedule schedule) {
    Map<Miss, List<String>> misses = new LinkedHashMap<>();
    Map<String, Claim> idle = byShow(unordered);
    Map<String, Claim> wanted = byShow(ordered);
    for (long atMs : turnsMs) {
      Map<String, Claim> claims = new LinkedHashMap<>(idle);
      schedule.at(atMs).stream()
          .collect(Collectors.groupingBy(WarmOrder::show, LinkedHashMap::new, Collectors.toList()))
          .forEach(
              (show, orders) ->
                  claims.put(show, Objects.requireNonNull(wanted.get(show)).with(orders)));
      WarmPlan plan = planner.apply(List.copyOf(claims.values()), atMs);
      List<String> kept = plan.kept().stream().map(Claim::title).toList();
      for (Claim claim : plan.kept()) {
        if (claim.needsWork()) {
          Claim warm = claim.carriedOut(atMs);
          wanted.put(claim.show(), warm);
          idle.put(claim.show(), warm.with(List.of()));
        }
      }
      for (Claim claim : plan.leftOut()) {
        idle.remove(claim.show());
        wanted.computeIfPresent(claim.show(), (_, it) -> it.evicted());
        if (claim.byMs() <= atMs && !plan.isReplaced(claim)) {
          misses.putIfAbsent(new Miss(claim.show(), claim.title(), claim.byMs()), kept);
        }
      }
    }
    return misses;
  }

  private static Map<String, Claim> byShow(List<Claim> claims) {
    return claims.stream()
        .collect(Collectors.toMap(Claim::show, it -> it, (first, _) -> first, LinkedHashMap::new));
  }
}
