package com.lumendome.edge.cache;

import com.lumendome.media.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The pieces' bytes, outside the heap, so that a cache which turns over costs the collector
 * nothing. Slabs are filled one after another, and emptied in the same order. A <em>place</em> says
 * where a piece is:
 *
 * <pre>
 * slab 16 bits | offset 22 bits | length 26 bits
 * </pre>
 *
 * <p>Any thread may {@link #read}. All else is for the cache's thread.
 */
final class Slabs {
  /** No piece is empty, so this is no place. */
  static final long NOWHERE = 0;

  private static final int OFFSET_BITS = 22;
  private static final int LENGTH_BITS = 26;
  private static final int MAX_SLABS = 1 << (Long.SIZE - OFFSET_BITS - LENGTH_BITS);
  private static final int MIN_SLAB_BYTES = 16 << 10;

  /** So that emptying one frees a small part of the whole. */
  private static final int LEAST_SLABS = 64;

  private final int slabBytes;
  private final Executor afterReaders;
  private final AtomicReferenceArray<ByteBuffer> buffers = new AtomicReferenceArray<>(MAX_SLABS);
  private final Deque<Integer> unusedNumbers = new ArrayDeque<>();
  private final Deque<Slab> filled = new ArrayDeque<>();
  private final Deque<ByteBuffer> spare = new ArrayDeque<>();
  private int numbers;
  private long filledBytes;
  private long heldBytes;

  /** One buffer, from when it is begun until it is emptied. */
  static final class Slab {
    final long begunAtMs = CacheThread.nowMs();

    /** The segments that have had pieces in it. */
    final List<Tenant> tenants = new ArrayList<>();

    private final int number;
    private final ByteBuffer buffer;
    private int end;

    private Slab(int number, ByteBuffer buffer) {
      this.number = number;
      this.buffer = buffer;
    }

    boolean holds(long place) {
      return place != NOWHERE && numberOf(place) == number;
    }
  }

  /** A segment by number, so that a slab does not keep an evicted index alive. */
  record Tenant(CachedShow show, int segment) {}

  /**
   * @param afterReaders runs a task on the cache's thread, once nobody can still be using what has
   *     been read so far
   */
  Slabs(long limitBytes, Executor afterReaders) {
    this.afterReaders = afterReaders;
    slabBytes = Math.clamp(limitBytes / LEAST_SLABS, MIN_SLAB_BYTES, 1 << OFFSET_BITS);
  }

  /** The bytes stay right until {@code afterReaders} runs a task that it is given after this. */
  Bytes read(long place) {
    int offset = (int) (place >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
    return new Bytes(buffers.get(numberOf(place)).slice(offset, lengthOf(place)));
  }

  static int lengthOf(long place) {
    return (int) place & ((1 << LENGTH_BITS) - 1);
  }

  int slabBytes() {
    return slabBytes;
  }

  /** The most that places can name, with room for slabs that wait for their readers. */
  long maxBytes() {
    return (long) slabBytes * MAX_SLABS / 2;
  }

  /** Of the slabs that hold pieces. */
  long filledBytes() {
    return filledBytes;
  }

  /** Of all slabs: those too that are spare, or wait for their readers. */
  long heldBytes() {
    return heldBytes;
  }

  /** When the oldest piece came, at the earliest. */
  long oldestMs() {
    return filled.isEmpty() ? CacheThread.nowMs() : filled.getFirst().begunAtMs;
  }

  /** Whether a piece fits in the newest slab. */
  boolean fits(int length) {
    Slab newest = filled.peekLast();
    return newest != null && length <= newest.buffer.capacity() - newest.end;
  }

  /** Whether a new slab for this piece would take no more memory. */
  boolean hasSpareFor(int length) {
    return length <= slabBytes && !spare.isEmpty();
  }

  /** Copies a piece in, and returns its place. One that is larger than a slab gets its own. */
  long write(CachedSegment segment, Bytes piece) {
    int length = piece.length();
    Slab slab = fits(length) ? filled.getLast() : begin(length);
    Tenant tenant = new Tenant(segment.show, segment.number);
    if (slab.tenants.isEmpty() || !slab.tenants.getLast().equals(tenant)) {
      slab.tenants.add(tenant);
    }
    int offset = slab.end;
    slab.buffer.put(offset, piece.buffer(), piece.buffer().position(), length);
    slab.end += length;
    return ((long) slab.number << OFFSET_BITS | offset) << LENGTH_BITS | length;
  }

  /** The caller must give up every place in it, and then {@link #recycle} it. */
  Slab takeOldest() {
    Slab oldest = filled.removeFirst();
    filledBytes -= oldest.buffer.capacity();
    return oldest;
  }

  /**
   * A usual slab is kept for good: the collector would be slow to free one, and memory would creep.
   */
  void recycle(Slab slab) {
    afterReaders.execute(
        () -> {
          buffers.set(slab.number, null);
          unusedNumbers.add(slab.number);
          if (slab.buffer.capacity() == slabBytes) {
            spare.add(slab.buffer);
          } else {
            heldBytes -= slab.buffer.capacity();
          }
        });
  }

  private Slab begin(int length) {
    ByteBuffer buffer;
    if (hasSpareFor(length)) {
      buffer = spare.remove();
    } else {
      buffer = ByteBuffer.allocateDirect(Math.max(length, slabBytes));
      heldBytes += buffer.capacity();
    }
    Slab slab = new Slab(unusedNumbers.isEmpty() ? numbers++ : unusedNumbers.remove(), buffer);
    buffers.set(slab.number, buffer);
    filled.add(slab);
    filledBytes += buffer.capacity();
    return slab;
  }

  private static int numberOf(long place) {
    return (int) (place >>> (OFFSET_BITS + LENGTH_BITS));
  }
}
