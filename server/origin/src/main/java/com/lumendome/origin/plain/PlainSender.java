package com.lumendome.origin.plain;

import static com.lumendome.origin.plain.PlainFile.PIECE_BYTES;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.transport.http.BodyStream;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.ByteRoom;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the files of plain renditions, within bounds of their own, so that no number of viewers
 * takes what sales and sites need. A file is checked before its first viewer gets any of it, and
 * each piece that is sent is compared with what was checked.
 */
final class PlainSender {
  private static final Logger LOG = LoggerFactory.getLogger(PlainSender.class);

  static final int MOST_FILES = 4_096;

  /** A connection holds two pieces, outside the heap. */
  private static final int FILE_BYTES = 2 * PIECE_BYTES;

  private static final int STORAGE_WAIT_MS = 8_000;

  /** For the turn of a later piece. A viewer may keep the origin waiting as long. */
  private static final int PATIENCE_MS = 30_000;

  /** The files of about five shows of two hours. Any other is read twice. */
  private static final int CHECKS_BYTES = 24 << 20;

  /** Without its checksums. */
  private static final int BYTES_A_CHECK = 500;

  /** So that a crowd does not have a damaged file read again for each of them. */
  private static final Duration FAILURE_KEPT = Duration.ofSeconds(1);

  private static final Duration SUCCESS_KEPT = Duration.ofDays(1);

  /** One file of one copy. */
  private record Place(PlainFolder folder, String file) {
    String show() {
      return StoredCopy.idOf(folder.copy().folder());
    }

    String path() {
      return folder.pathOf(file);
    }
  }

  /** By path. Viewers of one file wait for one check. */
  private final AsyncCache<String, Optional<PlainFile>> checks =
      Caffeine.newBuilder()
          .executor(Thread::startVirtualThread)
          .maximumWeight(CHECKS_BYTES)
          .weigher(
              (String _, Optional<PlainFile> file) ->
                  BYTES_A_CHECK + Integer.BYTES * file.map(PlainFile::pieces).orElse(0))
          .expireAfter(
              Expiry.writing(
                  (String _, Optional<PlainFile> file) ->
                      file.isPresent() ? SUCCESS_KEPT : FAILURE_KEPT))
          .buildAsync();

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

  /** Throws status 503, or answers with it, if there is no room or the file is not sound. */
  Response send(Request request, PlainFolder folder, String file) {
    ByteRoom.Held room = files.take(FILE_BYTES);
    try {
      return link.share(request, answer(request, new Place(folder, file)).whenDone(room));
    } catch (RuntimeException e) {
      room.close();
      throw e;
    }
  }

  private Response answer(Request request, Place place) {
    PlainFile file =
        checks
            .get(place.path(), _ -> check(place))
            .join()
            .orElseThrow(() -> new HttpError(503, "this origin has no sound copy of the file"));
    String tag = '"' + file.sum().sha256() + '"';
    if (request.header("if-none-match").filter(it -> it.contains(tag)).isPresent()) {
      return new Response(304, Map.of("etag", tag), file.sum().bytes(), _ -> {});
    }
    boolean sameBytes = request.header("if-range").map(tag::equals).orElse(true);
    ByteRange range = ByteRange.of(sameBytes ? ByteRange.asked(request) : "", file.sum().bytes());
    long from = range.start() / PIECE_BYTES * PIECE_BYTES;
    long until =
        Math.min(
            range.total(), Math.ceilDiv(range.start() + range.length(), PIECE_BYTES) * PIECE_BYTES);
    OpenRange open =
        read(
            request,
            place.show(),
            () -> open(place, ByteRange.asking(from, (int) (until - from)), range.total()));
    return Response.ranged(range, out -> write(request, place, file, open, range, out))
        .withHeader("content-type", "video/mp4")
        .withHeader("accept-ranges", "bytes")
        .withHeader("etag", tag)
        .whenDone(open.bytes());
  }

  private Optional<PlainFile> check(Place place) {
    StorageThreads.Work<Optional<PlainFile>> work =
        () -> {
          Optional<PlainLadder> ladder = place.folder.ladder();
          Optional<PlainFile> file =
              ladder.isEmpty() ? Optional.empty() : place.folder.check(place.file, ladder.get());
          if (file.isEmpty()) {
            LOG.warn("{} is missing, damaged or unreadable", place.path());
          }
          return file;
        };
    try {
      return read(place.show(), STORAGE_WAIT_MS, () -> {}, work);
    } catch (HttpError storageFails) {
      return Optional.empty();
    }
  }

  private OpenRange open(Place place, String pieces, long checkedBytes) throws IOException {
    try {
      OpenRange open = place.folder.copy().storage().open(place.path(), pieces);
      if (open.range().total() == checkedBytes) {
        return open;
      }
      open.bytes().close();
    } catch (HttpError rangeIsOutside) {
      // It has become shorter.
    }
    throw changed(place);
  }

  private IOException changed(Place place) {
    checks.synchronous().invalidate(place.path());
    return new IOException(place.path() + " has changed since it was checked");
  }

  private void write(
      Request request, Place place, PlainFile file, OpenRange open, ByteRange range, BodyStream out)
      throws IOException {
    long end = range.start() + range.length();
    Runnable first =
        () -> {
          out.awaitSocketThread();
          request.requireCaller();
        };
    for (long at = open.range().start(); at < end; at += PIECE_BYTES) {
      long offset = at;
      int skipped = (int) Math.max(0, range.start() - at);
      int length = (int) Math.min(PIECE_BYTES, end - at) - skipped;
      StorageThreads.Work<ByteBuffer> next =
          () -> next(place, file, open, offset).slice(skipped, length);
      try {
        out.send(length, piece -> piece.put(read(place.show(), PATIENCE_MS, first, next)));
      } catch (HttpError afterTheStatusWent) {
        throw new IOException(afterTheStatusWent);
      }
    }
  }

  /** A read that hangs past its wait must not be left with a buffer that is used again. */
  private ByteBuffer next(Place place, PlainFile file, OpenRange open, long offset)
      throws IOException {
    ByteBuffer piece =
        ByteBuffer.allocate((int) Math.min(PIECE_BYTES, file.sum().bytes() - offset));
    IOUtils.readFully(open.bytes(), piece);
    if (!file.hasPiece(offset, piece.flip())) {
      throw changed(place);
    }
    return piece;
  }

  /** Throws status 503 if the storage fails or is slow. */
  <T> T read(Request request, String show, StorageThreads.Work<T> work) {
    return read(show, STORAGE_WAIT_MS, request::requireCaller, work);
  }

  private <T> T read(String show, int turnMs, Runnable first, StorageThreads.Work<T> work) {
    try (Closeable _ = reads.take(turnMs)) {
      first.run();
      return threads.call(show, STORAGE_WAIT_MS, work);
    } catch (IOException e) {
      throw new HttpError(503, "this origin cannot read the plain rendition");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpError(503, "this origin is stopping");
    }
  }
}
