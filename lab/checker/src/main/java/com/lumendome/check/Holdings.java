package com.lumendome.check;

import static com.lumendome.check.Promise.ONE_SITE;

import com.lumendome.check.record.ClockTie;
import com.lumendome.check.record.Grant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every grant that one viewer held, through any of its players, and when. */
final class Holdings {
  private final String viewer;
  private final List<Holding> holdings = new ArrayList<>();
  private final Map<RecordedGrants, Set<Long>> numbers = new HashMap<>();
  private long grants;

  /** A run of grants with no gap, placed on a player's clock. */
  private record Holding(
      RecordedGrants site,
      String clock,
      long siteUntilUs,
      long earliestFromUs,
      long latestFromUs,
      long earliestUntilUs,
      long latestUntilUs) {

    boolean surelyOverlaps(Holding other) {
      return clock.equals(other.clock)
          && latestFromUs < other.earliestUntilUs
          && other.latestFromUs < earliestUntilUs;
    }
  }

  Holdings(String viewer) {
    this.viewer = viewer;
  }

  /** Returns false if the viewer has been given this grant before. */
  boolean add(RecordedGrants site, Grant grant, String clock, ClockTie tie) {
    long earliestFromUs = tie.earliestUs(grant.fromUs());
    long latestFromUs = tie.latestUs(grant.fromUs());
    Holding last = holdings.isEmpty() ? null : holdings.getLast();
    if (last != null
        && last.site.equals(site)
        && last.clock.equals(clock)
        && last.siteUntilUs == grant.fromUs()) {
      holdings.removeLast();
      earliestFromUs = last.earliestFromUs;
      latestFromUs = last.latestFromUs;
    }
    long untilUs = grant.untilUs();
    holdings.add(
        new Holding(
            site,
            clock,
            untilUs,
            earliestFromUs,
            latestFromUs,
            tie.earliestUs(untilUs),
            tie.latestUs(untilUs)));
    grants++;
    return numbers.computeIfAbsent(site, _ -> new HashSet<>()).add(grant.number());
  }

  /** Each holding is compared with those of other sites that may have begun before it. */
  void judge(Findings findings) {
    long failed = 0;
    if (numbers.size() > 1) {
      holdings.sort(Comparator.comparingLong(Holding::earliestFromUs));
      boolean oneClock = holdings.stream().map(Holding::clock).distinct().count() == 1;
      List<Holding> earlier = new ArrayList<>();
      for (Holding next : holdings) {
        if (oneClock) {
          earlier.removeIf(holding -> holding.latestUntilUs <= next.earliestFromUs);
        }
        failed += judge(next, earlier, findings) ? 0 : 1;
        earlier.add(next);
      }
    }
    findings.kept(ONE_SITE, grants - failed);
  }

  private boolean judge(Holding next, List<Holding> earlier, Findings findings) {
    @Nullable Holding doubtful = null;
    for (Holding other : earlier) {
      if (other.site.equals(next.site)) {
        continue;
      }
      if (other.surelyOverlaps(next)) {
        findings.broken(ONE_SITE, describe("held", other, next));
        return false;
      }
      if (!other.clock.equals(next.clock) || other.latestUntilUs > next.earliestFromUs) {
        doubtful = other;
      }
    }
    if (doubtful != null) {
      findings.undecided(ONE_SITE, describe("may have held", doubtful, next));
    }
    return doubtful == null;
  }

  private String describe(String verb, Holding first, Holding second) {
    return "%s %s grants from %s and %s at once, near %d"
        .formatted(
            viewer, verb, first.site.incarnation(), second.site.incarnation(), second.latestFromUs);
  }
}
