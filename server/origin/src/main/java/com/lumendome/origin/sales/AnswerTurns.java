package com.lumendome.origin.sales;

import com.lumendome.transport.http.Response;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Bounds the bytes of tickets, from their signing until they are sent. An order that does not fit
 * waits unsigned, which loses nothing, since the others keep every core busy. Small orders have a
 * line of their own. A single ticket never waits, since the port has only so many connections.
 */
final class AnswerTurns {
  /** Both together fit the port's room for answers. The heap holds each byte three times. */
  static final int LARGE_ORDERS_BYTES = 48 << 20;

  private static final int SMALL_ORDERS_BYTES = 15 << 20;

  private static final int MOST_SMALL_TICKETS = 200;

  private static final int LONGEST_TICKET_BYTES = 4_096;

  /** For its sites, and for a longer name than the first ticket has. */
  private static final int SPARE_BYTES = 600;

  private final Semaphore large = new Semaphore(LARGE_ORDERS_BYTES, true);
  private final Semaphore small = new Semaphore(SMALL_ORDERS_BYTES, true);

  /** Blocks until it is the order's turn. Only a large one is asked for {@code firstLength}. */
  Response inTurn(int tickets, IntSupplier firstLength, Supplier<Response> signing) {
    if (tickets == 1) {
      return signing.get();
    }
    boolean isSmall = tickets <= MOST_SMALL_TICKETS;
    Semaphore line = isSmall ? small : large;
    int bytes = tickets * (SPARE_BYTES + (isSmall ? LONGEST_TICKET_BYTES : firstLength.getAsInt()));
    line.acquireUninterruptibly(bytes);
    try {
      return signing.get().whenDone(() -> line.release(bytes));
    } catch (RuntimeException e) {
      line.release(bytes);
      throw e;
    }
  }
}
