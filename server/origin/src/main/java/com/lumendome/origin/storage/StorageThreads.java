package com.lumendome.origin.storage;

import com.lumendome.transport.http.HttpError;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs calls to the storage on threads that may hang. A virtual thread would take one of the few
 * carriers with it. Each show has a share of them, so one that hangs stops no other.
 */
public final class StorageThreads implements Executor, AutoCloseable {
  private static final int IN_ALL = 4_096;

  /** A site has asked elsewhere by then. */
  private static final int WAIT_MS = 2_000;

  public interface Work<T> {
    T call() throws IOException;
  }

  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();
  private final ExecutorService pool =
      new ThreadPoolExecutor(
          0,
          IN_ALL,
          30,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("storage-", 0).daemon().factory());
  private final int forOneShow;
  private final Counter refused;

  public StorageThreads(int forOneShow, MeterRegistry metrics) {
    this.forOneShow = forOneShow;
    refused = metrics.counter("lumen.origin.storage.slow");
  }

  /** For a whole request, which then reads with {@link #callHere} and so wakes no second thread. */
  @Override
  public void execute(Runnable request) {
    try {
      pool.execute(request);
    } catch (RejectedExecutionException full) {
      Thread.startVirtualThread(request);
    }
  }

  /** For a request that was given to {@link #execute}. Throws status 503 if it cannot begin. */
  public <T> T callHere(String show, Work<T> work) throws IOException {
    Semaphore turn = turnsOf(show);
    if (Thread.currentThread().isVirtual() || !take(turn)) {
      throw refusal();
    }
    try {
      return work.call();
    } finally {
      turn.release();
    }
  }

  /** Throws status 503 if the work cannot begin, or does not end, in time. */
  <T> T call(String show, Work<T> work) throws IOException {
    return call(show, WAIT_MS, work);
  }

  public <T> T call(String show, int waitMs, Work<T> work) throws IOException {
    Semaphore turn = turnsOf(show);
    try {
      if (take(turn)) {
        return result(start(turn, work), waitMs);
      }
    } catch (TimeoutException | RejectedExecutionException e) {
      // Counted below.
    }
    throw refusal();
  }

  /** Throws what the work threw. */
  static <T> T result(Future<T> work, long waitMs) throws IOException, TimeoutException {
    try {
      return work.get(waitMs, TimeUnit.MILLISECONDS);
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
  }

  private Semaphore turnsOf(String show) {
    return turns.computeIfAbsent(show, _ -> new Semaphore(forOneShow));
  }

  private static boolean take(Semaphore turn) throws InterruptedIOException {
    try {
      return turn.tryAcquire(WAIT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private HttpError refusal() {
    refused.increment();
    return new HttpError(503, "this origin's storage does not answer");
  }

  private <T> Future<T> start(Semaphore turn, Work<T> work) {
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
