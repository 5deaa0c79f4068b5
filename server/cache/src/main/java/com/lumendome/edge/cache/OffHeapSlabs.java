package com.lumendome.edge.cache;

import static com.lumendome.media.SegmentIndex.TREES_BYTES;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.media.Bytes;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Slabs outside the heap, so that a cache which turns over costs the collector nothing. */
final class OffHeapSlabs implements SlabPort {
  private static final int SLOTS_A_BLOCK = HugePages.BYTES / TREES_BYTES;

  /**
   * In a virtual machine, the first touch of a gigabyte can take over a second. So another thread
   * touches up to this many slabs ahead, but no more than one for as many in use.
   */
  private static final int SLABS_AHEAD = 4;

  private final Queue<ByteBuffer> ahead = new ArrayDeque<>();
  private final Executor toucher =
      Executors.newCachedThreadPool(new DefaultThreadFactory("cache-pages", true));
  private final ReadBuffers readBuffers = new ReadBuffers();

  private final List<ByteBuffer> slotBlocks = new ArrayList<>();
  private final AtomicReferenceArray<ByteBuffer> buffers = new AtomicReferenceArray<>(MAX_SLABS);
  private final Executor afterReaders;

  OffHeapSlabs(Executor afterReaders) {
    this.afterReaders = afterReaders;
  }

  @Override
  public void allocate(int slab, int bytes) {
    while (bytes == MAX_SLAB_BYTES && ahead.size() <= Math.min(slab / SLABS_AHEAD, SLABS_AHEAD)) {
      ByteBuffer next = HugePages.allocate(bytes);
      ahead.add(next);
      toucher.execute(() -> HugePages.populate(next));
    }
    buffers.set(slab, bytes == MAX_SLAB_BYTES ? ahead.remove() : HugePages.allocate(bytes));
  }

  @Override
  public void free(int slab) {
    HugePages.discard(buffers.getAndSet(slab, null));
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
      slotBlocks.add(HugePages.allocate(HugePages.BYTES));
    }
    ByteBuffer block = slotBlocks.get(slot / SLOTS_A_BLOCK);
    return index.withTreesIn(block.slice(slot % SLOTS_A_BLOCK * TREES_BYTES, TREES_BYTES));
  }

  @Override
  public ReadBuffer bufferFor(SegmentIndex index, int piece) {
    return readBuffers.take(Pieces.size(index, piece));
  }

  @Override
  public void afterReaders(Runnable task) {
    afterReaders.execute(task);
  }
}
