package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.edge.server.write.WriteDispatcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardThreadsTest {
  private final ShardThreads threads = new ShardThreads(3, new WriteDispatcher(1e9));
  private final Queue<Integer> done = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void start() {
    threads.runOn(Collections.<Executor>nCopies(3, Thread.ofPlatform().daemon()::start));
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
  void aStepDoesNotWaitForThreadsThatArePaused() {
    List<Runnable> unbegun = new ArrayList<>();
    threads.runOn(Collections.<Executor>nCopies(3, unbegun::add));

    threads.run(3, done::add);
    unbegun.forEach(Runnable::run);

    assertThat(done).containsExactly(0, 1, 2);
  }

  @Test
  void aShardWorksByItselfOnlyBetweenTheSitesCycles() {
    threads.runUnlessHeld(0, done::add);
    threads.hold();
    threads.runUnlessHeld(1, done::add);
    threads.release();
    threads.runUnlessHeld(2, done::add);

    assertThat(done).containsExactly(0, 2);
  }

  @Test
  void aCycleWaitsForAShardThatIsAtWork() throws InterruptedException {
    Thread site =
        Thread.ofPlatform()
            .daemon()
            .unstarted(
                () -> {
                  threads.hold();
                  done.add(-1);
                });

    threads.runUnlessHeld(
        1,
        shard -> {
          site.start();
          await().until(() -> site.getState() == Thread.State.WAITING || !site.isAlive());
          done.add(shard);
        });
    site.join();

    assertThat(done).containsExactly(1, -1);
  }

  @Test
  void aFailureBetweenCyclesStopsTheSite() {
    threads.runUnlessHeld(2, shard -> Objects.checkIndex(shard, 2));

    assertThatThrownBy(threads::hold).hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aShardsFailureStopsTheSite() {
    assertThatThrownBy(() -> threads.run(3, shard -> Objects.checkIndex(shard, 2)))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }
}
