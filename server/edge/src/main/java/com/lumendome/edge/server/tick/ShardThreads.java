package com.lumendome.edge.server.tick;

import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.ShardRunner;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a site's shards on its own thread and on one helper for each further shard. A thread begins
 * with its own shard, and then takes any that has not been begun, so a step never waits for a
 * thread that has no core.
 */
public final class ShardThreads implements ShardRunner, AutoCloseable {
  private final List<ExecutorService> helpers;
  private final WriteDispatcher outbox;

  public ShardThreads(int width, WriteDispatcher outbox) {
    this.outbox = outbox;
    ThreadFactory threads = Thread.ofPlatform().name("shard-", 1).daemon().factory();
    helpers =
        Stream.generate(() -> Executors.newSingleThreadExecutor(threads))
            .limit(width - 1L)
            .toList();
  }

  @Override
  public int width() {
    return helpers.size() + 1;
  }

  @Override
  public void run(int shards, IntConsumer work) {
    if (shards == 1) {
      work.accept(0);
      return;
    }
    WriteDispatcher.Lanes lanes = outbox.new Lanes(shards);
    Step step = new Step(shards, shard -> lanes.gather(shard, work));
    for (int shard = 1; shard < shards; shard++) {
      int own = shard;
      helpers.get(shard - 1).execute(() -> step.runFrom(own));
    }
    step.runFrom(0);
    step.await();
    lanes.merge();
  }

  /** Runs a task once on each helper. */
  public void onHelpers(Runnable task) {
    helpers.forEach(helper -> helper.execute(task));
  }

  @Override
  public void close() {
    helpers.forEach(ExecutorService::close);
  }

  private static final class Step {
    private final IntConsumer work;
    private final AtomicIntegerArray begun;
    private final CountDownLatch unfinished;
    private volatile @Nullable Throwable failure;

    Step(int shards, IntConsumer work) {
      this.work = work;
      begun = new AtomicIntegerArray(shards);
      unfinished = new CountDownLatch(shards);
    }

    void runFrom(int first) {
      for (int i = 0; i < begun.length(); i++) {
        int shard = (first + i) % begun.length();
        if (begun.get(shard) == 0 && begun.compareAndSet(shard, 0, 1)) {
          try {
            work.accept(shard);
          } catch (RuntimeException | Error e) {
            failure = e;
          }
          unfinished.countDown();
        }
      }
    }

    void await() {
      try {
        unfinished.await();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("the site was stopped within a tick", e);
      }
      if (failure != null) {
        throw new IllegalStateException("a shard failed", failure);
      }
    }
  }
}
