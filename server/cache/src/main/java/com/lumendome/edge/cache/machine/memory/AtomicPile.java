package com.lumendome.edge.cache.machine.memory;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What any thread adds, until one takes it all. The order is not kept. */
public final class AtomicPile<T> {
  private record Layer<T>(T item, @Nullable Layer<T> below) {}

  private final AtomicReference<@Nullable Layer<T>> top = new AtomicReference<>();

  public void add(T item) {
    top.updateAndGet(below -> new Layer<>(item, below));
  }

  public void takeAll(Consumer<T> taker) {
    for (Layer<T> layer = top.getAndSet(null); layer != null; layer = layer.below) {
      taker.accept(layer.item);
    }
  }
}
