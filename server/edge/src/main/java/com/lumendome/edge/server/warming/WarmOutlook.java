package com.lumendome.edge.server.warming;

import com.lumendome.edge.server.warming.WarmSchedule.Claim;
import com.lumendome.state.placement.WarmForecast;
import com.lumendome.state.placement.WarmOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Plays the coming plans through, with a new order and without it.
 *
 * @param before the schedule as it is
 * @param after the same with the order
 */
record WarmOutlook(
    WarmSchedule before, WarmSchedule after, Function<List<Claim>, WarmPlan> planner) {
  /** It bounds the work, and is months of nightly orders. */
  private static final int MAX_TURNS = 500;

  WarmForecast of(WarmOrder order, long nowMs, List<String> mostWatched) {
    WarmForecast forecast =
        new WarmForecast(
            new LinkedHashMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), mostWatched);
    long fromMs = Math.max(order.fromMs(), nowMs);
    WarmPlan whenWanted = planner.apply(after.at(Math.max(order.byMs(), fromMs)));
    order.shows().stream()
        .filter(show -> whenWanted.shows().contains(show) && !whenWanted.kept().contains(show))
        .forEach(show -> forecast.noRoom().put(show, whenWanted.lackOfRoom(show)));

    Set<String> warm = planner.apply(before.at(Math.max(fromMs - 1, nowMs))).kept();
    for (long atMs : after.turns(fromMs, order.untilMs()).limit(MAX_TURNS).toArray()) {
      WarmPlan with = planner.apply(after.at(atMs));
      for (String show : planner.apply(before.at(atMs)).kept()) {
        if (with.kept().contains(show)
            || !with.shows().contains(show)
            || order.shows().contains(show)) {
          continue;
        }
        if (with.isReplaced(show)) {
          forecast.replaced().add(show);
        } else if (warm.contains(show) && !order.replace()) {
          forecast.evicted().add(with.title(show));
        } else if (with.byMs(show) <= atMs) {
          forecast.unmet().add(with.title(show));
        }
      }
      warm = with.kept();
    }
    return forecast;
  }
}
