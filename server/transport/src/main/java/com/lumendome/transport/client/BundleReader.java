package com.lumendome.transport.client;

import com.lumendome.transport.http.Bundle;
import com.lumendome.transport.http.HttpError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the answer to a {@link Bundle} apart, and ends each fetch as soon as its body is whole. */
public final class BundleReader implements AnswerReader {
  private final List<Bundler.Order> orders;
  private final @Nullable ByteBuffer[] bodies;
  private final ByteBuf head = Unpooled.buffer(Bundle.FRAME_HEAD_BYTES, Bundle.FRAME_HEAD_BYTES);
  private boolean framed;
  private Bundle.@Nullable Frame frame;
  private int leftBytes;

  public BundleReader(List<Bundler.Order> orders) {
    this.orders = orders;
    bodies = new ByteBuffer[orders.size()];
  }

  @Override
  public void begin(int status, long length) {
    framed = status == 200;
  }

  @Override
  public void take(ByteBuf bytes) throws IOException {
    while (framed && bytes.isReadable()) {
      if (frame == null) {
        head.writeBytes(bytes, Math.min(head.writableBytes(), bytes.readableBytes()));
        if (head.isWritable()) {
          return;
        }
        frame = Bundle.Frame.read(head);
        leftBytes = frame.length();
        head.clear();
      }
      fill(frame, bytes);
      frame = leftBytes == 0 ? null : frame;
    }
  }

  private void fill(Bundle.Frame current, ByteBuf bytes) throws IOException {
    require(current.line() < orders.size() && !orders.get(current.line()).body().isDone());
    if (current.status() == Bundle.NEWS) {
      require(leftBytes == 0);
      return;
    }
    Bundler.Order order = orders.get(current.line());
    ByteBuffer body = bodies[current.line()];
    if (body == null) {
      body = order.buffers().apply(AnswerReader.checked(current.bodyBytes()));
      bodies[current.line()] = body;
    }
    require(leftBytes >= 0 && leftBytes <= body.remaining());
    int count = Math.min(leftBytes, bytes.readableBytes());
    AnswerReader.move(bytes, body, count);
    leftBytes -= count;
    if (current.status() == Bundle.CUT_SHORT) {
      order.body().completeExceptionally(new IOException("an answer was cut short"));
    } else if (!body.hasRemaining() && current.status() / 100 == 2) {
      order.body().complete(body.flip());
    } else if (!body.hasRemaining()) {
      String cause = StandardCharsets.UTF_8.decode(body.flip()).toString().strip();
      order.body().completeExceptionally(new HttpError(current.status(), cause));
    }
  }

  private static void require(boolean wellFormed) throws IOException {
    if (!wellFormed) {
      throw new IOException("sent a malformed bundle");
    }
  }

  @Override
  public byte[] body() {
    return new byte[0];
  }

  @Override
  public String progress() {
    long answered = orders.stream().filter(order -> order.body().isDone()).count();
    return answered + " of " + orders.size() + " answers";
  }
}
