package com.lumendome.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers each fetch of a {@link Bundle} by its own route, as if it had come alone. */
public final class BundleRoute {
  /** TLS seals so much into one buffer, for one call to the socket. Netty's own step is 16 kB. */
  private static final int WRAP_BYTES = 384 << 10;

  private BundleRoute() {}

  public static void addTo(Routes routes) {
    routes.postAtOnce(
        Bundle.PATH,
        Access.NODE,
        request -> {
          List<Bundle.Line> lines = Bundle.decode(request.body());
          return Response.pushed(channel -> answer(routes, lines, channel));
        });
  }

  private static CompletableFuture<?> answer(
      Routes routes, List<Bundle.Line> lines, Channel channel) {
    // Netty's usual allocator takes new memory, and zeroes it, for most large buffers.
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
    Optional.ofNullable(channel.pipeline().get(SslHandler.class))
        .ifPresent(tls -> tls.setWrapDataSize(WRAP_BYTES));
    Map<Executor, BundleTask> tasks = new HashMap<>();
    CompletableFuture<?>[] answers = new CompletableFuture<?>[lines.size()];
    for (int i = 0; i < answers.length; i++) {
      RouteCall call =
          RouteCall.of(
              routes, request(lines.get(i)), new Asker(channel, i), BundleRoute::requireForNodes);
      BundleTask task = tasks.computeIfAbsent(call.threads(), its -> new BundleTask(channel, its));
      answers[i] = new RouteCall(call.response(), task).start(new Frames(channel, task, i)::write);
    }
    tasks.values().forEach(BundleTask::start);
    return CompletableFuture.allOf(answers)
        .whenComplete((_, _) -> tasks.values().forEach(BundleTask::goApart));
  }

  private static FullHttpRequest request(Bundle.Line line) {
    return new DefaultFullHttpRequest(
        HttpVersion.HTTP_1_1,
        HttpMethod.GET,
        line.path(),
        Unpooled.EMPTY_BUFFER,
        line.headers(),
        EmptyHttpHeaders.INSTANCE);
  }

  private static void requireForNodes(Access access) {
    if (!access.forNodes) {
      throw new HttpError(403, "a bundle holds only what any node may ask for");
    }
  }

  private static ByteBuf head(Channel channel, Bundle.Frame frame) {
    return frame.write(channel.alloc().directBuffer(Bundle.FRAME_HEAD_BYTES));
  }

  private record Asker(Channel channel, int line) implements Request.Caller {
    @Override
    public boolean hasHungUp() {
      return !channel.isActive();
    }

    @Override
    public void reassure() {
      if (channel.isWritable()) {
        channel.writeAndFlush(
            new DefaultHttpContent(head(channel, new Bundle.Frame(line, Bundle.NEWS, 0, 0))));
      }
    }
  }

  /** The way out for the answer to one line. */
  private record Frames(Channel channel, BundleTask task, int line) {
    CompletableFuture<?> write(Response response) {
      int length = (int) response.length();
      BodyStream out = new BodyStream(channel, piece -> send(response.status(), length, piece));
      boolean whole =
          RouteCall.tryToWrite(
              response,
              () -> {
                if (length < 0) {
                  throw new IOException("a bundle holds no answer of unknown length");
                }
                response.body().writeTo(out);
              });
      if (!whole || length == 0) {
        send(whole ? response.status() : Bundle.CUT_SHORT, 0, Unpooled.EMPTY_BUFFER);
      }
      return RouteCall.WRITTEN;
    }

    private ChannelFuture send(int status, int bodyBytes, ByteBuf piece) {
      Bundle.Frame frame = new Bundle.Frame(line, status, bodyBytes, piece.readableBytes());
      return task.write(head(channel, frame), piece);
    }
  }
}
