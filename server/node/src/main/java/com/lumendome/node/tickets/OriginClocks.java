package com.lumendome.node.tickets;

import com.lumendome.media.ClockOffset;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each origin's wall clock, as last heard, carried forward on this node's monotonic clock. A ticket
 * is judged by the clock that dated it, so no two wall clocks need agree. Any thread may use it.
 */
final class OriginClocks {
  /**
   * What one node tells another.
   *
   * @param nowMs the origin's time as this is sent, since 1970, at the earliest
   * @param doubtMs how much later it may be; a node of 0.5.0 does not say
   * @param ageMs how long ago the origin itself was heard
   */
  record Reading(long nowMs, long ageMs, @Nullable Long doubtMs) {}

  private record Heard(long offsetMs, long doubtMs, long atMs, ClockOffset bounds) {}

  private final Map<String, Heard> byOrigin = new ConcurrentHashMap<>();

  /**
   * Takes a reading if it is fresher. Its age is counted from when it was asked for, so that one
   * which goes round the sites never comes back looking new.
   */
  void hear(String origin, Reading reading, long askedMs, long nowMs) {
    long atMs = askedMs - reading.ageMs;
    long latestMs = reading.nowMs + Objects.requireNonNullElse(reading.doubtMs, 0L);
    byOrigin.compute(
        origin,
        (_, old) -> {
          if (old != null && old.atMs > atMs) {
            return old;
          }
          ClockOffset bounds = old == null ? new ClockOffset() : old.bounds;
          bounds.liesBetween(
              (reading.nowMs - nowMs) * 1_000, (latestMs - askedMs) * 1_000, nowMs * 1_000);
          return new Heard(
              bounds.leastUs() / 1_000, (bounds.mostUs() - bounds.leastUs()) / 1_000, atMs, bounds);
        });
  }

  void keepOnly(Predicate<String> isOrigin) {
    byOrigin.keySet().removeIf(isOrigin.negate());
  }

  Map<String, Reading> readings(long nowMs) {
    Map<String, Reading> readings = new HashMap<>();
    byOrigin.forEach(
        (origin, heard) ->
            readings.put(
                origin, new Reading(nowMs + heard.offsetMs, nowMs - heard.atMs, heard.doubtMs)));
    return readings;
  }

  /** As near as can be told, which takes the time that a reading travels into account. */
  Optional<Instant> likeliest(String origin, long nowMs) {
    return Optional.ofNullable(byOrigin.get(origin))
        .map(heard -> at(heard, nowMs + heard.doubtMs / 2));
  }

  /** At the earliest, so that no ticket expires too soon. */
  Optional<Instant> of(String origin, long nowMs) {
    return Optional.ofNullable(byOrigin.get(origin)).map(heard -> at(heard, nowMs));
  }

  /** The one by which the fewest tickets have expired. */
  Optional<Instant> slowest(long nowMs) {
    return byOrigin.values().stream().map(heard -> at(heard, nowMs)).min(Comparator.naturalOrder());
  }

  private static Instant at(Heard heard, long nowMs) {
    return Instant.ofEpochMilli(nowMs + heard.offsetMs);
  }
}
