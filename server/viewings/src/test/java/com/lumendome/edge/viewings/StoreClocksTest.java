package com.lumendome.edge.viewings;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.host.Json;
import com.lumendome.traces.wire.ClockReading;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoreClocksTest {
  private static final Instant NOW = Instant.parse("2020-03-01T12:00:00Z");

  /** Of the stores that run. */
  private final Map<String, Instant> clocks = new HashMap<>(Map.of("a", NOW, "b", NOW, "c", NOW));

  private final Map<String, Duration> keeps = new HashMap<>();
  private Instant own = NOW;
  private final AgreedClock clock = new AgreedClock(() -> own, () -> 0);
  private final StoreClocks watch =
      new StoreClocks(() -> List.of(List.of("a", "b", "c")), this::get, clock);

  @Test
  void itTakesTwoStoresToAgreeOnTheTime() {
    clocks.keySet().retainAll(Set.of("c"));
    watch.refresh();
    assertThat(clock.isAgreed()).isFalse();
    clocks.put("b", NOW);
    watch.refresh();
    assertThat(clock.isAgreed()).isTrue();
  }

  @Test
  void oneWrongClockDoesNotMoveTheTime() {
    own = NOW.minus(Duration.ofHours(2));
    watch.refresh();
    assertThat(clock.instant()).isEqualTo(NOW);

    own = NOW.plus(Duration.ofDays(40));
    assertThat(clock.instant()).as("before the stores are asked again").isEqualTo(NOW);

    own = NOW;
    clocks.put("a", NOW.plus(Duration.ofDays(40)));
    watch.refresh();
    assertThat(clock.instant()).isEqualTo(NOW);
  }

  @Test
  void recordsAreKeptForLessOnlyOnceTwoStoresSaySoToo() {
    Duration slip = Duration.ofDays(9);
    keeps.putAll(Map.of("a", slip, "b", Duration.ofDays(20)));
    watch.refresh();
    assertThat(watch.keep(Optional.of(slip))).hasDays(20);

    keeps.put("b", slip);
    watch.refresh();
    assertThat(watch.keep(Optional.of(slip))).hasDays(9);
    assertThat(watch.keep(Optional.empty())).hasDays(30);
  }

  private CompletableFuture<byte[]> get(String store) {
    Instant now = clocks.get(store);
    if (now == null) {
      return CompletableFuture.failedFuture(new IOException("it is down"));
    }
    return CompletableFuture.completedFuture(
        Json.write(ClockReading.of(now, 0, 0, Optional.ofNullable(keeps.get(store)))));
  }
}
