package com.lumendome.node.http;

import com.lumendome.node.net.Membership;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects a request's body, but holds only a small one for a caller who is not yet known. */
final class BodyGate extends HttpObjectAggregator {
  /** The largest order of tickets. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int MAX_STRANGER_BYTES = 8_192;

  private final Supplier<Membership> membership;

  BodyGate(Supplier<Membership> membership) {
    super(MAX_BYTES);
    this.membership = membership;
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
