package com.lumendome.edge.server.shows;

import com.lumendome.node.http.HttpError;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Fetches one show's segments, but only while somebody asks how far it is. So stopping the command
 * stops the transfer. Any thread may use it.
 */
final class WarmJob {
  /** Enough to keep the path busy while one is written, and at most 72 MB. */
  static final int SEGMENTS_AT_ONCE = 4;

  /** The command asks four times a second. */
  static final long UNWATCHED_US = 3_000_000;

  /** After this it must begin anew, since what it had fetched may have been pushed out. */
  static final long ABANDONED_US = 60_000_000;

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final LongSupplier nowUs;
  private final AtomicInteger done = new AtomicInteger();
  private final CompletableFuture<?> ended;
  private volatile long askedUs;

  /** {@code fetch} blocks until its segment is on disk. */
  WarmJob(int segments, IntConsumer fetch, Runnable whenWhole, LongSupplier nowUs) {
    this.nowUs = nowUs;
    askedUs = nowUs.getAsLong();
    AtomicInteger next = new AtomicInteger();
    Runnable work =
        () -> {
          for (int segment; (segment = next.getAndIncrement()) < segments; ) {
            awaitWatcher();
            fetch.accept(segment);
            done.incrementAndGet();
          }
        };
    ended =
        CompletableFuture.allOf(
                Stream.generate(() -> CompletableFuture.runAsync(work, Thread::startVirtualThread))
                    .limit(SEGMENTS_AT_ONCE)
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(whenWhole);
  }

  /** How many segments are on disk. Asking keeps the job going. */
  int ask() {
    askedUs = nowUs.getAsLong();
    return done.get();
  }

  CompletableFuture<?> ended() {
    return ended;
  }

  boolean isWatched() {
    return nowUs.getAsLong() - askedUs <= UNWATCHED_US;
  }

  boolean isAbandoned() {
    return nowUs.getAsLong() - askedUs > ABANDONED_US;
  }

  private void awaitWatcher() {
    while (!isWatched()) {
      if (isAbandoned()) {
        throw new HttpError(503, "the warming was abandoned; begin it again");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
