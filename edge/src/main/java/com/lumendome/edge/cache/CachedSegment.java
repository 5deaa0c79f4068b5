package com.lumendome.edge.cache;

import com.lumendome.media.Bytes;
import com.lumendome.media.SegmentIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** A segment's index, and those of its {@link Pieces} that are in memory. */
final class CachedSegment {
  final CachedShow show;
  final int number;
  final SegmentIndex index;

  /** For each piece its place and its last use, side by side: a lookup needs both. */
  private final AtomicLongArray pieces = new AtomicLongArray(2 * Pieces.IN_SEGMENT);

  /** Where each piece is in the segment's file, or 0. Written by the disk's thread. */
  final AtomicIntegerArray diskOffsets;

  // Raised by the site's thread, and lowered by the cache's once the piece has come or failed.
  final Flags missed = new Flags(Pieces.IN_SEGMENT);
  final Flags expected = new Flags(Pieces.IN_SEGMENT);

  /** The cache's thread has yet to look at a raised flag. */
  final AtomicBoolean unread = new AtomicBoolean();

  /** A hint for eviction, from any thread. */
  volatile long usedAtMs;

  /** The cache's thread only. */
  final Map<Integer, Batch> running = new HashMap<>();

  /** The fetch that will bring some pieces. */
  record Batch(Pieces pieces, Fetch<List<Bytes>> fetch) {}

  CachedSegment(CachedShow show, int number, SegmentIndex index, int[] diskOffsets) {
    this.show = show;
    this.number = number;
    this.index = index;
    this.diskOffsets = new AtomicIntegerArray(diskOffsets);
  }

  void touch(int piece, long nowMs) {
    if (usedAtMs < nowMs) {
      usedAtMs = nowMs;
    }
    pieces.setOpaque(2 * piece + 1, nowMs);
  }

  long usedAtMs(int piece) {
    return pieces.getOpaque(2 * piece + 1);
  }

  boolean has(int piece) {
    return place(piece) != Slabs.NOWHERE;
  }

  /** Where a piece is in the {@link Slabs}. */
  long place(int piece) {
    return pieces.get(2 * piece);
  }

  /** The cache's thread only. */
  void place(int piece, long place) {
    pieces.setRelease(2 * piece, place);
  }

  void lowerFlags(int piece) {
    missed.lower(piece);
    expected.lower(piece);
  }
}
