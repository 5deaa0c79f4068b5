package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.media.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The buffers between disks and sockets, in sizes that double. The last one freed is the next one
 * used, since it may still be in the processor's cache. They are never given back: the link bounds
 * how many are in use at once. Any thread may call it. See journal/disk-to-socket.md for why it is
 * not Netty's pool.
 */
final class ReadBuffers {
  private static final int LEAST_BYTES = 1_024;

  /**
   * A tick takes these buffers, and to map memory it must wait for any thread that is having pages
   * supplied, so it maps seldom. Only what has been used takes memory.
   */
  private static final int BLOCK_BYTES = 128 * HugePages.BYTES;

  private final List<Deque<ByteBuffer>> freeBySize =
      IntStream.range(0, Integer.SIZE)
          .<Deque<ByteBuffer>>mapToObj(_ -> new ArrayDeque<>())
          .toList();

  /** What has not been cut up yet of the newest block. */
  private ByteBuffer block = ByteBuffer.allocate(0);

  record Lent(Deque<ByteBuffer> home, ByteBuffer bytes) implements ReadBuffer {
    @Override
    public Bytes payload() {
      return new Bytes(bytes);
    }

    @Override
    public void free() {
      synchronized (home) {
        home.push(bytes);
      }
    }
  }

  Lent take(int length) {
    int power = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(length, LEAST_BYTES) - 1);
    Deque<ByteBuffer> free = freeBySize.get(power);
    ByteBuffer bytes;
    synchronized (free) {
      bytes = free.poll();
    }
    return new Lent(free, (bytes == null ? cut(1 << power) : bytes).limit(length));
  }

  private synchronized ByteBuffer cut(int bytes) {
    if (block.remaining() < bytes) {
      block = HugePages.allocate(Math.max(bytes, BLOCK_BYTES));
    }
    int start = block.position();
    return block.position(start + bytes).slice(start, bytes);
  }
}
