package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;

/** The bytes behind {@code Slabs}. */
public interface SlabPort {
  /** Slabs are numbered below this. */
  int MAX_SLABS = 1 << 16;

  /** But for one that holds a single larger piece. */
  int MAX_SLAB_BYTES = 4 << 20;

  void allocate(int slab, int bytes);

  void free(int slab);

  void write(int slab, int offset, Payload piece);

  /** Lends a piece where it lies. The site's thread calls it too. */
  Payload read(int slab, int offset, int length, SegmentIndex index, int piece);

  /** What was lent, for the caller to keep. */
  Payload copy(Payload lent);

  /** The same index with its hash trees in a numbered slot, until that is given to another. */
  SegmentIndex lodge(SegmentIndex index, int slot);

  /** An index that was lodged or lent, for the caller to keep. */
  SegmentIndex copy(SegmentIndex lodged);

  /** Any thread may call it. */
  ReadBuffer bufferFor(SegmentIndex index, int piece);

  /** Hands the machine a task once nobody can still be using what has been lent so far. */
  void afterReaders(Runnable task);
}
