package com.lumendome.edge.viewings;

import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.wire.ClockReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks the trace stores what time it is, for an {@link AgreedClock}.
 *
 * @param ask gets a store's {@link ClockReading}, as JSON
 */
record StoreClocks(
    Supplier<List<List<String>>> groups,
    Function<String, CompletableFuture<byte[]>> ask,
    AgreedClock clock) {
  /** With this machine's, they outvote one wrong clock. */
  private static final int ENOUGH = 2;

  /** Asks two stores of each group, and waits for them. */
  void refresh() {
    List<Long> offsetsMs = new ArrayList<>();
    Map<Long, Long> uptimesMs = new HashMap<>();
    for (List<String> group : groups.get()) {
      group.stream()
          .flatMap(store -> read(store).stream())
          .limit(ENOUGH)
          .forEach(
              reading -> {
                offsetsMs.add(clock.offsetOf(reading.wallMs()));
                uptimesMs.put(reading.boot(), clock.offsetOf(reading.uptimeMs()));
              });
    }
    if (offsetsMs.size() >= ENOUGH) {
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
