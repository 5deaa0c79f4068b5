package com.lumendome.edge.cache;

import static com.lumendome.media.SegmentIndex.TREES_BYTES;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Bytes;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Slabs outside the heap, so that a cache which turns over costs the collector nothing. */
final class OffHeapSlabs implements SlabPort {
  /** Slots for indexes are made 1.8 MB at a time. */
  private static final int SLOTS_A_BLOCK = 64;

  private final List<ByteBuffer> slotBlocks = new ArrayList<>();
  private final AtomicReferenceArray<ByteBuffer> buffers = new AtomicReferenceArray<>(MAX_SLABS);
  private final Executor afterReaders;

  OffHeapSlabs(Executor afterReaders) {
    this.afterReaders = afterReaders;
  }

  @Override
  public void allocate(int slab, int bytes) {
    buffers.set(slab, ByteBuffer.allocateDirect(bytes));
  }

  @Override
  public void free(int slab) {
    buffers.set(slab, null);
  }

  @Override
  public void write(int slab, int offset, Payload piece) {
    ByteBuffer bytes = ((Bytes) piece).buffer();
    buffers.get(slab).put(offset, bytes, bytes.position(), bytes.remaining());
  }

  @Override
  public Bytes read(int slab, int offset, int length, SegmentIndex index, int piece) {
    return new Bytes(buffers.get(slab).slice(offset, length));
  }

  @Override
  public Bytes copy(Payload lent) {
    return new Bytes(
        ByteBuffer.allocate(lent.length()).put(((Bytes) lent).buffer().duplicate()).flip());
  }

  @Override
  public SegmentIndex copy(SegmentIndex lodged) {
    return lodged.withTreesIn(ByteBuffer.allocate(TREES_BYTES));
  }

  @Override
  public SegmentIndex lodge(SegmentIndex index, int slot) {
    while (slotBlocks.size() <= slot / SLOTS_A_BLOCK) {
      slotBlocks.add(ByteBuffer.allocateDirect(SLOTS_A_BLOCK * TREES_BYTES));
    }
    ByteBuffer block = slotBlocks.get(slot / SLOTS_A_BLOCK);
    return index.withTreesIn(block.slice(slot % SLOTS_A_BLOCK * TREES_BYTES, TREES_BYTES));
  }

  @Override
  public ReadBuffer bufferFor(SegmentIndex index, int piece) {
    int length = Pieces.size(index, piece);
    ByteBuf pooled = ByteBufAllocator.DEFAULT.directBuffer(length, length);
    return new Pooled(pooled, pooled.nioBuffer(0, length));
  }

  @Override
  public void afterReaders(Runnable task) {
    afterReaders.execute(task);
  }

  private record Pooled(ByteBuf pooled, ByteBuffer bytes) implements ReadBuffer {
    @Override
    public Bytes payload() {
      return new Bytes(bytes);
    }

    @Override
    public void free() {
      pooled.release();
    }
  }
}
