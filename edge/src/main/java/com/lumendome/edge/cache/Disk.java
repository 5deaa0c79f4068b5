package com.lumendome.edge.cache;

import static com.lumendome.node.MachineLoop.nowUs;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lumendome.edge.site.TokenBucket;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cache's second tier. Reads and writes run on its own threads, and play never depends on them:
 * a slow, full or broken disk only sends more fetches to the origins.
 */
final class Disk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final int READERS = 4;
  private static final int MAX_QUEUED_READS = 512;

  /** Sharp tiles may fill half of it, so that the base layer is the last to be left out. */
  private static final long MAX_QUEUED_WRITE_BYTES = 64 << 20;

  /** What a queued write is counted as, on top of its bytes: it keeps its segment in memory. */
  private static final int WRITE_OVERHEAD_BYTES = 8_192;

  /**
   * Sharp tiles may take half of the disk at once, and then the whole of it in this time. Any
   * faster, they would be gone before they are wanted again, and take read-ahead and warmed shows
   * along.
   */
  private static final double TURNOVER_S = 300;

  private final Path folder;
  private final DiskSpace space;
  private final ExecutorService readers =
      new ThreadPoolExecutor(
          READERS,
          READERS,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_READS),
          new DefaultThreadFactory("cache-read", true));
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("cache-write", true));
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Counter readBytes;
  private final Counter skippedWrites;
  private final TokenBucket sharpBytes; // the cache's thread only
  private boolean failing; // the writer only

  private interface FileTask<T> {
    T run(Path file) throws IOException;
  }

  Disk(Path folder, long limitBytes, MeterRegistry meters) throws IOException {
    this.folder = folder;
    space = new DiskSpace(folder, limitBytes);
    sharpBytes = new TokenBucket(limitBytes / TURNOVER_S, limitBytes / 2.0, nowUs());
    meters.gauge("lumen.cache.disk.bytes", space, DiskSpace::bytes);
    readBytes = meters.counter("lumen.cache.disk.read.bytes");
    skippedWrites = meters.counter("lumen.cache.disk.writes.skipped");
  }

  long limitBytes() {
    return space.limitBytes();
  }

  /** The copy of a manifest or catalog, if there is one. */
  @Nullable Source showFile(Part part) {
    return source(nameOf(part.show(), part.path()), Files::readAllBytes);
  }

  @Nullable Source index(Digest show, int segment) {
    return source(nameOf(show, segment), file -> SegmentFile.read(file, 0, SegmentIndex.BYTES));
  }

  /** A fetch's pieces are all on disk, or none is. */
  @Nullable Source pieces(CachedSegment segment, Pieces which) {
    return segment.diskOffsets.get(which.numbers()[0]) <= 0
        ? null
        : source(nameOf(segment), file -> SegmentFile.read(file, segment, which));
  }

  /** Where a segment's pieces are. It blocks, on the page that its index was just read from. */
  int[] offsets(Digest show, int segment) {
    String name = nameOf(show, segment);
    try {
      if (space.use(name)) {
        return SegmentFile.readOffsets(folder.resolve(name));
      }
    } catch (IOException e) {
      LOG.debug("{} is taken to be empty", name, e);
    }
    return new int[Pieces.IN_SEGMENT];
  }

  void storeShowFile(Part part, byte[] bytes) {
    if (hasRoom(MAX_QUEUED_WRITE_BYTES)) {
      write(
          nameOf(part.show(), part.path()),
          bytes.length,
          file -> Files.size(Files.write(file, bytes)));
    }
  }

  void storeIndex(CachedSegment segment) {
    // A show's own files must outstay its segments.
    space.use(nameOf(segment.show.id, Part.MANIFEST));
    space.use(nameOf(segment.show.id, Part.CATALOG));
    if (hasRoom(MAX_QUEUED_WRITE_BYTES)) {
      write(nameOf(segment), SegmentIndex.BYTES, file -> SegmentFile.writeIndex(file, segment));
    }
  }

  /** Stores pieces, unless the disk is behind or turns over too fast. */
  void offer(CachedSegment segment, Pieces which, List<Bytes> pieces) {
    int bytes = which.bytes(segment.index);
    if (!hasRoom(MAX_QUEUED_WRITE_BYTES / (which.sharp() ? 2 : 1))) {
      return;
    }
    if (which.sharp() && !sharpBytes.take(bytes, nowUs())) {
      skippedWrites.increment();
    } else {
      write(nameOf(segment), bytes, file -> SegmentFile.append(file, segment, which, pieces));
    }
  }

  /** Stores whichever of a whole segment's pieces are not yet on disk, and tells when they are. */
  CompletableFuture<?> complete(CachedSegment segment, List<Bytes> pieces) {
    return write(
        nameOf(segment),
        0,
        file -> {
          long size = SegmentFile.writeIndex(file, segment);
          for (int piece = 0; piece < Pieces.IN_SEGMENT; piece++) {
            if (segment.diskOffsets.get(piece) == 0) {
              List<Bytes> one = List.of(pieces.get(piece));
              size = SegmentFile.append(file, segment, new Pieces(piece), one);
            }
          }
          return size;
        });
  }

  private static String nameOf(CachedSegment segment) {
    return nameOf(segment.show.id, segment.number);
  }

  private static String nameOf(Digest show, int segment) {
    return nameOf(show, segment + ".segment");
  }

  private static String nameOf(Digest show, String file) {
    return show + "/" + file;
  }

  private @Nullable Source source(String name, FileTask<byte[]> read) {
    if (!space.use(name)) {
      return null;
    }
    return _ -> {
      try {
        return CompletableFuture.supplyAsync(() -> read(name, read), readers);
      } catch (RejectedExecutionException e) {
        return CompletableFuture.failedFuture(e);
      }
    };
  }

  private byte[] read(String name, FileTask<byte[]> read) {
    try {
      byte[] bytes = read.run(folder.resolve(name));
      readBytes.increment(bytes.length);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasRoom(long queueBytes) {
    if (space.limitBytes() == 0) {
      return false;
    }
    boolean room = queuedBytes.get() < queueBytes;
    if (!room) {
      skippedWrites.increment();
    }
    return room;
  }

  private CompletableFuture<?> write(String name, int bytes, FileTask<Long> write) {
    queuedBytes.addAndGet(bytes + WRITE_OVERHEAD_BYTES);
    return CompletableFuture.runAsync(() -> writeNow(name, write), writer)
        .whenComplete((_, _) -> queuedBytes.addAndGet(-(bytes + WRITE_OVERHEAD_BYTES)));
  }

  private void writeNow(String name, FileTask<Long> write) {
    Path file = folder.resolve(name);
    try {
      if (!space.use(name)) {
        Files.createDirectories(file.getParent());
      }
      space.wrote(name, write.run(file));
      failing = false;
    } catch (IOException e) {
      skippedWrites.increment();
      file.toFile().delete(); // what is left of it would not be counted
      if (!failing) {
        LOG.warn("cannot write to the disk cache: {}", e.toString());
      }
      failing = true;
      throw new UncheckedIOException("cannot write to the disk cache: " + e, e);
    }
  }

  /** Waits for the queued writes. */
  @Override
  public void close() {
    readers.shutdownNow();
    writer.close();
  }
}
