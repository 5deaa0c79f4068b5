package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import io.micrometer.core.instrument.Counter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Counts what one disk has yet to write, ranks what it has written, and saves its index. */
final class DiskWriter {
  /** A crash forgets the viewings since, and nothing else. */
  static final long SAVE_EVERY_MS = 30_000;

  static final Failed GIVEN_UP = refusal(Reason.REFUSED, DiskPort.HUNG.cause());

  /** What a queued write is counted as, on top of its bytes: it keeps an index in memory. */
  private static final int OVERHEAD_BYTES = 8_192;

  /** So low that any viewing of the last month outweighs it. */
  private static final double UNWATCHED_MS = -30 * EvictionOrder.HALF_LIFE_MS;

  /** Twice what a site's warmings work on at once. */
  private static final int MOST_WARMING = 64;

  /** Why pieces are written, which decides how long they stay. */
  enum Purpose {
    PLAYED,
    WARMED,
    PLACED
  }

  private final Set<Digest> writingShows = new HashSet<>();

  /** Any write makes one of these larger, and so worth less, and must not get it evicted. */
  private final SequencedSet<ExtentName> warming = new LinkedHashSet<>();

  /** Who waits for each write of pieces, by its number. */
  private final SequencedMap<Long, Waiter<Long>> waiters = new LinkedHashMap<>();

  private final AtomicLong allQueuedBytes;
  private final DiskPort disk;
  private final DiskContents contents;
  private final DiskLedger ledger;
  private final DiskWatch watch;
  private final CacheTime time;
  private final Counter skippedWrites;
  private long writes;
  private long queuedBytes;
  private long saveAtMs = Long.MAX_VALUE;

  /** How often room was made for a write that had failed. */
  private int shortages;

  /** {@code allQueuedBytes} counts for all disks together. */
  DiskWriter(
      String name,
      DiskPort disk,
      DiskContents contents,
      AtomicLong allQueuedBytes,
      DiskTier.Tools tools) {
    this.allQueuedBytes = allQueuedBytes;
    this.disk = disk;
    this.contents = contents;
    time = tools.time();
    ledger = contents.ledger;
    watch = new DiskWatch("writing " + name, tools.health(), time);
    skippedWrites = tools.meters().counter("lumen.cache.disk.writes.skipped");
  }

  void tick() {
    watch.tick(queuedBytes == 0);
    if (time.nowMs() >= saveAtMs && !isHung() && queuedBytes < DiskTier.MAX_QUEUED_WRITE_BYTES) {
      saveIndex();
    }
  }

  /** Fails the writes of pieces that it has, so that another disk can take them. */
  void giveUpWrites() {
    if (waiters.isEmpty()) {
      return;
    }
    disk.dropWrites();
    // It may hang in other work, and then only this write's answer shows that it is back.
    saveIndexSoon();
    saveIndex();
    while (!waiters.isEmpty()) {
      waiters.pollFirstEntry().getValue().failed().accept(GIVEN_UP);
    }
  }

  boolean isFailing() {
    return isHung() || watch.health.isFailing();
  }

  /** That ends when it has answered all that it has. */
  boolean isHung() {
    return watch.isHung();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  void skip() {
    skippedWrites.increment();
  }

  void saveIndexSoon() {
    saveAtMs = Math.min(saveAtMs, time.nowMs() + SAVE_EVERY_MS);
  }

  /** Does nothing unless something has changed. */
  void saveIndex() {
    if (saveAtMs != Long.MAX_VALUE && contents.isLoaded()) {
      saveAtMs = Long.MAX_VALUE;
      List<Extent> all = ledger.snapshot(time.nowMs());
      disk.saveIndex(all, queued((long) all.size() * Long.SIZE, List.of(), Waiter.nobody()));
    }
  }

  void write(Catalog catalog) {
    Digest show = catalog.manifest().id();
    if (writingShows.add(show)) {
      Consumer<Answer> reply =
          queued(
              new Answer.ShowFiles(catalog).bytes(),
              ledger.pins.displacedBy(show),
              Waiter.ifDone(written -> count(show, written, Purpose.PLAYED)));
      disk.write(catalog, reply.andThen(_ -> writingShows.remove(show)));
    }
  }

  void write(Wanted.Tiles where, List<Payload> pieces, Purpose purpose, Waiter<Long> waiter) {
    long bytes = Pieces.bytes(pieces);
    if (purpose == Purpose.WARMED) {
      warming.addLast(ExtentName.of(SegmentKey.of(where), Kind.SHARP));
      if (warming.size() > MOST_WARMING) {
        warming.removeFirst();
      }
    }
    long number = writes++;
    waiters.put(number, waiter);
    Consumer<Answer.Written> done =
        written -> {
          contents.saw(SegmentKey.of(where), written.stored());
          count(where.show(), written, purpose);
          takeWaiter(number).done().accept(bytes);
        };
    disk.write(
        where,
        pieces,
        queued(
            bytes,
            ledger.pins.displacedBy(where.show()),
            new Waiter<>(done, failed -> takeWaiter(number).failed().accept(failed))));
  }

  private Waiter<Long> takeWaiter(long write) {
    return Objects.requireNonNullElse(waiters.remove(write), Waiter.nobody());
  }

  static Failed refusal(Reason reason, String cause) {
    return new Failed(reason, "cannot write to the disk cache: " + cause);
  }

  private void count(Digest show, Answer.Written written, Purpose purpose) {
    for (Extent extent : written.extents()) {
      contents.wrote(extent, time.nowMs() + UNWATCHED_MS);
      if (purpose == Purpose.WARMED
          || warming.contains(extent.name())
          || (purpose == Purpose.PLAYED && extent.name().kind() == Kind.BASE)) {
        ledger.promote(extent.name(), time.nowMs());
      }
    }
    ledger.keepLimit(ledger.pins.displacedBy(show));
    saveIndexSoon();
  }

  /** Counts a write as queued, and returns what takes its reply. */
  private Consumer<Answer> queued(
      long bytes, List<Digest> displaced, Waiter<Answer.Written> waiter) {
    int shortagesBefore = shortages;
    countQueued(bytes + OVERHEAD_BYTES);
    return answer -> {
      countQueued(-bytes - OVERHEAD_BYTES);
      if (answer.equals(DiskPort.HUNG)) {
        skip();
        waiter.failed().accept(GIVEN_UP);
        return;
      }
      watch.answered();
      if (answer instanceof Answer.Written written) {
        watch.health.worked();
        waiter.done().accept(written);
      } else if (answer instanceof Failed failed) {
        // A write that was queued before the last deletes says nothing of the room they made.
        if (failed.reason() == Reason.DISK_FULL && shortages == shortagesBefore) {
          shortages++;
          ledger.giveUp(2 * (bytes + OVERHEAD_BYTES) + queuedBytes, displaced);
        }
        skip();
        watch.health.failed(failed.cause());
        boolean staysFull = failed.reason() == Reason.DISK_FULL && !ledger.canEvict(displaced);
        waiter
            .failed()
            .accept(refusal(staysFull ? Reason.DISK_FULL : Reason.REFUSED, failed.cause()));
      }
    };
  }

  private void countQueued(long bytes) {
    queuedBytes += bytes;
    allQueuedBytes.addAndGet(bytes);
  }
}
