package com.lumendome.transport.client;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/** Takes one answer as it comes, on a network thread. An exception says what the node did wrong. */
interface AnswerReader {
  /** Three times the largest pack. */
  int MAX_BODY_BYTES = 32 << 20;

  /** {@code length} is -1 if the answer does not state it. */
  void begin(int status, long length) throws IOException;

  void take(ByteBuf bytes) throws IOException;

  /** What it has kept of the body. */
  byte[] body();

  /** How far it has come, as in "3 of 5 bytes". */
  String progress();

  /** Keeps a body, which must state its length. */
  final class Whole implements AnswerReader {
    private final IntFunction<ByteBuffer> buffers;
    private ByteBuffer body = ByteBuffer.allocate(0);

    Whole() {
      this(ByteBuffer::allocate);
    }

    /** {@code buffers} gives the heap buffer for the body of a success. */
    Whole(IntFunction<ByteBuffer> buffers) {
      this.buffers = buffers;
    }

    ByteBuffer filled() {
      return body.duplicate().flip();
    }

    @Override
    public void begin(int status, long length) throws IOException {
      body =
          status / 100 == 2 ? buffers.apply(checked(length)) : ByteBuffer.allocate(checked(length));
    }

    @Override
    public void take(ByteBuf bytes) {
      move(bytes, body, bytes.readableBytes());
    }

    @Override
    public byte[] body() {
      return body.array();
    }

    @Override
    public String progress() {
      return body.position() + " of " + body.capacity() + " bytes";
    }
  }

  static int checked(long length) throws IOException {
    if (length < 0 || length > MAX_BODY_BYTES) {
      throw new IOException(
          "sent an answer of no stated length, or of over " + MAX_BODY_BYTES + " bytes");
    }
    return (int) length;
  }

  static void move(ByteBuf from, ByteBuffer onHeap, int count) {
    from.readBytes(onHeap.array(), onHeap.arrayOffset() + onHeap.position(), count);
    onHeap.position(onHeap.position() + count);
  }
}
