package com.lumendome.node.tickets;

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
 * site goes only by what it and most registrars of the first group all say. Any thread may use it.
 */
final class RecalledClocks {
  /** An offset is saved anew only once it is this far off, so that the file is seldom written. */
  private static final Duration ERROR = Duration.ofSeconds(1);

  private final Map<String, Long> offsetsMs = new ConcurrentHashMap<>();

  /** By registrar and origin, what to add to this node's monotonic clock. */
  private final Map<String, Map<String, Long>> witnesses = new ConcurrentHashMap<>();

  void restore(Map<String, Long> savedOffsetsMs) {
    savedOffsetsMs.forEach(
        (origin, offsetMs) -> offsetsMs.put(origin, Objects.requireNonNullElse(offsetMs, 0L)));
  }

  Map<String, Long> offsetsMs() {
    return Map.copyOf(offsetsMs);
  }

  void note(String origin, long offsetMs) {
    offsetsMs.merge(
        origin, offsetMs, (old, now) -> Math.abs(now - old) < ERROR.toMillis() ? old : now);
  }

  /** Each origin's time by this machine's wall clock. */
  Map<String, Long> timesMs(Instant wallClock) {
    Map<String, Long> times = new HashMap<>(offsetsMs);
    times.replaceAll((_, offsetMs) -> wallClock.toEpochMilli() + offsetMs);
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
    Stream.ofNullable(timesMs(wallClock).get(origin)).forEach(timesMs::add);
    if (!most || timesMs.size() < 2) {
      return List.of();
    }
    timesMs.sort(null);
    return List.of(
        Instant.ofEpochMilli(timesMs.getFirst()).minus(ERROR),
        Instant.ofEpochMilli(timesMs.getLast()).plus(ERROR));
  }
}
