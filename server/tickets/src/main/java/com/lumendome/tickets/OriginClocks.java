package com.lumendome.tickets;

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
 * Other nodes' clocks, as last heard, carried forward on this node's monotonic clock. A ticket is
 * judged by the clock that dated it, so no two wall clocks need agree. Any thread may use it.
 */
final class OriginClocks {
  /**
   * What one node tells another.
   *
   * @param nowMs the origin's time as this is sent, since 1970, at the earliest
   * @param doubtMs how much later it may be
   * @param ageMs how long ago the origin itself was heard
   */
  record Reading(long nowMs, long ageMs, @Nullable Long doubtMs) {}

  /** The middle of so quick an exchange is off by half of a showing's 100 ms at most. */
  private static final int QUICK_MS = 100;

  /** Round trips that differ by no more are taken for the network's own. */
  private static final int ALIKE_MS = 20;

  /**
   * What is known of one clock.
   *
   * @param offsetMs its least lead over the monotonic clock
   * @param travelMs how much of the doubt is known to be travel, which takes as long each way. The
   *     rest may be a wait on one way only, for a core or a new connection
   * @param pathMs the last round trip that the next one confirmed
   */
  private record Heard(
      long offsetMs,
      long doubtMs,
      long travelMs,
      long atMs,
      long tripMs,
      long pathMs,
      ClockOffset bounds) {}

  private final Map<String, Heard> byOrigin = new ConcurrentHashMap<>();

  /**
   * Takes a reading if it is fresher. Its age is counted from when it was asked for, so that one
   * which goes round the sites never comes back looking new.
   */
  void hear(String origin, Reading reading, long askedMs, long nowMs) {
    long atMs = askedMs - reading.ageMs;
    long toldDoubtMs = Objects.requireNonNullElse(reading.doubtMs, 0L);
    long latestMs = reading.nowMs + toldDoubtMs;
    long tripMs = nowMs - askedMs;
    byOrigin.compute(
        origin,
        (_, old) -> {
          if (old != null && old.atMs > atMs) {
            return old;
          }
          ClockOffset bounds = old == null ? new ClockOffset() : old.bounds;
          bounds.liesBetween(
              (reading.nowMs - nowMs) * 1_000, (latestMs - askedMs) * 1_000, nowMs * 1_000);
          long doubtMs = (bounds.mostUs() - bounds.leastUs()) / 1_000;
          long pathMs =
              old == null ? 0 : Math.abs(tripMs - old.tripMs) <= ALIKE_MS ? tripMs : old.pathMs;
          long travelMs = Math.min(doubtMs, toldDoubtMs + Math.max(pathMs, QUICK_MS));
          return new Heard(
              bounds.leastUs() / 1_000, doubtMs, travelMs, atMs, tripMs, pathMs, bounds);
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
        .map(heard -> at(heard, nowMs + heard.travelMs / 2));
  }

  /** Whether one more exchange would tell nothing new about the time that a reading travels. */
  boolean areSettled() {
    return byOrigin.values().stream().allMatch(heard -> heard.travelMs == heard.doubtMs);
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
