package com.lumendome.origin.sales;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final List<CompletableFuture<Long>> begun = new ArrayList<>();
  private final Queue<Runnable> pauses = new ArrayDeque<>();
  private final SharedReads reads =
      new SharedReads(
          () -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
          },
          pauses::add);

  @Test
  void aSaleNeverTakesAReadThatBeganBeforeIt() {
    CompletableFuture<Long> first = reads.read();
    List<CompletableFuture<Long>> later = List.of(reads.read(), reads.read());
    assertThat(begun).hasSize(1);

    begun.getFirst().complete(7L);
    assertThat(first).isCompletedWithValue(7L);
    assertThat(later).noneMatch(CompletableFuture::isDone);

    pauses.remove().run();
    assertThat(begun).hasSize(2);
    begun.getLast().complete(8L);
    assertThat(later).map(it -> it.getNow(0L)).containsExactly(8L, 8L);
  }

  @Test
  void aReadThatHangsOrFailsHoldsUpNoLaterOne() {
    CompletableFuture<Long> first = reads.read();
    pauses.remove().run();
    assertThat(pauses).isEmpty();

    CompletableFuture<Long> second = reads.read();
    begun.getLast().completeExceptionally(new IllegalStateException("no leader"));

    assertThat(first).isNotDone();
    assertThat(second).isCompletedExceptionally();
  }
}
