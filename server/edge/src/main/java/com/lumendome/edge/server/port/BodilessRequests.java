package com.lumendome.edge.server.port;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import org.jspecify.annotations.Nullable;

/**
 * Collects an upgrade request, and leaves every answer to {@link Handshake}, which gives one and
 * hangs up. Netty's aggregator would itself answer {@code Expect} and a body, any number of times.
 */
final class BodilessRequests extends HttpObjectAggregator {
  BodilessRequests() {
    super(0);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
    return null;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpRequest failed =
        new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.GET, "/");
    failed.setDecoderResult(DecoderResult.failure(new TooLongFrameException("a body")));
    context.fireChannelRead(failed);
  }
}
