package com.lumendome.origin.storage;

import com.lumendome.host.Causes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works on the files of all of a show's segments side by side. */
public final class EachSegment {
  /** Threads that wait for the disk cost little, and their syncs share journal commits. */
  private static final int MIN_THREADS = 16;

  /** The work for one segment. */
  public interface Work<T> {
    T on(int segment) throws Exception;
  }

  private EachSegment() {}

  /** {@code progress} is told how many segments are done, on the calling thread. */
  public static <T> List<T> map(int segments, IntConsumer progress, Work<T> work)
      throws IOException {
    int threads = Math.max(MIN_THREADS, Runtime.getRuntime().availableProcessors());
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<Future<T>> futures = new ArrayList<>();
      for (int segment = 0; segment < segments; segment++) {
        int own = segment;
        futures.add(pool.submit(() -> work.on(own)));
      }
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
        progress.accept(results.size());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException("cannot publish: " + Causes.describe(e), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("publishing was interrupted");
    } finally {
      pool.shutdownNow();
      pool.close();
    }
  }

  public static Set<Integer> matching(int segments, IntConsumer progress, Work<Boolean> test)
      throws IOException {
    List<Boolean> passed = map(segments, progress, test);
    return IntStream.range(0, segments).filter(passed::get).boxed().collect(Collectors.toSet());
  }
}
