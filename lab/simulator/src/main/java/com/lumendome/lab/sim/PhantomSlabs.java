package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A cache's memory, with no bytes.
 *
 * @param afterTick runs a task after the site's tick
 * @param reads hears of each piece that is read
 */
record PhantomSlabs(Consumer<Runnable> afterTick, ObjIntConsumer<SegmentIndex> reads)
    implements SlabPort {
  @Override
  public void allocate(int slab, int bytes) {}

  @Override
  public void free(int slab) {}

  @Override
  public void write(int slab, int offset, Payload piece) {}

  @Override
  public Payload read(int slab, int offset, int length, SegmentIndex index, int piece) {
    reads.accept(index, piece);
    return Phantom.of(index, piece);
  }

  @Override
  public Payload copy(Payload lent) {
    return lent;
  }

  @Override
  public void afterReaders(Runnable task) {
    afterTick.accept(task);
  }
}
