package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Bounds and times one disk's reads. Only {@link #readInto} and {@link #isSlow} are for any thread.
 */
final class DiskReader {
  /** What a full site asks for in 0.4 s. */
  static final int MOST_BURST_READS = 4_096;

  /** A busy disk answers a burst's read within a few ticks. One that takes this long is sick. */
  static final long BURST_PATIENCE_MS = 300;

  /** The reads for bursts that began in one tick, and how many are still under way. */
  private record Batch(long atMs, AtomicInteger open) {}

  final String name;
  volatile boolean onlySource;
  private final DiskPace pace = new DiskPace();
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final AtomicInteger burstReads = new AtomicInteger();
  private final DiskPort disk;
  private final DiskWatch watch;
  private final CacheTime time;
  private final Consumer<Runnable> inbox;
  private final DiskContents contents;
  private final Counter readBytes;
  private final Counter damagedReads;
  private volatile Batch batch;
  private volatile boolean burstAnswered;
  private boolean quick;

  DiskReader(String name, DiskPort disk, DiskContents contents, DiskTier.Tools tools) {
    this.name = name;
    this.disk = disk;
    this.contents = contents;
    time = tools.time();
    inbox = tools.inbox();
    watch = new DiskWatch("reading " + name, tools.health(), time);
    readBytes = tools.meters().counter("lumen.cache.disk.read.bytes");
    damagedReads = tools.meters().counter("lumen.cache.disk.reads.damaged");
    batch = new Batch(time.nowMs(), new AtomicInteger());
  }

  void tick() {
    long nowMs = time.nowMs();
    quick = disk.isQuick();
    if (!quick) {
      pace.tick(nowMs);
    }
    batches.add(batch);
    batch = new Batch(nowMs, new AtomicInteger());
    while (!batches.isEmpty() && batches.element().atMs + BURST_PATIENCE_MS < nowMs) {
      Batch old = batches.remove();
      if (old.open.get() > 0 && !quick && !time.wasHeldUpSince(old.atMs)) {
        pace.late();
      }
    }
    if (burstAnswered) {
      burstAnswered = false;
      watch.answered();
    }
    watch.tick(pace.isIdle() && burstReads.get() == 0 && contents.isLoaded());
  }

  boolean isSlow() {
    return pace.isSlow();
  }

  boolean isQuick() {
    return quick && !isSlow();
  }

  boolean isFailing() {
    return watch.health.isFailing();
  }

  boolean hasRoom(boolean lastResort) {
    return pace.hasRoom(lastResort);
  }

  void read(Wanted wanted, boolean urgent, long patienceMs, Consumer<Answer> reply) {
    DiskPace.Read read = pace.begin(time.nowMs() + patienceMs);
    Consumer<Answer> take =
        answer -> {
          watch.answered();
          boolean onTime = pace.end(read);
          readBytes.increment((double) answer.bytes());
          if (answer instanceof Failed failed) {
            failed(wanted, failed);
          } else if (onTime) {
            watch.health.worked();
          } else {
            watch.health.failed("reads take over " + patienceMs + " ms");
          }
          if (answer instanceof Answer.Head head && head.stored() != null) {
            contents.saw(SegmentKey.of(wanted), head.stored());
          }
          reply.accept(answer);
        };
    if (wanted instanceof Wanted.Head head && (quick || !urgent) && !isSlow()) {
      disk.readIndex(head, take);
    } else {
      disk.read(wanted, take);
    }
  }

  void readInto(Wanted.Tiles wanted, ByteBuffer[] into, Consumer<Boolean> done) {
    if (burstReads.get() >= MOST_BURST_READS) {
      done.accept(false);
      return;
    }
    AtomicInteger open = batch.open;
    burstReads.incrementAndGet();
    open.incrementAndGet();
    disk.readInto(
        wanted,
        into,
        failure -> {
          burstReads.decrementAndGet();
          open.decrementAndGet();
          burstAnswered = true;
          if (failure.isPresent()) {
            inbox.accept(() -> failed(wanted, failure.get()));
          } else {
            readBytes.increment(wanted.which().bytes(wanted.index()));
          }
          done.accept(failure.isEmpty());
        });
  }

  private void failed(Wanted wanted, Failed failed) {
    if (failed.reason() == Reason.WRONG_BYTES) {
      damagedReads.increment();
    }
    if (failed.reason() != Reason.MISSING) {
      watch.health.failed(SegmentKey.of(wanted).brief() + ": " + failed.cause());
    }
    contents.distrust(wanted, failed.reason());
  }
}
