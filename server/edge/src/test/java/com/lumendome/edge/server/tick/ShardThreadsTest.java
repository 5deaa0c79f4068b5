package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.edge.server.write.WriteDispatcher;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardThreadsTest {
  private final ShardThreads threads = new ShardThreads(3, new WriteDispatcher(1e9));
  private final Queue<Integer> done = new ConcurrentLinkedQueue<>();

  @AfterEach
  void stop() {
    threads.close();
  }

  @Test
  void shardsRunAtOnceAndAStepEndsWithTheLast() {
    Phaser together = new Phaser(3);

    threads.run(
        3,
        shard -> {
          together.arriveAndAwaitAdvance();
          done.add(shard);
        });

    assertThat(done).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aStepDoesNotWaitForHelpersThatArePaused() {
    Semaphore pause = new Semaphore(0);
    threads.onHelpers(pause::acquireUninterruptibly);

    threads.run(3, done::add);
    pause.release(2);
    threads.close();

    assertThat(done).containsExactly(0, 1, 2);
  }

  @Test
  void aShardsFailureStopsTheSite() {
    assertThatThrownBy(() -> threads.run(3, shard -> Objects.checkIndex(shard, 2)))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }
}
