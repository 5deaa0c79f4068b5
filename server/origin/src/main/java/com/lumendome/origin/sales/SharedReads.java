package com.lumendome.origin.sales;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the sales of a rush share their reads of the control log, each of which costs the registrars
 * as much as ten tickets cost the origin. Any thread may use it. See journal/single-sales.md.
 */
final class SharedReads {
  private final Supplier<CompletableFuture<Long>> read;
  private final Executor afterAPause;
  private @Nullable CompletableFuture<Long> next;
  private boolean pausing;

  /** A read is followed by a pause, at whose end {@code afterAPause} runs its task. */
  SharedReads(Supplier<CompletableFuture<Long>> read, Executor afterAPause) {
    this.read = read;
    this.afterAPause = afterAPause;
  }

  /** A read that begins after this call, since an earlier one could miss a revocation. */
  CompletableFuture<Long> read() {
    CompletableFuture<Long> shared;
    synchronized (this) {
      shared = next = next == null ? new CompletableFuture<>() : next;
      if (pausing) {
        return shared;
      }
      pausing = true;
    }
    begin();
    return shared;
  }

  private void begin() {
    CompletableFuture<Long> due;
    synchronized (this) {
      due = next;
      next = null;
      pausing = due != null;
    }
    if (due != null) {
      afterAPause.execute(this::begin);
      var _ =
          CompletableFuture.completedFuture(read)
              .thenCompose(Supplier::get)
              .whenComplete(
                  (index, failure) -> {
                    if (failure == null) {
                      due.complete(index);
                    } else {
                      due.completeExceptionally(failure);
                    }
                  });
    }
  }
}
