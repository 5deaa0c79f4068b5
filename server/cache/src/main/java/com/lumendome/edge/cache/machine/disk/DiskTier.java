package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.PartHealth;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.Counter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The cache's second tier. Play never depends on it: a slow, hung, full or broken disk only sends
 * more fetches to the other sources.
 */
public final class DiskTier {
  /** A read that takes longer than this and a round trip could have come from an origin. */
  public static final long PATIENCE_MS = 100;

  /** Sharp tiles may fill half of it, so that the base layer is the last to be left out. */
  static final long MAX_QUEUED_WRITE_BYTES = 64 << 20;

  /** What a queued write is counted as, on top of its bytes: it keeps an index in memory. */
  private static final int WRITE_OVERHEAD_BYTES = 8_192;

  /**
   * Sharp tiles may take half of the disk at once, and then the whole of it in this time. Any
   * faster, they would be gone before they are wanted again, and take read-ahead and warmed shows
   * along.
   */
  private static final double TURNOVER_S = 300;

  /** A disk that has work and finishes none of it for this long is hung, and not only slow. */
  private static final long HUNG_MS = 2_000;

  /** How often the folder is listed at most, while files are found to be missing. */
  private static final long RECHECK_MS = 1_000;

  /** A warming that is still wanted renews its room far more often. */
  private static final long RESERVED_MS = 60_000;

  /** They are skipped while a disk is busy with so many, so that they delay no read. */
  private static final int MOST_TOUCHES = 2;

  private final DiskPace pace = new DiskPace();
  private final DiskPort disk;
  private final DiskLedger ledger;
  private final Remotes remotes;
  private final CacheTime time;
  private final PartHealth reading;
  private final PartHealth writing;
  private final boolean used;
  private final TokenBucket sharpBytes;
  private final Counter readBytes;
  private final Counter skippedWrites;
  private final Set<Digest> writingShows = new HashSet<>();

  /** Those that were said not to answer. That ends when all their work is done. */
  private final Set<PartHealth> silent = new HashSet<>();

  private long tickedAtMs;
  private long queuedBytes;
  private long wroteAtMs;
  private long readAtMs;
  private long reservedUntilMs;
  private boolean rechecks;
  private int touches;

  public DiskTier(CacheLimits limits, CachePorts ports, Remotes remotes, CacheTime time) {
    this.remotes = remotes;
    this.time = time;
    disk = ports.disk();
    reading = new PartHealth("reading the disk cache", ports.health(), time);
    writing = new PartHealth("writing the disk cache", ports.health(), time);
    readAtMs = time.nowMs();
    wroteAtMs = time.nowMs();
    tickedAtMs = time.nowMs();
    used = limits.diskBytes() > 0;
    ledger = new DiskLedger(disk, limits.diskBytes(), ports.meters());
    sharpBytes =
        new TokenBucket(limits.diskBytes() / TURNOVER_S, limits.diskBytes() / 2.0, nowUs());
    readBytes = ports.meters().counter("lumen.cache.disk.read.bytes");
    skippedWrites = ports.meters().counter("lumen.cache.disk.writes.skipped");
    ports.meters().gauge("lumen.cache.disk.slow", pace, it -> it.isSlow() ? 1 : 0);
  }

  public void tick() {
    // While the cache's own thread was held up, so were the disk's, and no answer could be taken.
    long heldUpMs = Math.max(0, time.nowMs() - tickedAtMs - PATIENCE_MS);
    tickedAtMs = time.nowMs();
    readAtMs = Math.min(tickedAtMs, readAtMs + heldUpMs);
    wroteAtMs = Math.min(tickedAtMs, wroteAtMs + heldUpMs);
    pace.tick(time.nowMs());
    boolean readsIdle = pace.isIdle() && (ledger.isListed() || !used);
    readAtMs = readsIdle ? time.nowMs() : readAtMs;
    wroteAtMs = queuedBytes == 0 ? time.nowMs() : wroteAtMs;
    if (time.nowMs() >= reservedUntilMs) {
      ledger.reserve(0);
    }
    watch(reading, readAtMs, readsIdle);
    watch(writing, wroteAtMs, queuedBytes == 0);
  }

