package com.lumendome.edge.cache.machine.memory;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Where the pieces' bytes lie. Slabs are filled one after another, and emptied in the same order. A
 * <em>place</em> says where a piece is:
 *
 * <pre>
 * slab 16 bits | offset 22 bits | length 26 bits
 * </pre>
 *
 * <p>Any thread may {@link #read}. All else is for the machine's thread.
 */
final class Slabs {
  /** No piece is empty, so this is no place. */
  static final long NOWHERE = 0;

  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(SlabPort.MAX_SLAB_BYTES);
  private static final int LENGTH_BITS = 26;
  private static final int MIN_SLAB_BYTES = 16 << 10;

  /** So that emptying one frees a small part of the whole. */
  private static final int LEAST_SLABS = 64;

  private final int slabBytes;
  private final SlabPort bytes;
  private final CacheTime time;
  private final Deque<Integer> unusedNumbers = new ArrayDeque<>();
  private final Deque<Slab> filled = new ArrayDeque<>();
  private final Deque<Integer> spare = new ArrayDeque<>();
  private int numbers;
  private long filledBytes;

  /** The meters' thread reads it. */
  private final AtomicLong heldBytes = new AtomicLong();

  /** One buffer, from when it is begun until it is emptied. */
  static final class Slab {
    final long begunAtMs;

    /** The pieces that have been put in it. */
    final List<Tenant> tenants = new ArrayList<>();

    private final int number;
    private final int capacity;
    private int end;

    private Slab(int number, int capacity, long begunAtMs) {
      this.number = number;
      this.capacity = capacity;
      this.begunAtMs = begunAtMs;
    }

    boolean holds(long place) {
      return place != NOWHERE && numberOf(place) == number;
    }
  }

  /** A piece by numbers, so that a slab does not keep an evicted index alive. */
  record Tenant(ResidentShow show, int segment, int piece) {}

  Slabs(long limitBytes, SlabPort bytes, CacheTime time) {
    this.bytes = bytes;
    this.time = time;
    slabBytes = Math.clamp(limitBytes / LEAST_SLABS, MIN_SLAB_BYTES, SlabPort.MAX_SLAB_BYTES);
  }

  /**
   * The bytes stay right until {@link SlabPort#afterReaders} runs a task that it is given later.
   */
  Payload read(long place, SegmentIndex index, int piece) {
    int offset = (int) (place >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
    return bytes.read(numberOf(place), offset, lengthOf(place), index, piece);
  }

  static int lengthOf(long place) {
    return (int) place & ((1 << LENGTH_BITS) - 1);
  }

  int slabBytes() {
    return slabBytes;
  }

  /** The most that places can name, with room for slabs that wait for their readers. */
  long maxBytes() {
    return (long) slabBytes * SlabPort.MAX_SLABS / 2;
  }

  /** Of the slabs that hold pieces. */
  long filledBytes() {
    return filledBytes;
  }

  /** Of all slabs: those too that are spare, or wait for their readers. */
  long heldBytes() {
    return heldBytes.get();
  }

  /** When the oldest piece came, at the earliest. */
  long oldestMs() {
    return filled.isEmpty() ? time.nowMs() : filled.getFirst().begunAtMs;
  }

  /** Whether a piece fits in the newest slab. */
  boolean fits(int length) {
    Slab newest = filled.peekLast();
    return newest != null && length <= newest.capacity - newest.end;
  }

  /** Whether a new slab for this piece would take no more memory. */
  boolean hasSpareFor(int length) {
    return length <= slabBytes && !spare.isEmpty();
  }

  /** Copies a piece in, and returns its place. One that is larger than a slab gets its own. */
  long write(CachedSegment segment, int number, Payload piece) {
    int length = piece.length();
    Slab slab = fits(length) ? filled.getLast() : begin(length);
    slab.tenants.add(new Tenant(segment.show, segment.number, number));
    int offset = slab.end;
    bytes.write(slab.number, offset, piece);
    slab.end += length;
    return ((long) slab.number << OFFSET_BITS | offset) << LENGTH_BITS | length;
  }

  /** The caller must give up every place in it, and then {@link #recycle} it. */
  Slab takeOldest() {
    Slab oldest = filled.removeFirst();
    filledBytes -= oldest.capacity;
    return oldest;
  }

  /**
   * A usual slab is kept, unless all of them take more than {@code mostBytes}: the collector would
   * be slow to free one, and memory would creep.
   */
  void recycle(Slab slab, long mostBytes) {
    bytes.afterReaders(
        () -> {
          if (slab.capacity == slabBytes && heldBytes() <= mostBytes) {
            spare.add(slab.number);
          } else {
            bytes.free(slab.number);
            unusedNumbers.add(slab.number);
            heldBytes.addAndGet(-slab.capacity);
          }
        });
  }

  private Slab begin(int length) {
    int capacity = Math.max(length, slabBytes);
    int number;
    if (hasSpareFor(length)) {
      number = spare.remove();
    } else {
      number = unusedNumbers.isEmpty() ? numbers++ : unusedNumbers.remove();
      bytes.allocate(number, capacity);
      heldBytes.addAndGet(capacity);
    }
    filled.add(new Slab(number, capacity, time.nowMs()));
    filledBytes += capacity;
    return filled.getLast();
  }

  private static int numberOf(long place) {
    return (int) (place >>> (OFFSET_BITS + LENGTH_BITS));
  }
}
