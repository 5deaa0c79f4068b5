package com.lumendome.edge.server.tick;

import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.ShardRunner;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    List<FutureTask<Boolean>> tasks =
        IntStream.range(0, shards)
            .mapToObj(shard -> new FutureTask<>(() -> lanes.gather(shard, work), true))
            .toList();
    for (int shard = 1; shard < shards; shard++) {
      int own = shard;
      helpers.get(shard - 1).execute(() -> runFrom(own, tasks));
    }
    runFrom(0, tasks);
    tasks.forEach(ShardThreads::await);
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

  /** A task that another thread has begun does nothing. */
  private static void runFrom(int first, List<FutureTask<Boolean>> tasks) {
    for (int i = 0; i < tasks.size(); i++) {
      tasks.get((first + i) % tasks.size()).run();
    }
  }

  private static void await(FutureTask<Boolean> task) {
    try {
      task.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a shard failed", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the site was stopped within a tick", e);
    }
  }
}
