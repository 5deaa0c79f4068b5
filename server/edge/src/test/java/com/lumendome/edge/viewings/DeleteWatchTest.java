package com.lumendome.edge.viewings;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.http.Json;
import com.lumendome.traces.server.DeletesFeed;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeleteWatchTest {
  private static final Instant NOW = Instant.parse("2020-03-01T12:00:00Z");

  /** What a node takes in one answer. */
  private static final int MAX_ANSWER_BYTES = 32 << 20;

  private final NavigableSet<String> deletes = new TreeSet<>();

  /** Of the stores that run. */
  private final Map<String, Instant> clocks = new HashMap<>(Map.of("a", NOW, "b", NOW, "c", NOW));

  private Instant own = NOW;
  private final AgreedClock clock = new AgreedClock(() -> own, () -> 0);
  private final DeleteWatch watch =
      new DeleteWatch(() -> List.of(List.of("a", "b", "c")), this::get, (_, _, _) -> true, clock);

  @Test
  void havingHeardTheStoresOnceIsNotEnoughForALaterQuery() {
    clocks.remove("a");
    assertThat(watch.refresh()).isEmpty();

    clocks.remove("b");
    assertThat(watch.refresh().orElse("")).contains("a: ", "b: ", "it is down");
  }

  @Test
  void aListOfDeletesThatFitsNoAnswerArrivesWhole() {
    for (int i = 0; i < 260_000; i++) {
      deletes.add(Integer.toHexString(i + (1 << 28)).repeat(8) + "/" + "0".repeat(64));
    }
    assertThat(watch.refresh()).isEmpty();
    assertThat(watch.known().keys().equals(deletes)).isTrue();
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

  private CompletableFuture<byte[]> get(String store, String target) {
    Instant now = clocks.get(store);
    if (now == null) {
      return CompletableFuture.failedFuture(new IOException("it is down"));
    }
    List<String> after = new QueryStringDecoder(target).parameters().get("after");
    byte[] answer =
        Json.write(
            DeletesFeed.News.page(
                "tag", deletes, after == null ? "" : after.getFirst(), now.toEpochMilli()));
    return answer.length > MAX_ANSWER_BYTES
        ? CompletableFuture.failedFuture(new IOException("too long"))
        : CompletableFuture.completedFuture(answer);
  }
}
