package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Failures;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.node.fill.Urgency;
import com.lumendome.node.http.ByteRange;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.PacedLink;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Carries one of the cache's answers to a request's thread, and sends it as the cache allows. */
final class PeerResponse implements PeerReply {
  /** A site gives up a request of which it hears nothing for 1.5 s. */
  private static final long REASSURE_EVERY_MS = 500;

  private static final long LONGEST_PAUSE_MS = 3_000;

  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private final Semaphore allowed = new Semaphore(0);
  private final Request request;
  private long unallowedBytes; // the cache's thread only

  PeerResponse(Cache cache, Request request, PeerRequest asked) {
    this.request = request;
    Urgency unstated = Urgency.unstated(asked instanceof PeerRequest.ForPieces);
    cache.serve(asked, request.header(Urgency.HEADER).map(Urgency::parse).orElse(unstated), this);
  }

  @Override
  public void begin(Answer given) {
    unallowedBytes = given.bytes();
    answer.complete(given);
  }

  @Override
  public void allow(long bytes) {
    unallowedBytes -= bytes;
    // A manifest may be longer than the catalog, by which its answer is measured.
    allowed.release(bytes > 0 && unallowedBytes == 0 ? Integer.MAX_VALUE / 2 : (int) bytes);
  }

  /** Waits for the answer, and throws its status if it is a failure. */
  <T extends Answer> T await(Class<T> kind) {
    while (!request.caller().hasHungUp()) {
      try {
        return kind.cast(unlessFailed(answer.get(REASSURE_EVERY_MS, TimeUnit.MILLISECONDS)));
      } catch (TimeoutException stillLoading) {
        request.caller().reassure();
      } catch (ExecutionException | InterruptedException e) {
        throw new HttpError(503, Failures.describe(e));
      }
    }
    throw new HttpError(503, "the caller has hung up");
  }

  /** A whole file of the answer, or the range of it that the request names. */
  Response send(byte[] file) {
    ByteRange range = ByteRange.of(request, file.length);
    return send(range, file, (int) range.start());
  }

  /** The range begins at {@code from} in these bytes. */
  Response send(ByteRange range, byte[] bytes, int from) {
    int until = from + (int) range.length();
    return Response.ranged(
        range,
        out -> {
          for (int at = from; at < until; ) {
            int count = Math.min(until - at, awaitAllowance());
            out.send(ByteBuffer.wrap(bytes, at, count));
            out.flush();
            at += count;
          }
        });
  }

  private int awaitAllowance() throws IOException {
    try {
      if (!allowed.tryAcquire(LONGEST_PAUSE_MS, TimeUnit.MILLISECONDS)) {
        throw new IOException("this site's link has had no room for the rest");
      }
      return 1 + allowed.drainPermits();
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private static Answer unlessFailed(Answer answer) {
    if (answer instanceof Answer.Failed failed) {
      throw new HttpError(
          switch (failed.reason()) {
            case MISSING -> 404;
            case CROWDED_OUT -> PacedLink.CROWDED_OUT;
            default -> 503;
          },
          failed.cause());
    }
    return answer;
  }
}
