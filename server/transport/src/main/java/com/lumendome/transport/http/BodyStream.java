package com.lumendome.transport.http;

import com.lumendome.transport.pacing.SendQueue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Writes a response's body from a handler's thread. It blocks while the client is behind, so that a
 * connection holds two pieces at most.
 */
public final class BodyStream extends OutputStream {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int STALL_TIMEOUT_S = 30;

  /** Fills all of a buffer, and keeps no hold on it. */
  public interface Filler {
    void fill(ByteBuffer buffer) throws IOException;
  }

  /** Blocks until so many bytes may leave. */
  interface Pace {
    void await(int bytes) throws IOException;
  }

  private final Function<ByteBuf, ChannelFuture> writer;
  private final Channel channel;
  private ChannelFuture previous;
  private int burstBytes = PIECE_BYTES;
  private Pace pace = _ -> {};
  private long nextAtNs = System.nanoTime();

  /** {@code writer} takes each piece, and gives the write to wait for before the next but one. */
  BodyStream(Channel channel, Function<ByteBuf, ChannelFuture> writer) {
    this.channel = channel;
    this.writer = writer;
    previous = channel.newSucceededFuture();
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    send(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  /** Sends the remaining bytes without copying them, so they must never change. */
  public void send(ByteBuffer bytes) throws IOException {
    send(Unpooled.wrappedBuffer(bytes));
  }

  /** Has the bytes put straight into the buffer that goes to the socket. */
  public void send(int length, Filler filler) throws IOException {
    ByteBuf piece = PooledByteBufAllocator.DEFAULT.directBuffer(length);
    try {
      filler.fill(piece.nioBuffer(0, length));
      send(piece.writerIndex(length).retain());
    } finally {
      piece.release();
    }
  }

  /**
   * Waits until the socket's thread has done all that it was given. Writers who take turns at this
   * cannot queue up seconds of encryption there, ahead of every other request.
   */
  public void awaitSocketThread() {
    channel.eventLoop().submit(() -> {}).awaitUninterruptibly(STALL_TIMEOUT_S, TimeUnit.SECONDS);
  }

  /** For an answer that has the link to itself. */
  void paceAt(double bytesPerSecond) {
    paceBy(
        bytesPerSecond,
        bytes -> {
          while (nextAtNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(nextAtNs - System.nanoTime());
          }
          nextAtNs += (long) (bytes * 1e9 / bytesPerSecond);
        });
  }

  void paceBy(double linkBytesPerSecond, Pace each) {
    burstBytes = Math.min(PIECE_BYTES, SendQueue.burstBytes(linkBytesPerSecond));
    pace = each;
  }

  /** Releases the piece once it has been written. */
  public void send(ByteBuf piece) throws IOException {
    try {
      while (piece.isReadable()) {
        int bytes = Math.min(burstBytes, piece.readableBytes());
        pace.await(bytes);
        ChannelFuture before = previous;
        previous = writer.apply(piece.readRetainedSlice(bytes));
        await(before);
      }
    } finally {
      piece.release();
    }
  }

  /** As {@link #await}, without a thread. */
  static void hangUpIfStalled(Channel channel, CompletableFuture<?> written) {
    if (!written.isDone()) {
      Future<?> stall =
          channel.eventLoop().schedule(() -> channel.close(), STALL_TIMEOUT_S, TimeUnit.SECONDS);
      written.thenRun(() -> stall.cancel(false));
    }
  }

  static void await(ChannelFuture written) throws IOException {
    if (!written.awaitUninterruptibly(STALL_TIMEOUT_S, TimeUnit.SECONDS) || !written.isSuccess()) {
      throw new IOException("the client has gone, or has stopped reading");
    }
  }
}
