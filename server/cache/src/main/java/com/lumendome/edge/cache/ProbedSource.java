package com.lumendome.edge.cache;

import com.lumendome.transport.pacing.SourceLoad;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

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
  public CompletableFuture<ByteBuffer> get(Part part, IntFunction<ByteBuffer> buffers) {
    return usual.get(part, buffers);
  }

  @Override
  public CompletableFuture<byte[]> getStriped(Part file, int count, int stripeBytes) {
    return usual.getStriped(file, count, stripeBytes);
  }

  @Override
  public CompletableFuture<SourceLoad> ping() {
    return usual.ping();
  }

  @Override
  public CompletableFuture<SourceLoad> probe() {
    return apart.ping();
  }

  @Override
  public CompletableFuture<?> sample() {
    return usual.sample();
  }
}
