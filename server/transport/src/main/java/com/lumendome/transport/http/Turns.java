package com.lumendome.transport.http;

import java.io.Closeable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Lets a few requests of a costly kind run at a time. The others wait briefly, or hear 503. */
public final class Turns {
  /** Well within the time for which commands wait. */
  private static final int WAIT_MS = 3_000;

  private final Semaphore free;
  private final String refusal;

  /** {@code kind} names the requests, in the plural. */
  public Turns(int atOnce, String kind) {
    free = new Semaphore(atOnce, true);
    refusal = "earlier " + kind + " have not ended yet; try again";
  }

  /** Waits for a turn, which the caller must close once. Throws status 503 if none comes. */
  public Closeable take() throws InterruptedException {
    return take(WAIT_MS);
  }

  public Closeable take(int waitMs) throws InterruptedException {
    if (!free.tryAcquire(waitMs, TimeUnit.MILLISECONDS)) {
      throw new HttpError(503, refusal);
    }
    return free::release;
  }

  /** The same handler, whose requests each hold a turn until their answer has been written. */
  public Routes.Handler around(Routes.Handler handler) {
    return request -> {
      Closeable turn = take();
      try {
        request.requireCaller();
        return handler.handle(request).whenDone(turn);
      } catch (Exception e) {
        turn.close();
        throw e;
      }
    };
  }
}
