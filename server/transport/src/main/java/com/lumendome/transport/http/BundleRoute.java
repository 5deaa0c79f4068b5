package com.lumendome.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers each fetch of a {@link Bundle} by its own route, as if it had come alone. */
public final class BundleRoute {
  private BundleRoute() {}

  public static void addTo(Routes routes) {
    routes.post(
        Bundle.PATH,
        Access.NODE,
        request -> {
          List<Bundle.Line> lines = Bundle.decode(request.body());
          return new Response(200, Map.of(), -1, out -> answer(routes, lines, out.channel));
        });
  }

  private static void answer(Routes routes, List<Bundle.Line> lines, Channel channel) {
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
    CompletableFuture.allOf(answers).join();
    tasks.values().forEach(BundleTask::goApart);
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
    void write(Response response) {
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
    }

    private ChannelFuture send(int status, int bodyBytes, ByteBuf piece) {
      Bundle.Frame frame = new Bundle.Frame(line, status, bodyBytes, piece.readableBytes());
      return task.write(head(channel, frame), piece);
    }
  }
}
