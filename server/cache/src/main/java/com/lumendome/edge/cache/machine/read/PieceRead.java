package com.lumendome.edge.cache.machine.read;

import com.lumendome.edge.cache.machine.disk.StoredSegment;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.ReadBuffer;
import com.lumendome.edge.cache.machine.port.SlabPort;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.media.Payload;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One piece on its way from the disk to one viewer. The site's thread starts it, a disk's thread
 * ends it, and the viewer's writer frees its buffer with the last byte. If the viewer is never sent
 * that, the machine's thread frees it. So nobody else has to keep count of it.
 */
final class PieceRead {
  /** A second. Ticks are counted, not time, so that a frozen process loses nothing. */
  private static final int UNUSED_TICKS = 40;

  /** A read that two ticks have found under way has taken 25 ms or more. */
  private static final int LATE_TICKS = 2;

  private enum State {
    SOLD,
    READING,
    /** Nobody waits for it, but the buffer is still the disk's. */
    GIVEN_UP,
    READ,
    OVER
  }

  final CachedSegment segment;
  final StoredSegment stored;
  final int piece;
  private final DiskReads reads;
  private final ReadWindow window;
  private final int size;
  private volatile State state = State.SOLD;
  private @Nullable ReadBuffer buffer;
  private boolean inWindow = true;
  private int unusedTicks;
  private int readingTicks;

  PieceRead(
      DiskReads reads, ReadWindow window, CachedSegment segment, StoredSegment stored, int piece) {
    this.reads = reads;
    this.window = window;
    this.segment = segment;
    this.stored = stored;
    this.piece = piece;
    size = Pieces.size(segment.index, piece);
    window.enter(size);
  }

  Slice whole() {
    return new Slice(this, 0, size);
  }

  /** Returns the buffer to fill, or null if the read has been started before or has lapsed. */
  synchronized @Nullable ReadBuffer start(SlabPort buffers) {
    if (state != State.SOLD) {
      return null;
    }
    buffer = buffers.bufferFor(segment.index, piece);
    state = State.READING;
    unusedTicks = 0;
    return buffer;
  }

  synchronized void ended(boolean right) {
    leaveWindow();
    if (right && state == State.READING) {
      state = State.READ;
    } else {
      free();
    }
  }

  /** Returns whether it needs no more ticks. */
  synchronized boolean tick() {
    boolean withDisk = state == State.READING || state == State.GIVEN_UP;
    if (withDisk && ++readingTicks >= LATE_TICKS) {
      window.late(size);
    }
    if (++unusedTicks < UNUSED_TICKS) {
      return state == State.OVER;
    }
    leaveWindow();
    if (withDisk) {
      state = State.GIVEN_UP;
    } else {
      free();
    }
    return true;
  }

  private synchronized @Nullable Payload take(int offset, int length) {
    if (state == State.READ && buffer != null) {
      unusedTicks = 0;
      return length == size ? buffer.payload() : buffer.payload().slice(offset, length);
    }
    if (state == State.READING) {
      state = State.GIVEN_UP;
    }
    reads.lost(this, length);
    return null;
  }

  private synchronized void sent() {
    if (state == State.READ) {
      free();
    }
  }

  private void leaveWindow() {
    if (inWindow) {
      inWindow = false;
      window.leave(size);
    }
  }

  private void free() {
    state = State.OVER;
    if (buffer != null) {
      buffer.free();
      buffer = null;
    }
  }

  /** What one message carries of the piece. */
  record Slice(PieceRead read, int offset, int length) implements PendingPayload {
    @Override
    public Slice slice(int from, int count) {
      Objects.checkFromIndexSize(from, count, length);
      return count == length ? this : new Slice(read, offset + from, count);
    }

    @Override
    public void startAll(List<PendingPayload> burst) {
      read.reads.start(burst);
    }

    @Override
    public boolean isReading() {
      return read.state == State.READING;
    }

    @Override
    public @Nullable Payload take() {
      return read.take(offset, length);
    }

    @Override
    public void release() {
      if (offset + length == read.size) {
        read.sent();
      }
    }
  }
}
