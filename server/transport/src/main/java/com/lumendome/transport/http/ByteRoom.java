package com.lumendome.transport.http;

import java.io.Closeable;
import java.util.concurrent.Semaphore;

/**
 * Bounds the memory that one kind of request holds while it is under way. Any thread may use it.
 */
public final class ByteRoom {
  /** Room that was taken. */
  public interface Held extends Closeable {
    @Override
    void close();
  }

  private final int allBytes;
  private final Semaphore free;
  private final String refusal;

  /** {@code tooMany} ends the refusal "too many ...". */
  public ByteRoom(int bytes, String tooMany) {
    allBytes = bytes;
    free = new Semaphore(bytes);
    refusal = "too many " + tooMany + "; try again";
  }

  /** The caller closes it once. Throws status 503 at once if there is no room. */
  public Held take(int bytes) {
    // So one that is larger than the room still gets its turn.
    int taken = Math.min(bytes, allBytes / 2);
    if (!free.tryAcquire(taken)) {
      throw new HttpError(503, refusal);
    }
    return () -> free.release(taken);
  }

  /** The answer, which holds room until it has been written, or else a refusal in its place. */
  public Response admit(Response answer) {
    try {
      return answer.whenDone(take(answer.body().heapBytes()));
    } catch (HttpError full) {
      return Response.text(full.status(), refusal).whenDone(answer.body()::release);
    }
  }
}
