package com.lumendome.origin.sales;

import com.lumendome.host.ThreadPriority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Signs tickets on threads of its own. A signature takes a quarter of a millisecond of CPU, and the
 * threads that answer requests are not preempted, so a large order on those would hold up health
 * checks and tiles. Orders take turns a slice at a time, so a small one does not wait for a large
 * one.
 */
final class SigningThreads implements AutoCloseable {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  /** Against another busy thread on its core, a signing one then gets a tenth of the time. */
  private static final int NICE = 10;

  private static final int SLICE = 16;

  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS,
          work ->
              Thread.ofPlatform()
                  .name("sign")
                  .daemon()
                  .unstarted(
                      () -> {
                        ThreadPriority.set(NICE);
                        work.run();
                      }));

  /** Makes so many tickets, by their numbers, and blocks meanwhile. */
  <T> List<T> sign(int count, IntFunction<T> ticket) {
    if (count == 1) {
      // To hand it to another thread and back would cost as much again.
      return List.of(ticket.apply(0));
    }
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.windowFixed(SLICE))
        .gather(
            Gatherers.mapConcurrent(
                2 * THREADS, (List<Integer> slice) -> onOwnThread(slice, ticket)))
        .flatMap(List::stream)
        .toList();
  }

  private <T> List<T> onOwnThread(List<Integer> slice, IntFunction<T> ticket) {
    try {
      return CompletableFuture.supplyAsync(
              () -> slice.stream().map(ticket::apply).toList(), threads)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException refusal ? refusal : e;
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