  private void watch(PartHealth health, long progressAtMs, boolean idle) {
    health.tick();
    if (time.nowMs() - progressAtMs > HUNG_MS) {
      health.failed(
          "the disk has not answered for " + (time.nowMs() - progressAtMs) / 1_000 + " s");
      silent.add(health);
    } else if (idle && silent.remove(health)) {
      health.clear();
    }
  }

  /** Whether it is well, and has written nearly all that it was given. */
  public boolean takesBackfill() {
    return ledger.isListed()
        && !isSlow()
        && !writing.isFailing()
        && queuedBytes < MAX_QUEUED_WRITE_BYTES / 2;
  }

  public BitSet basesOf(Digest show) {
    return ledger.basesOf(show);
  }

  public Map<Digest, Long> showBytes() {
    return ledger.showBytes();
  }

  public int wholeSegments(Digest show) {
    return ledger.wholeSegments(show);
  }

  /** The folder may be emptied at any time, so an answer about it must wait for this. */
  public void recheck(Runnable done) {
    ledger.recheck(done);
  }

  public void reserve(long bytes) {
    reservedUntilMs = time.nowMs() + RESERVED_MS;
    ledger.reserve(bytes);
  }

  public boolean isSlow() {
    return pace.isSlow();
  }

  public boolean hasRoom(boolean lastResort) {
    return pace.hasRoom(lastResort);
  }

  public long patienceMs() {
    return PATIENCE_MS + remotes.roundTripMs() + remotes.readMs();
  }

  /** A fetch's pieces are all on disk, or none is. */
  public boolean mayHold(Wanted wanted) {
    StoredFile file = ledger.use(SegmentKey.of(wanted));
    if (file == null) {
      return used && !ledger.isListed() && !(wanted instanceof Wanted.Tiles);
    }
    return !(wanted instanceof Wanted.Tiles tiles) || has(file, tiles.which().numbers()[0]);
  }

  /** Which of a segment's pieces are known to be there. The caller must not change it. */
  public BitSet piecesOf(Digest show, int segment) {
    StoredFile file = ledger.use(new SegmentKey(show, segment));
    return file == null || file.pieces() == null ? new BitSet(0) : file.pieces();
  }

  /** Whether the base layer can be had from here in good time, as far as is known. */
  public boolean securesBase(Digest show, int segment) {
    StoredFile file = ledger.use(new SegmentKey(show, segment));
    return !isSlow() && file != null && (file.pieces() == null || has(file, Pieces.BASE));
  }

  public void read(Wanted wanted, Consumer<Answer> reply) {
    DiskPace.Read read = pace.begin(time.nowMs() + patienceMs());
    disk.read(
        wanted,
        answer -> {
          readAtMs = time.nowMs();
          judge(wanted, answer, pace.end(read));
          readBytes.increment((double) answer.bytes());
          if (answer instanceof Answer.Head head && head.file() != null) {
            ledger.put(head.file());
          } else if (answer instanceof Failed failed) {
            distrust(wanted, failed.reason());
          }
          reply.accept(answer);
        });
  }

  private void judge(Wanted wanted, Answer answer, boolean onTime) {
    if (answer instanceof Failed failed && failed.reason() != Reason.MISSING) {
      reading.failed(SegmentKey.of(wanted).brief() + ": " + failed.cause());
    } else if (onTime) {
      reading.worked();
    } else {
      reading.failed("reads take over " + patienceMs() + " ms");
    }
  }

  /** Stores a show's own files, which mends any that are there. */
  public void store(Catalog catalog) {
    Digest show = catalog.manifest().id();
    if (hasRoomFor(MAX_QUEUED_WRITE_BYTES) && writingShows.add(show)) {
      long bytes = new Answer.ShowFiles(catalog).bytes();
      disk.write(catalog, queued(bytes, Waiter.nobody()).andThen(_ -> writingShows.remove(show)));
    }
  }

