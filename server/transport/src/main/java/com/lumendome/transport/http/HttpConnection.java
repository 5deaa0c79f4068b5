package com.lumendome.transport.http;

import com.lumendome.transport.pacing.Urgency;
import com.lumendome.transport.peers.Hangup;
import com.lumendome.transport.peers.Membership;
import com.lumendome.transport.peers.PortBounds;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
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

  /** Only a site's fetch takes news: another client may take status 102 for the answer. */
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

  private final Channel channel;
  private final PortBounds bounds;
  private final Routes routes;
  private final Supplier<Membership> membership;

  // Owned by the channel's thread.
  private CompletableFuture<?> lastAnswer = CompletableFuture.completedFuture(null);
  private int unanswered;

  /** Of the requests that came while another was unanswered. */
  private long waitingBytes;

  /** What the request that is arriving holds. The first is from its first byte on. */
  private int arrivingBytes = RequestHeads.HEAP_BYTES;

  private HttpConnection(
      Channel channel, Routes routes, Supplier<Membership> membership, PortBounds bounds) {
    this.channel = channel;
    this.bounds = bounds;
    this.routes = routes;
    this.membership = membership;
  }

  public static void install(
      ChannelPipeline pipeline, Routes routes, Supplier<Membership> known, PortBounds bounds) {
    HttpConnection connection = new HttpConnection(pipeline.channel(), routes, known, bounds);
    connection.account();
    pipeline.addFirst(new ReadGate());
    pipeline.addLast(
        RequestHeads.codec(() -> connection.arriving(0)),
        new HttpServerKeepAliveHandler(),
        new BodyGate(known, connection::arriving),
        // Behind the aggregator, so that a request sent a byte at a time counts as idle.
        new IdleStateHandler(0, 0, IDLE_TIMEOUT_S),
        connection,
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
    // Only what takes a credential is large. A node shows none, and must get its answer.
    boolean bounded = request.headers().contains("authorization");
    int bodyBytes = request.content().readableBytes();
    if (!bounded || bodyBytes <= BodyGate.MAX_STRANGER_BYTES) {
      answer(context, request, admit(request), bounded);
      return;
    }
    try {
      ByteRoom.Held room = bounds.bodies().take(bodyBytes);
      answer(context, request, admit(request), true);
      lastAnswer.whenComplete((_, _) -> room.close());
    } catch (HttpError full) {
      answer(context, request, new RouteCall(RouteCall.refusal(full)), true);
    }
  }

  private void answer(
      ChannelHandlerContext context, FullHttpRequest request, RouteCall call, boolean bounded) {
    boolean withBody = !request.method().equals(HttpMethod.HEAD);
    arrivingBytes = 0;
    int bytes = heldWhileWaiting(request);
    countUnanswered(1, bytes);
    lastAnswer =
        lastAnswer
            .thenCompose(
                _ ->
                    call.start(
                        response -> write(bounded ? withinBounds(response) : response, withBody)))
            .thenRunAsync(() -> countUnanswered(-1, -bytes), context.executor());
  }

  /** A player's next request can come a moment before its last answer is counted as written. */
  private int heldWhileWaiting(FullHttpRequest request) {
    if (unanswered == 0 || membership.get().isNode(channel)) {
      return 0;
    }
    return unanswered == 1 ? RequestHeads.heapBytesOf(request) : RequestHeads.HEAP_BYTES;
  }

  private void arriving(int bodyBytes) {
    arrivingBytes = RequestHeads.HEAP_BYTES + bodyBytes;
    account();
  }

  private void countUnanswered(int change, int bytes) {
    waitingBytes += bytes;
    unanswered += change;
    account();
    // A client that sends ahead of its answers waits in its own socket, not in our memory.
    channel.config().setAutoRead(unanswered < 2);
  }

  /** One read can bring many requests. Nodes send ahead by design, and theirs are small. */
  private void account() {
    bounds.requests().hold(channel, arrivingBytes + waitingBytes);
    bounds.idle().hold(channel, unanswered == 0 ? 1 : 0);
  }

  private Response withinBounds(Response response) {
    return response.body().heapBytes() <= RequestHeads.HEAP_BYTES
        ? response
        : bounds.answers().admit(response);
  }

  private RouteCall admit(FullHttpRequest request) {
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

  private CompletableFuture<?> write(Response response, boolean withBody) {
    if (response.body() instanceof Response.Pushed pushed) {
      channel.write(headOf(response));
      return pushed.start().apply(channel).thenComposeAsync(_ -> end(), channel.eventLoop());
    }
    if (!RouteCall.tryToWrite(response, () -> send(response, withBody))) {
      channel.close();
    }
    return RouteCall.WRITTEN;
  }

  private CompletableFuture<Boolean> end() {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    channel
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(last -> written.complete(last.isSuccess()));
    BodyStream.hangUpIfStalled(channel, written);
    return written;
  }

  private static HttpResponse headOf(Response response) {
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
    return head;
  }

  private void send(Response response, boolean withBody) throws IOException {
    channel.write(headOf(response));
    if (withBody) {
      response
          .body()
          .writeTo(
              new BodyStream(
                  channel, piece -> channel.writeAndFlush(new DefaultHttpContent(piece))));
    }
    BodyStream.await(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
  }
}
