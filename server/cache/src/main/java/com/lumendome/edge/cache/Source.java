package com.lumendome.edge.cache;

import com.lumendome.media.Digest;
import com.lumendome.transport.pacing.SourceLoad;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Somewhere to fetch from: a store, an origin or a neighbor. Nothing that it says is trusted. */
public interface Source {
  /**
   * Returns at once, and queues nothing: the cache decides how much is in flight. The result must
   * end within a few seconds, with the bytes, a {@link Refusal}, or any other exception if the
   * source could not be reached.
   */
  CompletableFuture<byte[]> get(Part part);

  /** The same, perhaps in one of the heap buffers that {@code buffers} gives for a length. */
  default CompletableFuture<ByteBuffer> get(Part part, IntFunction<ByteBuffer> buffers) {
    return get(part).thenApply(ByteBuffer::wrap);
  }

  /**
   * A whole file, as {@code count} ranges side by side if this source gains by that. The last range
   * takes what is left, and any may lie past the file's end.
   */
  default CompletableFuture<byte[]> getStriped(Part file, int count, int stripeBytes) {
    return get(file);
  }

  /**
   * The cheapest request that there is, by which the cache keeps connections open. A {@link
   * Refusal} is as good an answer as any.
   */
  default CompletableFuture<SourceLoad> ping() {
    return get(Part.whole(Digest.ZERO, Part.MANIFEST)).thenApply(_ -> SourceLoad.UNKNOWN);
  }

  /**
   * A ping that measures the path. It must wait neither behind a fetch nor for a handshake, or the
   * cache takes that for a queue.
   */
  default CompletableFuture<SourceLoad> probe() {
    return ping();
  }

  /** Brings {@link SourceLoad#SAMPLE_BYTES} that mean nothing. */
  default CompletableFuture<?> sample() {
    return CompletableFuture.failedFuture(Refusal.missing("it has no sample"));
  }
}
