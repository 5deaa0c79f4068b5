package com.lumendome.edge.cache;

import java.util.concurrent.CompletableFuture;

/**
 * A source whose probes have a connection of their own.
 *
 * @param apart the same server, through another client
 */
public record ProbedSource(Source usual, Source apart) implements Source {
  @Override
  public CompletableFuture<byte[]> get(Part part) {
    return usual.get(part);
  }

  @Override
  public CompletableFuture<byte[]> getStriped(Part file, int count, int stripeBytes) {
    return usual.getStriped(file, count, stripeBytes);
  }

  @Override
  public CompletableFuture<?> ping() {
    return usual.ping();
  }

  @Override
  public CompletableFuture<?> probe() {
    return apart.ping();
  }
}
