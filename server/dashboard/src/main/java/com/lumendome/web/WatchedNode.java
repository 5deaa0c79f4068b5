package com.lumendome.web;

import com.lumendome.web.FleetView.Event;
import com.lumendome.web.FleetView.Event.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the dashboard remembers of one node, over that node's restarts. */
final class WatchedNode {
  /** A crowd turns to a firework, and back some seconds later. That is one event. */
  private static final long FIREWORK_MS = 8_000;

  /** As in the alert LumenViewersStall. */
  private static final double STALLING_SHARE = 0.01;

  final SiteHistory history = new SiteHistory();
  final LastMinute lastMinute = new LastMinute();
  final FillWatch fill = new FillWatch();
  private final String id;
  private Reading reading = Reading.PENDING;
  private Reading.@Nullable Life life;
  private long earlierMisses;
  private long presentMisses;
  private long nextFireworkMs;
  private Set<String> troubles = Set.of();
  private long troubleAtMs;

  WatchedNode(String id) {
    this.id = id;
  }

  /** Returns whether the node has just lost viewers that it had, by a silence or a restart. */
  boolean update(Reading next, List<Figures> site, long nowMs, EventLog log) {
    if (next.equals(Reading.PENDING)) {
      return false;
    }
    Reading before = reading;
    boolean restarted = life != null && next.life() != null && next.life().isAfterRestartOf(life);
    boolean changed = next.health() != before.health();
    if (before.equals(Reading.PENDING)) {
      if (next.health() != Health.UP) {
        log.add(new Event(nowMs, id, Kind.FOUND, next.health(), next.viewers()));
      }
    } else if (restarted || changed) {
      boolean stopped = before.health() == Health.DRAINING && before.viewers() == 0 && next.gone();
      Kind kind = restarted ? Kind.RESTARTED : stopped ? Kind.STOPPED : Kind.CHANGED;
      log.add(new Event(nowMs, id, kind, next.health(), before.viewers()));
    }

    if (restarted) {
      earlierMisses += presentMisses;
      presentMisses = 0;
    }
    if (next.figures() != null) {
      presentMisses = next.figures().baseMisses();
    }
    lastMinute.update(
        next.figures() == null ? null : next.figures().experience(), restarted, nowMs);
    life = next.life() == null ? life : next.life();
    reading = next;

    history.add(nowMs, next, site, baseMisses());
    if (next.ageMs() == 0) {
      fill.update(next.figures() == null ? null : next.figures().bytes(), restarted, nowMs);
    }
    noteTroubles(restarted, nowMs);
    if (history.turn().isAny() && nowMs >= nextFireworkMs) {
      nextFireworkMs = nowMs + FIREWORK_MS;
      log.add(new Event(nowMs, id, Kind.FIREWORK, next.health(), next.viewers()));
    }
    return before.viewers() > 0 && (restarted || next.health() == Health.SILENT);
  }

  /** Whether an update with a reading for which it was not asked would change nothing. */
  boolean knows(Reading standing) {
    return standing.equals(reading) && !history.turn().isAny();
  }

  /** When the latest of its present troubles began; null if it has none. */
  @Nullable Long troubleAtMs() {
    return troubles.isEmpty() ? null : troubleAtMs;
  }

  boolean stalls() {
    return troubles.contains("stalls");
  }

  /** Warnings are counted and not compared, since their texts hold figures that change. */
  private void noteTroubles(boolean restarted, long nowMs) {
    Set<String> now = new HashSet<>();
    if (reading.health() != Health.UP) {
      now.add(reading.health().name());
    }
    IntStream.range(0, reading.warnings().size()).forEach(nth -> now.add("warning " + nth));
    Figures figures = reading.figures();
    if (figures != null) {
      figures.steering().failures().forEach(failure -> now.add("moves to " + failure.site()));
    }
    ExperienceSums minute = lastMinute.total();
    if (minute.stalledSeconds() + minute.uncertainStalledSeconds()
        > STALLING_SHARE * minute.playedSeconds()) {
      now.add("stalls");
    }
    troubleAtMs = restarted || !troubles.containsAll(now) ? nowMs : troubleAtMs;
    troubles = now;
  }

  Reading reading() {
    return reading;
  }

  /** Those of every process that has been seen to answer for the site. */
  long baseMisses() {
    return earlierMisses + presentMisses;
  }
}
