package com.lumendome.origin.plain;

import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.transport.http.BodyStream;
import com.lumendome.transport.http.ByteRoom;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.commons.io.IOUtils;

/**
 * Sends the files of plain renditions, within bounds of their own, so that no number of viewers
 * takes what sales and sites need. A file that has begun is sent to its end.
 */
final class PlainSender {
  static final int MOST_FILES = 4_096;

  private static final int PIECE_BYTES = 64 << 10;

  /** A connection holds two pieces, outside the heap. */
  private static final int FILE_BYTES = 2 * PIECE_BYTES;

  private static final int STORAGE_WAIT_MS = 8_000;

  /** For the turn of a later piece. A viewer may keep the origin waiting as long. */
  private static final int PATIENCE_MS = 30_000;

  private final ByteRoom files =
      new ByteRoom(MOST_FILES * FILE_BYTES, "files of plain renditions are under way");

  /** Fewer than the threads that one show may take, so that sites' fetches always find some. */
  private final Turns reads = new Turns(32, "reads of plain renditions");

  private final StorageThreads threads;
  private final PacedLink link;

  PlainSender(StorageThreads threads, PacedLink link) {
    this.threads = threads;
    this.link = link;
  }

  /** Throws status 503, or answers with it, if there is no room. */
  Response send(Request request, String show, StorageThreads.Work<OpenRange> opening) {
    ByteRoom.Held room = files.take(FILE_BYTES);
    try {
      OpenRange open = read(request, show, opening);
      return link.share(
          request,
          Response.ranged(open.range(), out -> write(request, show, open, out))
              .withHeader("content-type", "video/mp4")
              .whenDone(open.bytes())
              .whenDone(room));
    } catch (RuntimeException e) {
      room.close();
      throw e;
    }
  }

  private void write(Request request, String show, OpenRange open, BodyStream out)
      throws IOException {
    for (long left = open.range().length(); left > 0; left -= PIECE_BYTES) {
      int length = (int) Math.min(PIECE_BYTES, left);
      StorageThreads.Work<ByteBuffer> next = () -> next(open, length);
      try {
        out.send(
            length,
            piece -> piece.put(read(request, show, PATIENCE_MS, out::awaitSocketThread, next)));
      } catch (HttpError afterTheStatusWent) {
        throw new IOException(afterTheStatusWent);
      }
    }
  }

  /** A read that hangs past its wait must not be left with a buffer that is used again. */
  private static ByteBuffer next(OpenRange open, int length) throws IOException {
    ByteBuffer piece = ByteBuffer.allocate(length);
    IOUtils.readFully(open.bytes(), piece);
    return piece.flip();
  }

  /** Throws status 503 if the storage fails or is slow. */
  <T> T read(Request request, String show, StorageThreads.Work<T> work) {
    return read(request, show, STORAGE_WAIT_MS, () -> {}, work);
  }

  private <T> T read(
      Request request, String show, int turnMs, Runnable first, StorageThreads.Work<T> work) {
    try (Closeable _ = reads.take(turnMs)) {
      first.run();
      request.requireCaller();
      return threads.call(show, STORAGE_WAIT_MS, work);
    } catch (IOException e) {
      throw new HttpError(503, "this origin cannot read the plain rendition");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpError(503, "this origin is stopping");
    }
  }
}
