package com.lumendome.transport.http;

import com.lumendome.transport.peers.Membership;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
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
    return answer;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized)
      throws Exception {
    hangUpIfNotReading();
    super.handleOversizedMessage(context, oversized);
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
