package com.lumendome.bench.load;

import com.lumendome.lab.stores.StoreRig;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.Entry.Chunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Viewers who upload chunks like a player's, each of which can be made again from its index. */
public final class TraceLoad {
  public static final int SHOWS = 10;
  private static final List<Digest> SHOW_IDS =
      IntStream.range(0, SHOWS).mapToObj(it -> Digest.of(new byte[] {(byte) it})).toList();
  private static final int SAMPLES = 100;
  private static final int SAMPLE_MS = 50;

  public final Histogram savedMs = new ConcurrentHistogram(2);
  public final AtomicLong retries = new AtomicLong();
  private final int viewers;

  public TraceLoad(int viewers) {
    this.viewers = viewers;
  }

  public static Digest show(int number) {
    return SHOW_IDS.get(number);
  }

  public Chunk chunk(int index) {
    int viewer = index % viewers;
    int number = index / viewers;
    SplittableRandom random = new SplittableRandom(index);
    double yawDeg = random.nextDouble(-180, 180);
    double pitchDeg = random.nextDouble(-20, 20);
    List<TraceChunk.Sample> samples = new ArrayList<>(SAMPLES);
    for (int i = 0; i < SAMPLES; i++) {
      yawDeg += random.nextDouble(-2, 2);
      pitchDeg += random.nextDouble(-1, 1);
      samples.add(
          new TraceChunk.Sample((number * SAMPLES + i) * SAMPLE_MS, new Pose(yawDeg, pitchDeg)));
    }
    return new Chunk(
        show(viewer % SHOWS), "v" + viewer, new TraceChunk(viewer, number, samples).encode());
  }

  /** Empty unless the chunk is, byte for byte, one of this load's. */
  public OptionalInt indexOf(Chunk chunk) {
    TraceChunk decoded = TraceChunk.decode(chunk.bytes());
    int index = Math.toIntExact(decoded.number() * (long) viewers + decoded.viewing());
    return Arrays.equals(chunk.encode(), chunk(index).encode())
        ? OptionalInt.of(index)
        : OptionalInt.empty();
  }

  /** Returns when all are saved. At a set rate, a chunk's time counts from when it was due. */
  public void upload(StoreRig rig, int chunks, int perSecond, int inFlight)
      throws InterruptedException {
    Semaphore room = new Semaphore(inFlight);
    long startNs = System.nanoTime();
    for (int index = 0; index < chunks; index++) {
      room.acquire();
      long dueNs =
          perSecond == 0 ? System.nanoTime() : startNs + index * 1_000_000_000L / perSecond;
      while (System.nanoTime() < dueNs) {
        LockSupport.parkNanos(dueNs - System.nanoTime());
      }
      save(rig, chunk(index), dueNs, room);
    }
    room.acquire(inFlight);
  }

  private void save(StoreRig rig, Chunk chunk, long dueNs, Semaphore room) {
    rig.upload(chunk)
        .thenAccept(
            result -> {
              if (result == UploadResult.RETRY) {
                retries.incrementAndGet();
                CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
                    .execute(() -> save(rig, chunk, dueNs, room));
              } else {
                savedMs.recordValue((System.nanoTime() - dueNs) / 1_000_000);
                room.release();
              }
            });
  }
}
