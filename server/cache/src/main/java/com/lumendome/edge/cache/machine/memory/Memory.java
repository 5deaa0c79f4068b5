package com.lumendome.edge.cache.machine.memory;

import static com.lumendome.edge.cache.machine.memory.Slabs.NOWHERE;

import com.lumendome.edge.cache.machine.memory.Slabs.Slab;
import com.lumendome.edge.cache.machine.memory.Slabs.Tenant;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what is in memory within its limit. Pieces leave in the order they came, but one that was
 * used lately, or is awaited, goes round again. A policy that admits by frequency would turn away
 * exactly what was read ahead. The machine's thread only, but for {@link #lend}.
 */
public final class Memory {
  /** The most that a segment takes of the heap: its sizes, its PSNRs and its pieces' places. */
  private static final int SEGMENT_HEAP_BYTES = 10_000;

  /** With its hash trees, which lie outside the heap. */
  public static final int SEGMENT_BYTES = SEGMENT_HEAP_BYTES + SegmentIndex.TREES_BYTES;

  /** Any edge's heap has this much room for segments, however small its share is. */
  private static final long LEAST_HEAP_BYTES = 64 << 20;

  /** An index with no piece in memory goes when nobody has wanted it for this long. */
  private static final long IDLE_INDEX_MS = 2_000;

  /** Any other segment goes after this, or every show ever played would keep its catalog open. */
  private static final long IDLE_SEGMENT_MS = 600_000;

  /** What is read far ahead is on disk too, so under pressure it goes before what is in use. */
  private static final long AHEAD_AGE_MS = 10_000;

  /** Kept empty: an emptied slab waits about a tick for its readers, and fetches keep coming. */
  private static final double RESERVE_SHARE = 0.04;

  /** A busy site keeps what comes in this time, but at most the share below. */
  private static final double RESERVE_MS = 250;

  private static final double MOST_RESERVE_SHARE = 0.25;

  private static final int LEAST_RESERVE_SLABS = 4;

  /** Of one slab, the most that goes round again, so that emptying it always makes room. */
  private static final double KEPT_SHARE = 0.75;

  /** Evicting indexes looks at all of them, so it frees this much of their limit at once. */
  private static final double INDEX_STEP = 0.1;

  private static final long INDEX_SWEEP_MS = 1_000;

  /** Slabs are never given back, so a small audience takes only these: the disk has the rest. */
  private static final long IDLE_BYTES = 16 << 20;

  /** Three seconds of one viewer's tiles at the top level, and its base layer read ahead. */
  private static final long BYTES_A_VIEWER = 16 << 20;

  /** Of the limit, what may be read ahead. Sharp tiles come three times as fast, and evict it. */
  private static final double AHEAD_SHARE = 0.25;

  private final long limitBytes;
  private final long heapBytes;
  private final long reserveBytes;
  private final SlabPort port;
  private final CacheTime time;
  private final Slabs slabs;
  private final IndexSlots slots;
  private final Set<CachedSegment> resident = new LinkedHashSet<>();
  private final AtomicLong bytes = new AtomicLong();
  private final Counter evictedBytes;
  private final Counter skippedBytes;
  private long sweptAtMs;
  private long tickedAtMs;
  private double recentBytes;
  private long busyReserveBytes;

  /** Pieces that came before this have been evicted, unless they were in use. */
  private long evictedUpToMs;

  /** It never falls, so that slabs are not freed and taken again as indexes come and go. */
  private long mostIndexBytes;

  private long audienceBytes = Long.MAX_VALUE;
  private double aheadS = Double.POSITIVE_INFINITY;

  /** A segment, and its last use when it was looked at: a sort needs keys that stand still. */
  private record Use(CachedSegment segment, long atMs) {}

  public Memory(CacheLimits limits, SlabPort port, CacheTime time, MeterRegistry meters) {
    this.port = port;
    this.time = time;
    slabs = new Slabs(limits.memoryBytes(), port, time);
    slots = new IndexSlots(port);
    limitBytes = Math.min(limits.memoryBytes(), slabs.maxBytes());
    heapBytes = Math.min(limits.heapBytes(), limitBytes / 2);
    reserveBytes =
        Math.max(
            (long) (limitBytes * RESERVE_SHARE), (long) LEAST_RESERVE_SLABS * slabs.slabBytes());
    meters.gauge("lumen.cache.memory.bytes", bytes);
    meters.gauge("lumen.cache.memory.slab.bytes", slabs, Slabs::heldBytes);
    evictedBytes = meters.counter("lumen.cache.memory.evicted.bytes");
    skippedBytes = meters.counter("lumen.cache.memory.skipped.bytes");
  }

  /**
   * Lets the pieces fill what so many viewers need, or the slabs that are already full.
   *
   * @param baseBytesPerSecond at which they play base layers, each segment counting once
   */
  public void follow(double viewers, long baseBytesPerSecond) {
    aheadS = AHEAD_SHARE * limitBytes / baseBytesPerSecond;
    long kept = Math.min(audienceBytes, slabs.filledBytes());
    audienceBytes = Math.max(kept, (long) (IDLE_BYTES + BYTES_A_VIEWER * viewers));
  }

  /** For how many seconds ahead of every viewer it has room for the base layer. */
  public double aheadS() {
    return aheadS;
  }

