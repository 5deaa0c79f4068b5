package com.lumendome.transport.client;

import com.lumendome.transport.http.Bundle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Gathers the fetches of one kind for one node into {@link Bundle}s, which grow with their rate.
 * While there are few, each goes at once on a connection of its own, which from afar is quickest.
 * Any thread may use it.
 */
public final class Bundler {
  /** So many requests take about a fiftieth of a core. */
  static final int REQUESTS_A_SECOND = 200;

  private static final long SECOND_US = 1_000_000;

  /** A fetch, where to take a heap buffer of a given length for it, and who waits for it. */
  public record Order(
      Bundle.Line line, IntFunction<ByteBuffer> buffers, CompletableFuture<ByteBuffer> body) {}

  private final Consumer<List<Order>> sender;
  private final Executor soon;

  // Guarded by this.
  private final List<Order> gathered = new ArrayList<>();
  private double fetchesASecond;
  private long countedAtUs;
  private boolean flushIsDue;

  /** {@code soon} runs a task once the fetches that are being made together have been made. */
  public Bundler(Consumer<List<Order>> sender, Executor soon) {
    this.sender = sender;
    this.soon = soon;
  }

  public void add(Order order, long nowUs) {
    send(gather(order, nowUs));
  }

  private synchronized List<Order> gather(Order order, long nowUs) {
    fetchesASecond =
        1 + fetchesASecond * Math.exp(Math.min(0, (double) (countedAtUs - nowUs)) / SECOND_US);
    countedAtUs = nowUs;
    gathered.add(order);
    int size = Math.min((int) fetchesASecond / REQUESTS_A_SECOND, Bundle.MOST_FETCHES);
    if (gathered.size() >= size) {
      return takeAll();
    }
    if (!flushIsDue) {
      flushIsDue = true;
      soon.execute(() -> send(takeRest()));
    }
    return List.of();
  }

  private synchronized List<Order> takeRest() {
    flushIsDue = false;
    return takeAll();
  }

  private List<Order> takeAll() {
    List<Order> all = List.copyOf(gathered);
    gathered.clear();
    return all;
  }

  private void send(List<Order> orders) {
    if (!orders.isEmpty()) {
      sender.accept(orders);
    }
  }
}
