package com.lumendome.origin;

import com.lumendome.node.ThreadPriority;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.TicketIssuer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;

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

  /** A minute of one core's work, and about 200 MB by the time that it is done. */
  private static final int MAX_WAITING = 40 * TicketOffice.MAX_BATCH;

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
  private final Semaphore room = new Semaphore(MAX_WAITING);
  private final Counter refused;

  SigningThreads(MeterRegistry metrics) {
    refused = metrics.counter("lumen.tickets.refused.busy");
  }

  /** Blocks. Throws status 503 if too many tickets wait already. */
  List<String> sign(TicketIssuer issuer, List<Ticket> tickets) {
    if (!room.tryAcquire(tickets.size())) {
      refused.increment();
      throw new HttpError(503, "this origin has too many tickets to sign; ask again later");
    }
    try {
      return tickets.stream()
          .gather(Gatherers.windowFixed(SLICE))
          .gather(
              Gatherers.mapConcurrent(
                  2 * THREADS,
                  (List<Ticket> slice) ->
                      CompletableFuture.supplyAsync(
                              () -> slice.stream().map(issuer::sign).toList(), threads)
                          .join()))
          .flatMap(List::stream)
          .toList();
    } finally {
      room.release(tickets.size());
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
