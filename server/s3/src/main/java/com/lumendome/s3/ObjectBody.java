package com.lumendome.s3;

import com.lumendome.transport.http.ByteRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.function.Consumer;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The body of one GET. The SDK's own stream reads all that is left when it is closed, to keep its
 * connection, so a bucket would go on sending what a site has given up on. This one hangs up.
 */
final class ObjectBody extends InputStream implements ReadableByteChannel {
  /** The JDK's own steps of 2 and 8 kB would each be a call to the socket. */
  private static final int STEP_BYTES = 128 << 10;

  final ByteRange range;

  private final ResponseInputStream<GetObjectResponse> body;
  private long leftBytes;
  private boolean open = true;

  ObjectBody(ResponseInputStream<GetObjectResponse> body, ByteRange range) {
    this.body = body;
    this.range = range;
    Long length = body.response().contentLength();
    leftBytes = length == null ? 0 : length;
  }

  @Override
  public int read() throws IOException {
    int value = body.read();
    leftBytes -= value < 0 ? 0 : 1;
    return value;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = body.read(into, offset, length);
    leftBytes -= Math.max(0, count);
    return count;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return step(into.remaining(), into::put);
  }

  @Override
  public long skip(long bytes) throws IOException {
    return Math.max(0, step(bytes, _ -> {}));
  }

  private int step(long mostBytes, Consumer<ByteBuffer> taker) throws IOException {
    int length = Math.clamp(mostBytes, 0, STEP_BYTES);
    ByteBuf scratch = PooledByteBufAllocator.DEFAULT.heapBuffer(length);
    try {
      int count = read(scratch.array(), scratch.arrayOffset(), length);
      taker.accept(scratch.nioBuffer(0, Math.max(0, count)));
      return count;
    } finally {
      scratch.release();
    }
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() throws IOException {
    open = false;
    if (leftBytes > 0) {
      body.abort();
    } else {
      body.close();
    }
  }
}
