package com.lumendome.node.http;

import com.lumendome.node.fill.Urgency;
import com.lumendome.node.net.Hangup;
import com.lumendome.node.net.Membership;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the requests of one connection from {@link Routes}, in order. */
public final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {

  private static final int IDLE_TIMEOUT_S = 60;

  /** A client of version 0.5.0 would take status 102 for the answer. */
  private record Client(Channel channel, boolean takesNews) implements Request.Caller {
    @Override
    public boolean hasHungUp() {
      return !channel.isActive();
    }

    @Override
    public void reassure() {
      if (takesNews && channel.isWritable()) {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.PROCESSING));
      }
    }
  }

  private final Routes routes;
  private final Supplier<Membership> membership;

  // Owned by the channel's thread.
  private CompletableFuture<?> lastAnswer = CompletableFuture.completedFuture(null);
  private int unanswered;

  /** For a pipeline that already decodes and aggregates requests. */
  public HttpConnection(Routes routes, Supplier<Membership> membership) {
    this.routes = routes;
    this.membership = membership;
  }

  public static void install(ChannelPipeline pipeline, Routes routes, Supplier<Membership> known) {
    pipeline.addFirst(new ReadGate());
    pipeline.addLast(
        new HttpServerCodec(),
        new HttpServerKeepAliveHandler(),
        new BodyGate(known),
        // Behind the aggregator, so that a request sent a byte at a time counts as idle.
        new IdleStateHandler(0, 0, IDLE_TIMEOUT_S),
        new HttpConnection(routes, known),
        Hangup.ON_ERROR);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent) || unanswered == 0) {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    Channel channel = context.channel();
    RouteCall call = admit(channel, request);
    boolean withBody = !request.method().equals(HttpMethod.HEAD);
    unanswered++;
    // A client that sends ahead of its answers waits in its own socket, not in our memory.
    channel.config().setAutoRead(unanswered < 2);
    lastAnswer =
        lastAnswer
            .thenCompose(_ -> call.start(response -> write(channel, response, withBody)))
            .thenRunAsync(() -> channel.config().setAutoRead(--unanswered < 2), context.executor());
  }

  private RouteCall admit(Channel channel, FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return new RouteCall(
          Response.text(400, "the request is malformed or too long")
              .withHeader("connection", "close"));
    }
    return RouteCall.of(
        routes,
        request,
        new Client(channel, request.headers().contains(Urgency.HEADER)),
        access -> Callers.authorize(access, membership.get(), channel, request.headers()));
  }

  private static void write(Channel channel, Response response, boolean withBody) {
    if (!RouteCall.tryToWrite(response, () -> send(channel, response, withBody))) {
      channel.close();
    }
  }

  private static void send(Channel channel, Response response, boolean withBody)
      throws IOException {
    HttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    response.headers().forEach(head.headers()::set);
    head.headers().set("x-content-type-options", "nosniff");
    if (response.length() < 0) {
      HttpUtil.setTransferEncodingChunked(head, true);
    } else {
      HttpUtil.setContentLength(head, response.length());
    }
    channel.write(head);
    if (withBody) {
      response.body().writeTo(new BodyStream(channel, piece -> piece));
    }
    BodyStream.await(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
  }
}
