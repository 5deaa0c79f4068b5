package com.lumendome.origin.sales;

import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Bounds the orders under way, from before they are parsed until their answers are sent. */
final class OrderRoom {
  /** A parsed order takes up to 15 times its bytes. */
  static final int MOST_BYTES = 16 << 20;

  /** What an order's thread takes, in the same measure. */
  private static final int ORDER_BYTES = 1 << 10;

  /** A minute of one core's signing. {@link AnswerTurns} bounds their bytes. */
  private static final int MOST_TICKETS = 40 * TicketOffice.MAX_BATCH;

  private final Semaphore bytes = new Semaphore(MOST_BYTES);
  private final Semaphore tickets = new Semaphore(MOST_TICKETS);
  private final Counter refused;

  OrderRoom(MeterRegistry metrics) {
    refused = metrics.counter("lumen.tickets.refused.busy");
  }

  /** The sale first says how many tickets it is for. Without room, either throws status 503. */
  Response admit(Request order, Function<IntConsumer, Response> sale) {
    List<Runnable> releases = new ArrayList<>();
    try {
      releases.add(take(bytes, ORDER_BYTES + order.body().length));
      return sale.apply(count -> releases.add(take(tickets, count)))
          .whenDone(() -> releases.forEach(Runnable::run));
    } catch (RuntimeException e) {
      releases.forEach(Runnable::run);
      throw e;
    }
  }

  private Runnable take(Semaphore room, int amount) {
    if (!room.tryAcquire(amount)) {
      refused.increment();
      throw new HttpError(503, "this origin has too many tickets to sign; ask again later");
    }
    return () -> room.release(amount);
  }
}
