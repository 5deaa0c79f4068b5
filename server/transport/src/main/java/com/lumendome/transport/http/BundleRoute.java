package com.lumendome.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers each fetch of a {@link Bundle} by its own route and thread, as if it had come alone. */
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
    CompletableFuture<?>[] answers = new CompletableFuture<?>[lines.size()];
    for (int i = 0; i < answers.length; i++) {
      Bundle.Line line = lines.get(i);
      Frames frames = new Frames(channel, i);
      answers[i] =
          RouteCall.of(
                  routes,
                  new DefaultFullHttpRequest(
                      HttpVersion.HTTP_1_1,
                      HttpMethod.GET,
                      line.path(),
                      Unpooled.EMPTY_BUFFER,
                      line.headers(),
                      EmptyHttpHeaders.INSTANCE),
                  frames,
                  BundleRoute::requireForNodes)
              .start(frames::write);
    }
    CompletableFuture.allOf(answers).join();
  }

  private static void requireForNodes(Access access) {
    if (!access.forNodes) {
      throw new HttpError(403, "a bundle holds only what any node may ask for");
    }
  }

  /** The way out for the answer to one line. */
  private record Frames(Channel channel, int line) implements Request.Caller {
    @Override
    public boolean hasHungUp() {
      return !channel.isActive();
    }

    @Override
    public void reassure() {
      if (channel.isWritable()) {
        tell(Bundle.NEWS);
      }
    }

    void write(Response response) {
      int length = (int) response.length();
      BodyStream out = new BodyStream(channel, piece -> frame(response.status(), length, piece));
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
        tell(whole ? response.status() : Bundle.CUT_SHORT);
      }
    }

    private void tell(int status) {
      channel.writeAndFlush(new DefaultHttpContent(frame(status, 0, Unpooled.EMPTY_BUFFER)));
    }

    private ByteBuf frame(int status, int bodyBytes, ByteBuf piece) {
      Bundle.Frame head = new Bundle.Frame(line, status, bodyBytes, piece.readableBytes());
      return Unpooled.wrappedBuffer(
          head.write(channel.alloc().directBuffer(Bundle.FRAME_HEAD_BYTES)), piece);
    }
  }
}
