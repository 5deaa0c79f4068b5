package com.lumendome.edge.cache.machine.port;

import java.util.function.Consumer;

/** Who is told how a load ends. */
public record Waiter<T>(Consumer<T> done, Consumer<Answer.Failed> failed) {
  public static <T> Waiter<T> nobody() {
    return ifDone(_ -> {});
  }

  public static <T> Waiter<T> ifDone(Consumer<T> done) {
    return new Waiter<>(done, _ -> {});
  }

  public static <T> Waiter<T> ifEnded(Runnable ended) {
    return new Waiter<>(_ -> ended.run(), _ -> ended.run());
  }

  /** Waits for something that this one needs first. If that fails, so does this. */
  public <U> Waiter<U> after(Consumer<U> next) {
    return new Waiter<>(next, failed);
  }
}
