package com.lumendome.origin;

import com.lumendome.node.http.HttpError;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs calls to the storage on threads that may hang. A request's own virtual thread would take one
 * of the few carriers with it. Each show has a share of them, so one that hangs stops no other.
 */
final class StorageThreads implements AutoCloseable {
  /** Keeps a disk's queue, or a path to a store, full. */
  private static final int FOR_ONE_SHOW = 64;

  private static final int IN_ALL = 4_096;

  /** A site has asked elsewhere by then. */
  private static final int WAIT_MS = 2_000;

  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();
  private final ExecutorService pool =
      new ThreadPoolExecutor(
          0,
          IN_ALL,
          30,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("storage-", 0).daemon().factory());
  private final Counter refused;

  StorageThreads(MeterRegistry metrics) {
    refused = metrics.counter("lumen.origin.storage.slow");
  }

  /** Throws status 503 if the work cannot begin, or does not end, in time. */
  <T> T call(String show, Callable<T> work) throws IOException {
    Semaphore turn = turns.computeIfAbsent(show, _ -> new Semaphore(FOR_ONE_SHOW));
    try {
      if (turn.tryAcquire(WAIT_MS, TimeUnit.MILLISECONDS)) {
        return start(turn, work).get(WAIT_MS, TimeUnit.MILLISECONDS);
      }
    } catch (TimeoutException | RejectedExecutionException e) {
      // Counted below.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IOException(e);
      }
    }
    refused.increment();
    throw new HttpError(503, "this origin's storage does not answer");
  }

  private <T> Future<T> start(Semaphore turn, Callable<T> work) {
    try {
      return pool.submit(
          () -> {
            try {
              return work.call();
            } finally {
              turn.release();
            }
          });
    } catch (RejectedExecutionException e) {
      turn.release();
      throw e;
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }
}