  /** Stores pieces, unless the disk is behind or turns over too fast. */
  public void offer(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    Pieces which = where.which();
    if (!hasRoomFor(MAX_QUEUED_WRITE_BYTES / (which.sharp() ? 2 : 1))) {
      return;
    }
    if (which.sharp() && !sharpBytes.take((double) Pieces.bytes(pieces), nowUs())) {
      skippedWrites.increment();
    } else {
      write(catalog, where, pieces, waiter);
    }
  }

  /** Stores a whole segment, and tells when it is there. The caller bounds how many wait. */
  public void complete(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    if (used) {
      write(catalog, where, pieces, waiter);
    } else {
      waiter.failed().accept(new Failed(Reason.REFUSED, "this site has no disk cache"));
    }
  }

  /** The order of use must outlast a restart, and only the files' times do. */
  public void played(Digest show, int segment) {
    if (basesOf(show).get(segment) && takesBackfill() && touches < MOST_TOUCHES) {
      touches++;
      disk.touch(new SegmentKey(show, segment), () -> touches--);
    }
  }

  public void delete(Digest show) {
    ledger.delete(show);
  }

  private void write(
      Catalog catalog, Wanted.Tiles where, List<Payload> pieces, Waiter<Long> waiter) {
    if (ledger.use(SegmentKey.ofShow(where.show())) == null) {
      store(catalog);
    }
    disk.write(where, pieces, queued(Pieces.bytes(pieces), waiter));
  }

  /** Counts a write as queued, and returns what takes its reply. */
  private Consumer<Answer> queued(long bytes, Waiter<Long> waiter) {
    queuedBytes += bytes + WRITE_OVERHEAD_BYTES;
    return answer -> {
      queuedBytes -= bytes + WRITE_OVERHEAD_BYTES;
      wroteAtMs = time.nowMs();
      if (answer instanceof Answer.Written written) {
        writing.worked();
        ledger.put(written.file());
        waiter.done().accept(bytes);
      } else if (answer instanceof Failed failed) {
        waiter.failed().accept(writeFailed(failed, bytes));
      }
    };
  }

  private Failed writeFailed(Failed failed, long bytes) {
    String cause = "cannot write to the disk cache: " + failed.cause();
    skippedWrites.increment();
    if (failed.reason() == Reason.DISK_FULL) {
      ledger.giveUp(2 * (bytes + SegmentIndex.BYTES));
    }
    writing.failed(failed.cause());
    return new Failed(Reason.REFUSED, cause);
  }

  /** What could not be read is fetched elsewhere, and then written again. */
  private void distrust(Wanted wanted, Reason reason) {
    SegmentKey name = SegmentKey.of(wanted);
    StoredFile file = ledger.use(name);
    if (reason == Reason.MISSING) {
      // Somebody has emptied the folder, so the show's own files need writing again too.
      ledger.remove(name);
      if (file != null) {
        ledger.remove(SegmentKey.ofShow(name.show()));
        recheckSoon();
      }
    } else if (file != null && file.pieces() != null && wanted instanceof Wanted.Tiles tiles) {
      Arrays.stream(tiles.which().numbers()).forEach(file.pieces()::clear);
    }
  }

  private void recheckSoon() {
    if (!rechecks) {
      rechecks = true;
      time.after(RECHECK_MS, () -> ledger.recheck(() -> rechecks = false));
    }
  }

  private boolean hasRoomFor(long mostQueuedBytes) {
    if (used && queuedBytes >= mostQueuedBytes) {
      skippedWrites.increment();
    }
    return used && queuedBytes < mostQueuedBytes;
  }

  private static boolean has(StoredFile file, int piece) {
    return file.pieces() != null && file.pieces().get(piece);
  }

  private long nowUs() {
    return time.nowMs() * 1_000;
  }
}
