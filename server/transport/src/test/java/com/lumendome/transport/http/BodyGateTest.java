package com.lumendome.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BodyGateTest {
  private static final class CountingAllocator extends AbstractByteBufAllocator {
    long bytes;

    @Override
    protected ByteBuf newHeapBuffer(int capacity, int most) {
      bytes += capacity;
      return Unpooled.buffer(capacity, most);
    }

    @Override
    protected ByteBuf newDirectBuffer(int capacity, int most) {
      return newHeapBuffer(capacity, most);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }

  @Test
  void aBodyThatComesByteByByteKeepsFewOfItsPiecesAndIsCopiedOnlyAFewTimes() {
    byte[] body = new byte[8_000];
    new Random(1).nextBytes(body);
    ByteBuf wire = Unpooled.wrappedBuffer(body);
    CountingAllocator copies = new CountingAllocator();
    EmbeddedChannel channel = new EmbeddedChannel(new BodyGate(() -> null, _ -> {}));
    channel.config().setAllocator(copies);

    channel.writeInbound(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"));
    while (wire.isReadable()) {
      channel.writeInbound(new DefaultHttpContent(wire.readRetainedSlice(1)));
      assertThat(wire.refCnt()).isLessThanOrEqualTo(17);
    }
    channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);

    FullHttpRequest whole = channel.readInbound();
    assertThat(ByteBufUtil.getBytes(whole.content())).isEqualTo(body);
    assertThat(copies.bytes).isLessThan(20L * body.length);
    whole.release();
  }
}
