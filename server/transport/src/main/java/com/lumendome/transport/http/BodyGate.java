package com.lumendome.transport.http;

import com.lumendome.transport.peers.Membership;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects a request's body, but holds only a small one for a caller who is not yet known. */
final class BodyGate extends HttpObjectAggregator {
  /** The largest order of tickets. */
  private static final int MAX_BYTES = 1 << 20;

  static final int MAX_STRANGER_BYTES = 8_192;

  /** Each piece keeps the whole buffer that it came in, until they are copied into one. */
  private static final int MAX_PIECES = 16;

  /** Of such copies and pieces, before the whole body is copied. */
  private static final int MAX_PARTS = 64;

  private final Supplier<Membership> membership;
  private final IntConsumer collected;
  private int pieces;

  /** {@code collected} hears how many bytes of the body there are so far. */
  BodyGate(Supplier<Membership> membership, IntConsumer collected) {
    super(MAX_BYTES);
    setMaxCumulationBufferComponents(MAX_PARTS);
    this.membership = membership;
    this.collected = collected;
  }

  @Override
  protected void aggregate(FullHttpMessage whole, HttpContent piece) throws Exception {
    super.aggregate(whole, piece);
    if (++pieces % MAX_PIECES == 0) {
      CompositeByteBuf body = (CompositeByteBuf) whole.content();
      int newest = Math.min(MAX_PIECES, body.numComponents());
      body.consolidate(body.numComponents() - newest, newest);
    }
    collected.accept(whole.content().readableBytes());
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
    Object answer = super.newContinueResponse(start, maxContentLength, pipeline);
    if (answer != null) {
      hangUpIfNotReading();
    }
    if (answer instanceof FullHttpResponse empty
        && empty.status().equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE)) {
      empty.release();
      return tooLarge();
    }
    return answer;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    hangUpIfNotReading();
    // The rest of a body of known length is skipped, so that its sender gets to read the answer.
    boolean goesOn = !(oversized instanceof FullHttpMessage) && HttpUtil.isKeepAlive(oversized);
    FullHttpResponse answer = tooLarge();
    HttpUtil.setKeepAlive(answer, goesOn);
    var _ =
        context
            .writeAndFlush(answer)
            .addListener(
                goesOn ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
  }

  private static FullHttpResponse tooLarge() {
    String line =
        "a body has at most %d bytes, or %d with its length stated if the caller has no token or certificate\n"
            .formatted(MAX_BYTES, MAX_STRANGER_BYTES);
    FullHttpResponse answer =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            Unpooled.copiedBuffer(line, StandardCharsets.UTF_8));
    answer.headers().set(HttpHeaderNames.CONTENT_TYPE, "text/plain; charset=utf-8");
    HttpUtil.setContentLength(answer, answer.content().readableBytes());
    return answer;
  }

  /** The aggregator writes its own answers without waiting, so unread ones would pile up. */
  private void hangUpIfNotReading() {
    if (!ctx().channel().isWritable()) {
      // TLS takes seconds to close while its last words are not read.
      ctx().channel().config().setAutoRead(false);
      ctx().close();
    }
  }

  @Override
  protected boolean isContentLengthInvalid(HttpMessage start, int maxContentLength) {
    Membership known = membership.get();
    boolean large =
        HttpUtil.isTransferEncodingChunked(start)
            || super.isContentLengthInvalid(start, MAX_STRANGER_BYTES);
    return super.isContentLengthInvalid(start, maxContentLength)
        || (large
            && !Callers.admits(Access.NODE_OR_TICKETS, known, ctx().channel(), start.headers()));
  }
}
