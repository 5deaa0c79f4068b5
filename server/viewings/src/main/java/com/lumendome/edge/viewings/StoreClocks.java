package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.edge.viewings.archive.Retention;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.wire.ClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Asks the trace stores what time it is, for an {@link AgreedClock}, and how long they keep. */
final class StoreClocks {
  /** With this machine's, they outvote one wrong clock. */
  private static final int ENOUGH = 2;

  private final Supplier<List<List<String>>> groups;
  private final Function<String, CompletableFuture<byte[]>> ask;
  private final AgreedClock clock;

  /** The shortest time that two stores agree on. Nothing expires until they have been heard. */
  private volatile Duration storesKeep = Duration.ZERO;

  /** {@code ask} gets a store's {@link ClockReading}, as JSON. */
  StoreClocks(
      Supplier<List<List<String>>> groups,
      Function<String, CompletableFuture<byte[]>> ask,
      AgreedClock clock) {
    this.groups = groups;
    this.ask = ask;
    this.clock = clock;
  }

  /** How long records are kept: no longer than head traces, but not by one file's word alone. */
  Duration keep(Optional<Duration> ownSetting) {
    Duration agreed = Collections.max(List.of(ownSetting.orElse(Retention.MAX_AGE), storesKeep));
    return Collections.min(List.of(agreed, Retention.MAX_AGE));
  }

  /** Asks two stores of each group, and waits for them. */
  void refresh() {
    List<Long> offsetsMs = new ArrayList<>();
    List<Duration> keeps = new ArrayList<>();
    Map<Long, Long> uptimesMs = new HashMap<>();
    for (List<String> group : groups.get()) {
      group.stream()
          .flatMap(store -> read(store).stream())
          .limit(ENOUGH)
          .forEach(
              reading -> {
                offsetsMs.add(clock.offsetOf(reading.wallMs()));
                keeps.add(reading.keep().orElse(Retention.MAX_AGE));
                uptimesMs.put(reading.boot(), clock.offsetOf(reading.uptimeMs()));
              });
    }
    if (offsetsMs.size() >= ENOUGH) {
      storesKeep = keeps.stream().sorted().toList().get(ENOUGH - 1);
      clock.agreeWith(offsetsMs, uptimesMs);
    }
  }

  private Optional<ClockReading> read(String store) {
    try {
      return Optional.of(Json.read(ask.apply(store).join(), ClockReading.class));
    } catch (CompletionException | CancellationException | BadInputException silent) {
      return Optional.empty();
    }
  }
}
