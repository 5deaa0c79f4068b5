package com.lumendome.lab.sim.media;

import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cache's memory, with no bytes.
 *
 * @param afterTick runs a task after the site's tick
 */
public record PhantomSlabs(Consumer<Runnable> afterTick) implements SlabPort {
  @Override
  public void allocate(int slab, int bytes) {}

  @Override
  public void free(int slab) {}

  @Override
  public void write(int slab, int offset, Payload piece) {}

  @Override
  public Payload read(int slab, int offset, int length, SegmentIndex index, int piece) {

    return Phantom.of(index, piece);
  }

  @Override
  public Payload copy(Payload lent) {
    return lent;
  }

  @Override
  public SegmentIndex copy(SegmentIndex lodged) {
    return lodged;
  }

  @Override
  public SegmentIndex lodge(SegmentIndex index, int slot) {
    return index;
  }

  @Override
  public ReadBuffer bufferFor(SegmentIndex index, int piece) {
    return new NoBytes(read(0, 0, 0, index, piece));
  }

  @Override
  public void afterReaders(Runnable task) {
    afterTick.accept(task);
  }

  private record NoBytes(Payload payload) implements ReadBuffer {
    @Override
    public @Nullable ByteBuffer bytes() {
      return null;
    }

    @Override
    public void free() {}
  }
}
