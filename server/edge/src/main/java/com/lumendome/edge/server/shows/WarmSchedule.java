package com.lumendome.edge.server.shows;

import com.lumendome.node.placement.WarmOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The orders for one edge, with the time for which each holds. */
record WarmSchedule(List<Term> terms) {
  /** It begins at the order's own time, and includes {@code untilMs}. */
  record Term(WarmOrder order, long untilMs) {}

  /** Of a show's showings, only the next counts. */
  List<WarmOrder> at(long atMs) {
    Set<String> shown = new HashSet<>();
    return terms.stream()
        .filter(it -> it.order.fromMs() <= atMs && atMs <= it.untilMs)
        .map(Term::order)
        .filter(it -> !it.servesShowing() || shown.add(it.show()))
        .toList();
  }

  WarmSchedule with(List<WarmOrder> more) {
    return new WarmSchedule(
        Stream.concat(terms.stream(), more.stream().map(it -> new Term(it, it.untilMs())))
            .toList());
  }

  /** The times in this span at which an order begins, is due or has lapsed, and its start. */
  LongStream turns(long fromMs, long untilMs) {
    return terms.stream()
        .flatMapToLong(it -> LongStream.of(it.order.fromMs(), it.order.byMs(), it.untilMs + 1))
        .map(atMs -> Math.max(atMs, fromMs))
        .filter(atMs -> atMs <= untilMs)
        .sorted()
        .distinct();
  }
}
