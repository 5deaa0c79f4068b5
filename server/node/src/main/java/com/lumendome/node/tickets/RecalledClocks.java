package com.lumendome.node.tickets;

import com.lumendome.node.http.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Stands in for the clock of an origin that nobody has heard since the whole cluster stopped. Each
 * node keeps on disk how far that clock was from its own. Its own may have jumped meanwhile, so a
 * site goes only by what it and most registrars of the first group all say. Each also keeps a time
 * that the origin's clock has passed, and says nothing while its own puts that clock earlier. Any
 * thread may use it.
 */
final class RecalledClocks {
  /** An offset is saved anew only once it is this far off, so that the file is seldom written. */
  private static final Duration ERROR = Duration.ofSeconds(1);

  /** A passed time is saved in whole steps, since each rewrites the file. */
  private static final long PASSED_STEP_MS = 60_000;

  /** The {@link #floorOffsetsMs}, and the boot of the machine for which they hold. */
  record Floors(String boot, Map<String, Long> offsetsMs) {
    Floors {
      Json.requirePresent(boot, offsetsMs);
      offsetsMs.values().forEach(Json::requirePresent);
    }
  }

  private final String boot;
  private final Map<String, Long> offsetsMs = new ConcurrentHashMap<>();

  /**
   * By origin, what to add to this node's monotonic clock for the earliest that its time may be.
   */
  private final Map<String, Long> floorOffsetsMs = new ConcurrentHashMap<>();

  /** By registrar and origin, what to add to this node's monotonic clock. */
  private final Map<String, Map<String, Long>> witnesses = new ConcurrentHashMap<>();

  RecalledClocks(String boot) {
    this.boot = boot;
  }

  void restore(Map<String, Long> savedOffsetsMs, Map<String, Long> passedMs, long nowMs) {
    passedMs.forEach(
        (origin, timeMs) ->
            floorOffsetsMs.put(origin, Objects.requireNonNullElse(timeMs, 0L) - nowMs));
    savedOffsetsMs.forEach(
        (origin, offsetMs) -> offsetsMs.put(origin, Objects.requireNonNullElse(offsetMs, 0L)));
  }

  /** After {@link #restore}. Unless the machine has rebooted, the stop itself counts as passed. */
  void carryOver(Floors saved) {
    if (saved.boot.equals(boot)) {
      saved.offsetsMs.forEach(
          (origin, offsetMs) -> floorOffsetsMs.merge(origin, offsetMs, Math::max));
    }
  }

  Floors floors() {
    return new Floors(boot, Map.copyOf(floorOffsetsMs));
  }

  Map<String, Long> offsetsMs() {
    return Map.copyOf(offsetsMs);
  }

  /** A time that each origin's clock has passed. */
  Map<String, Long> passedMs(long nowMs) {
    Map<String, Long> times = new HashMap<>(floorOffsetsMs);
    times.replaceAll(
        (_, offsetMs) -> Math.floorDiv(nowMs + offsetMs, PASSED_STEP_MS) * PASSED_STEP_MS);
    return times;
  }

  void note(String origin, long timeMs, Instant wallClock, long nowMs) {
    floorOffsetsMs.put(origin, timeMs - nowMs);
    offsetsMs.merge(
        origin,
        timeMs - wallClock.toEpochMilli(),
        (old, now) -> Math.abs(now - old) < ERROR.toMillis() ? old : now);
  }

  /** Each origin's time by this machine's wall clock, unless that has plainly lost time. */
  Map<String, Long> timesMs(Instant wallClock, long nowMs) {
    Map<String, Long> times = new HashMap<>(offsetsMs);
    times.replaceAll((_, offsetMs) -> wallClock.toEpochMilli() + offsetMs);
    floorOffsetsMs.forEach(
        (origin, floorOffsetMs) -> {
          // The offset and the floor may each be off.
          long earliestMs = nowMs + floorOffsetMs - 2 * ERROR.toMillis();
          times.computeIfPresent(origin, (_, timeMs) -> timeMs < earliestMs ? null : timeMs);
        });
    return times;
  }

  void hear(String registrar, Map<String, Long> timesMs, long nowMs) {
    Map<String, Long> offsets = new HashMap<>(timesMs);
    offsets.replaceAll((_, timeMs) -> timeMs - nowMs);
    witnesses.put(registrar, offsets);
  }

  /**
   * The earliest and the latest that the origin's time may be. Empty unless two machines recall it,
   * among them most of the {@code registrars}.
   */
  List<Instant> bounds(String origin, int registrars, Instant wallClock, long nowMs) {
    List<Long> timesMs = new ArrayList<>();
    witnesses.values().stream()
        .flatMap(offsets -> Stream.ofNullable(offsets.get(origin)))
        .forEach(offsetMs -> timesMs.add(nowMs + offsetMs));
    boolean most = 2 * timesMs.size() > registrars;
    Stream.ofNullable(timesMs(wallClock, nowMs).get(origin)).forEach(timesMs::add);
    if (!most || timesMs.size() < 2) {
      return List.of();
    }
    timesMs.sort(null);
    return List.of(
        Instant.ofEpochMilli(timesMs.getFirst()).minus(ERROR),
        Instant.ofEpochMilli(timesMs.getLast()).plus(ERROR));
  }
}
