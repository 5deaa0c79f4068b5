package com.lumendome.node.http;

import com.lumendome.media.BadInputException;
import com.lumendome.node.fill.Urgency;
import com.lumendome.node.net.Hangup;
import com.lumendome.node.net.Membership;
import io.netty.buffer.ByteBufUtil;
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
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection from {@link Routes}, in order. */
public final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {

  private static final int IDLE_TIMEOUT_S = 60;
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  private record Work(Callable<Response> response, Executor threads) {
    Work(Response ready) {
      this(() -> ready, Thread::startVirtualThread);
    }
  }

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
    Work work = admit(channel, request);
    boolean withBody = !request.method().equals(HttpMethod.HEAD);
    unanswered++;
    // A client that sends ahead of its answers waits in its own socket, not in our memory.
    channel.config().setAutoRead(unanswered < 2);
    lastAnswer =
        lastAnswer
            .thenComposeAsync(_ -> answer(channel, work, withBody), work.threads)
            .thenRunAsync(() -> channel.config().setAutoRead(--unanswered < 2), context.executor());
  }

  private Work admit(Channel channel, FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return new Work(
          Response.text(400, "the request is malformed or too long")
              .withHeader("connection", "close"));
    }
    try {
      QueryStringDecoder uri = new QueryStringDecoder(request.uri());
      Routes.Match route = routes.find(request.method().name(), uri.rawPath());
      Callers.authorize(route.access(), membership.get(), channel, request.headers());
      byte[] body = ByteBufUtil.getBytes(request.content());
      Request.Caller caller = new Client(channel, request.headers().contains(Urgency.HEADER));
      Request admitted =
          new Request(route.pathParts(), uri.parameters(), request.headers(), body, caller);
      return new Work(() -> route.handler().handle(admitted), route.threads());
    } catch (IllegalArgumentException e) {
      return new Work(Response.text(400, "the request's path is badly encoded"));
    } catch (HttpError e) {
      return new Work(refusal(e));
    }
  }

  private static Response refusal(HttpError error) {
    Response response = Response.text(error.status(), String.valueOf(error.getMessage()));
    return error.status() == 401
        ? response.withHeader("www-authenticate", "Basic realm=\"Lumen Dome operator\"")
        : response;
  }

  private static Response run(Callable<Response> work) {
    try {
      return work.call();
    } catch (HttpError e) {
      return refusal(e);
    } catch (BadInputException e) {
      return Response.text(400, String.valueOf(e.getMessage()));
    } catch (Exception e) {
      LOG.error("a request failed", e);
      return Response.text(500, "the request failed; see the node's log");
    }
  }

  private static CompletableFuture<@Nullable Void> answer(
      Channel channel, Work work, boolean withBody) {
    Response response = run(work.response);
    if (response.body() instanceof Response.Later(CompletableFuture<Callable<Response>> next)) {
      return next.thenComposeAsync(
          rest -> answer(channel, new Work(rest, work.threads), withBody),
          next.isDone() ? Runnable::run : work.threads);
    }
    write(channel, response, withBody);
    return CompletableFuture.completedFuture(null);
  }

  private static void write(Channel channel, Response response, boolean withBody) {
    boolean whole = false;
    try (Closeable _ = response.body()::release) {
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
        response.body().writeTo(new BodyStream(channel));
      }
      BodyStream.await(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
      whole = true;
    } catch (IOException e) {
      LOG.debug("an answer was cut short", e);
    } catch (RuntimeException e) {
      LOG.error("an answer was cut short", e);
    } finally {
      if (!whole) {
        channel.close();
      }
    }
  }
}
