package com.lumendome.edge.cache.machine.memory;

import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/** Keeps the hash trees of the segments in memory outside the heap. The machine's thread only. */
final class IndexSlots {

  private final Deque<Integer> free = new ArrayDeque<>();
  private final SlabPort port;

  private int count;

  /** One segment's place. */
  record Slot(SlabPort port, int number, SegmentIndex index) {
    SegmentIndex copy() {
      return port.copy(index);
    }
  }

  IndexSlots(SlabPort port) {
    this.port = port;
  }

  void moveIn(CachedSegment segment) {
    int number = free.isEmpty() ? count++ : free.pop();
    segment.slot = new Slot(port, number, port.lodge(segment.index, number));
    segment.index = segment.slot.index();
  }

  /**
   * Only a segment that somebody may still hold takes its trees back to the heap. The collector
   * finds out late that an old object is dead, so copies for all would fill the heap.
   */
  void moveOut(CachedSegment segment) {
    Slot slot = Objects.requireNonNull(segment.slot);
    if (segment.awaited) {
      segment.index = slot.copy();
    } else {
      segment.lapsed = true;
    }
    segment.slot = null;
    port.afterReaders(() -> free.push(slot.number()));
  }
}
