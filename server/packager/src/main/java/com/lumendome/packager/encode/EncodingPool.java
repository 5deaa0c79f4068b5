package com.lumendome.packager.encode;

import com.lumendome.media.Grid;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Keeps one ffmpeg on each core, with as few decoded seconds on disk as that takes. One thread adds
 * seconds, and the work on each adds its jobs.
 */
public final class EncodingPool implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** A second has a job for each row, and the spare ones cover for jobs of unequal length. */
  static final int SECONDS_AT_ONCE = Math.ceilDiv(CORES, Grid.ROWS) + Math.ceilDiv(CORES, 12);

  private final ExecutorService cores = Executors.newFixedThreadPool(CORES);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CompletionService<Integer> seconds = new ExecutorCompletionService<>(threads);
  private int underWay;

  /** Work that waits for jobs of its own. */
  interface Second {
    void run() throws IOException;
  }

  /** Starts the work on so many seconds, after waiting for room. */
  void add(int count, Second work) throws IOException {
    awaitAtMost(SECONDS_AT_ONCE - 1);
    underWay += count;
    var _ =
        seconds.submit(
            () -> {
              work.run();
              return count;
            });
  }

  /** Waits until so few seconds are under way, and throws what any of the others threw. */
  void awaitAtMost(int count) throws IOException {
    try {
      while (underWay > count) {
        underWay -= result(seconds.take());
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  int underWay() {
    return underWay;
  }

  /** Queues a job for a core. */
  <T> Future<T> job(Callable<T> job) {
    return cores.submit(job);
  }

  static <T> List<T> results(List<Future<T>> jobs) throws IOException {
    List<T> all = new ArrayList<>();
    for (Future<T> job : jobs) {
      all.add(result(job));
    }
    return all;
  }

  static <T> T result(Future<T> job) throws IOException {
    try {
      return job.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("publishing was interrupted");
  }

  @Override
  public void close() {
    threads.shutdownNow();
    cores.shutdownNow();
    threads.close();
    cores.close();
  }
}