  public void tick() {
    long nowMs = time.nowMs();
    recentBytes *= Math.exp((tickedAtMs - nowMs) / RESERVE_MS);
    busyReserveBytes = (long) Math.min(recentBytes, MOST_RESERVE_SHARE * slabLimitBytes());
    tickedAtMs = nowMs;
    if (nowMs - sweptAtMs >= INDEX_SWEEP_MS) {
      sweptAtMs = nowMs;
      resident.stream().filter(this::isStale).toList().forEach(this::drop);
      bytes.set(slabs.filledBytes() + indexBytes());
    }
  }

  /** A piece where it lies, for a reader that {@link SlabPort#afterReaders} waits for. */
  public @Nullable Payload lend(CachedSegment segment, int piece) {
    long place = segment.place(piece);
    return place == NOWHERE ? null : slabs.read(place, segment.index, piece);
  }

  /** A piece that is in memory, for the caller to keep. */
  public Payload copy(CachedSegment segment, int piece) {
    return port.copy(slabs.read(segment.place(piece), segment.index, piece));
  }

  public void add(CachedSegment segment, boolean farAhead) {
    if (indexBytes() + SEGMENT_BYTES > indexLimitBytes()) {
      resident.stream()
          .map(held -> new Use(held, held.usedAtMs))
          .sorted(Comparator.comparingLong(Use::atMs))
          .limit((long) Math.ceil(resident.size() * INDEX_STEP))
          .toList()
          .forEach(use -> drop(use.segment()));
    }
    segment.usedAtMs = time.nowMs() - (farAhead ? AHEAD_AGE_MS : 0);
    slots.moveIn(segment);
    resident.add(segment);
    mostIndexBytes = Math.max(mostIndexBytes, indexBytes());
    segment.show.resident++;
    segment.show.segments.set(segment.number, segment);
    makeRoom();
  }

  /** Does nothing if the segment has been evicted meanwhile. */
  public void add(CachedSegment segment, Pieces which, List<Payload> pieces) {
    if (!resident.contains(segment)) {
      return;
    }
    if (which.sharp()) {
      segment.usedAtMs = time.nowMs();
    }
    for (int i = 0; i < pieces.size(); i++) {
      if (!put(segment, which.numbers()[i], pieces.get(i))) {
        skippedBytes.increment(pieces.get(i).length());
      }
    }
    makeRoom();
  }

  public void drop(ResidentShow show) {
    resident.stream().filter(held -> held.show.equals(show)).toList().forEach(this::drop);
    makeRoom();
  }

  /** If the reserve has run out, a sharp tile is left out. The site will ask for it again. */
  private boolean put(CachedSegment segment, int piece, Payload content) {
    int length = content.length();
    recentBytes += length;
    boolean room =
        piece == Pieces.BASE
            || slabs.fits(length)
            || slabs.hasSpareFor(length)
            || slabs.heldBytes() + slabs.slabBytes() <= slabLimitBytes();
    segment.place(piece, room ? slabs.write(segment, piece, content) : NOWHERE);
    return room;
  }

  private void makeRoom() {
    long spareBytes = Math.max(reserveBytes, busyReserveBytes);
    while (slabs.filledBytes()
        > Math.max(slabs.slabBytes(), Math.min(audienceBytes, slabLimitBytes() - spareBytes))) {
      empty(slabs.takeOldest());
      evictedUpToMs = slabs.oldestMs();
    }
    bytes.set(slabs.filledBytes() + indexBytes());
  }

  private void empty(Slab slab) {
    long lateMs = (slab.begunAtMs + time.nowMs()) / 2;
    long keepBytes = (long) (slabs.slabBytes() * KEPT_SHARE);
    long evicted = 0;
    for (Tenant tenant : slab.tenants) {
      CachedSegment segment = tenant.show().segments.get(tenant.segment());
      int piece = tenant.piece();
      if (segment != null && slab.holds(segment.place(piece))) {
        long place = segment.place(piece);
        int length = Slabs.lengthOf(place);
        if (segment.usedAtMs(piece) > lateMs
            && length <= keepBytes
            && put(segment, piece, slabs.read(place, segment.index, piece))) {
          keepBytes -= length;
        } else {
          segment.place(piece, NOWHERE);
          evicted += length;
        }
      }
    }
    slabs.recycle(slab, slabLimitBytes() + reserveBytes);
    evictedBytes.increment((double) evicted);
  }

  private boolean isStale(CachedSegment segment) {
    boolean onlyAnIndex = !segment.has(Pieces.BASE) && !segment.hasHadSharp();
    return segment.isUnwantedSince(
        onlyAnIndex && segment.isOnDisk(Pieces.BASE)
            ? time.nowMs() - IDLE_INDEX_MS
            : Math.max(evictedUpToMs - IDLE_INDEX_MS, time.nowMs() - IDLE_SEGMENT_MS));
  }

  private void drop(CachedSegment segment) {
    resident.remove(segment);
    segment.show.resident--;
    segment.show.segments.set(segment.number, null);
    slots.moveOut(segment);
    // A fetch may still hold the segment, and its slabs will no longer find it.
    long evicted = SEGMENT_BYTES;
    for (int piece = 0; piece < segment.placesKnown(); piece++) {
      evicted += Slabs.lengthOf(segment.place(piece));
      segment.place(piece, NOWHERE);
    }
    evictedBytes.increment((double) evicted);
  }

  private long indexBytes() {
    return (long) resident.size() * SEGMENT_BYTES;
  }

  private long indexLimitBytes() {
    long byHeap = Math.max(heapBytes, LEAST_HEAP_BYTES) / SEGMENT_HEAP_BYTES * SEGMENT_BYTES;
    return Math.min(byHeap, limitBytes * 2 / 3);
  }

  private long slabLimitBytes() {
    return limitBytes - mostIndexBytes;
  }
}
