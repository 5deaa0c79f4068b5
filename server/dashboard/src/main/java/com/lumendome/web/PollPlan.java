package com.lumendome.web;

import com.lumendome.routing.HeardSite;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the edges that one round asks, of which there are at most {@link #MOST} in a fleet of any
 * size. All take turns, and those go sooner of which there may be news.
 */
final class PollPlan {
  /** So a fleet of up to this many is asked whole in every round. */
  static final int IN_TURN = 60;

  /**
   * Of those that a page shows, that are late with an answer, or that have just lost a neighbor.
   */
  private static final int WATCHED = 60;

  /** Of those whose report through the other sites differs from their last answer. */
  private static final int DIFFERING = 60;

  /** A crashed edge's report is the oldest long before it counts as missing. */
  private static final int STALEST = 8;

  /**
   * Of those beside an edge whose viewers have changed since they answered. Until both have
   * answered, a viewer that moved between them counts twice, or not at all.
   */
  private static final int BESIDE_CHANGES = 60;

  static final int MOST = IN_TURN + WATCHED + DIFFERING + STALEST + BESIDE_CHANGES;

  /** A report takes about this many rounds to catch up with an answer. */
  private static final int REPORT_LAG = 6;

  private static final double NOTABLE_SHARE = 0.2;
  private static final int NOTABLE_VIEWERS = 5;

  /** The round in which each was last asked, the earliest first. */
  private final SequencedMap<String, Long> askedIn = new LinkedHashMap<>();

  /** Those whose reports said that they took no viewers, when they were last asked. */
  private final Set<String> closed = new HashSet<>();

  /** The viewers of each edge, as known before the last round. */
  private final Map<String, Integer> counted = new HashMap<>();

  private Function<String, Stream<String>> nearby = _ -> Stream.empty();
  private long round;

  /** Takes the fleet's edges, and those that each one's viewers may move to. New ones go first. */
  void follow(List<String> edges, Function<String, Stream<String>> nearby) {
    this.nearby = nearby;
    counted.keySet().retainAll(Set.copyOf(edges));
    askedIn.keySet().retainAll(Set.copyOf(edges));
    edges.reversed().stream()
        .filter(id -> !askedIn.containsKey(id))
        .forEach(id -> askedIn.putFirst(id, round - REPORT_LAG));
  }

  /** {@code reports} is empty while no origin answers. */
  Set<String> next(
      Predicate<String> watched,
      Map<String, HeardSite> reports,
      Function<String, Reading> readings) {
    round++;
    Set<String> chosen = new LinkedHashSet<>();
    askedIn.keySet().stream().limit(IN_TURN).forEach(chosen::add);
    askedIn.keySet().stream().filter(watched).limit(WATCHED).forEach(chosen::add);
    if (!reports.isEmpty()) {
      notAskedFor(REPORT_LAG)
          .filter(id -> !chosen.contains(id) && differs(reports.get(id), readings.apply(id)))
          .limit(DIFFERING)
          .forEach(chosen::add);
      notAskedFor(2)
          .filter(id -> readings.apply(id).health() != Health.SILENT)
          .map(reports::get)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparingLong(HeardSite::ageMs).reversed())
          .limit(STALEST)
          .forEach(report -> chosen.add(report.id()));
    }
    Set<String> outdated = besideChanges(readings);
    askedIn.keySet().stream()
        .filter(id -> outdated.contains(id) && !chosen.contains(id))
        .limit(BESIDE_CHANGES)
        .forEach(chosen::add);
    for (String id : chosen) {
      askedIn.putLast(id, round);
      closed.remove(id);
      Optional.ofNullable(reports.get(id)).filter(it -> !it.open()).ifPresent(_ -> closed.add(id));
    }
    return chosen;
  }

  private Set<String> besideChanges(Function<String, Reading> readings) {
    Set<String> outdated = new HashSet<>();
    askedIn.forEach(
        (id, askedAt) -> {
          int viewers = readings.apply(id).viewers();
          Integer before = counted.put(id, viewers);
          if (before != null && before != viewers) {
            nearby
                .apply(id)
                .filter(it -> askedIn.getOrDefault(it, askedAt) < askedAt)
                .forEach(outdated::add);
          }
        });
    return outdated;
  }

  private Stream<String> notAskedFor(int rounds) {
    return askedIn.entrySet().stream()
        .takeWhile(it -> it.getValue() <= round - rounds)
        .map(Map.Entry::getKey);
  }

  private boolean differs(@Nullable HeardSite report, Reading reading) {
    Figures known = reading.figures();
    if (report == null || known == null) {
      return report != null || known != null;
    }
    int viewers = known.viewers() + known.trying();
    return report.open() == closed.contains(report.id())
        || Math.abs(report.viewers() - viewers) > NOTABLE_VIEWERS + NOTABLE_SHARE * viewers;
  }
}
