package com.lumendome.edge.server.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WarmJobTest {
  private static final int SEGMENTS = 20;

  private final AtomicLong nowUs = new AtomicLong();
  private final AtomicInteger begun = new AtomicInteger();
  private final CompletableFuture<Void> origin = new CompletableFuture<>();
  private final AtomicBoolean whole = new AtomicBoolean();
  private WarmJob job;

  @BeforeEach
  void lastAskedAfterWithItsFirstSegmentsUnderWay() {
    job =
        new WarmJob(
            SEGMENTS,
            _ -> {
              begun.incrementAndGet();
              origin.join();
            },
            () -> whole.set(true),
            nowUs::get);
    await().atMost(Duration.ofSeconds(50)).until(() -> begun.get() == WarmJob.SEGMENTS_AT_ONCE);
    nowUs.set(WarmJob.UNWATCHED_US + 1);
    origin.complete(null);
  }

  @Test
  void itFetchesNoMoreOnceNobodyAsks() {
    nowUs.set(WarmJob.ABANDONED_US + 1);

    assertThatThrownBy(job.ended()::join).hasMessageContaining("abandoned");
    assertThat(begun).hasValue(WarmJob.SEGMENTS_AT_ONCE);
    assertThat(whole).isFalse();
  }

  @Test
  void itGoesOnWhenSomebodyAsksInTime() {
    job.ask();
    job.ended().join();

    assertThat(begun).hasValue(SEGMENTS);
    assertThat(whole).isTrue();
  }
}
