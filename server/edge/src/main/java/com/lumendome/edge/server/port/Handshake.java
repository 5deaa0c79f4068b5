package com.lumendome.edge.server.port;

import static com.lumendome.transport.MachineLoop.nowUs;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.server.about.AboutDesk;
import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.monitoring.ViewerMeters.Cut;
import com.lumendome.edge.server.port.TicketCheck.Holder;
import com.lumendome.edge.server.write.Bursts;
import com.lumendome.edge.server.write.SocketLink;
import com.lumendome.edge.site.Shards;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.tickets.Denial;
import com.lumendome.traces.UploadFence;
import com.lumendome.transport.http.HttpError;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Takes a connection from its upgrade request to the site. TLS and the ticket's signature are paid
 * for on the handshake threads, and only then does the socket move to a thread that serves viewers,
 * so that no rush of newcomers can silence those who are watching.
 */
final class Handshake extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final WebSocketDecoderConfig FRAMES =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(ViewerCodec.MAX_MESSAGE_BYTES)
          .closeOnProtocolViolation(false)
          .build();

  /** A link of 300 kbps takes the largest file of a show's notes in this time. */
  private static final int READING_S = 30;

  /** How often a request that waits for a starting site looks again. */
  private static final int LOOK_MS = 20;

  /** What every handshake of a port needs. */
  record Shared(
      SiteInbox lobby,
      TicketCheck tickets,
      ViewerLimits limits,
      ViewerMeters meters,
      HandshakeLimit doorway,
      List<EventLoop> serving,
      BooleanSupplier ready) {}

  private final Shared port;
  private final long queuedUs;
  private boolean asked;

  /** How long the request has waited for the site to be able to judge tickets. */
  private Duration waited = Duration.ZERO;

  /** Takes how long the connection has waited in the kernel's queue. */
  Handshake(Shared port, long queuedUs) {
    this.queuedUs = queuedUs;
    this.port = port;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    Channel channel = context.channel();
    if (asked) {
      return;
    }
    asked = true;
    QueryStringDecoder target = new QueryStringDecoder(request.uri());
    if (request.decoderResult().isFailure()) {
      answer(channel, BAD_REQUEST, "the request is malformed or too long");
    } else if (target.rawPath().equals("/ready")) {
      // Anybody may ask, so it gives no reason.
      send(
          channel,
          port.ready.getAsBoolean()
              ? HttpResponseStatus.OK
              : HttpResponseStatus.SERVICE_UNAVAILABLE,
          new AboutDesk.Page("text/plain", new byte[0]));
    } else if (target.rawPath().startsWith(AboutDesk.PATH)
        && request.method().equals(HttpMethod.GET)) {
      onceJudging(
          channel, nowUs(), () -> Thread.startVirtualThread(() -> answerAbout(channel, target)));
    } else if (!target.rawPath().equals(ViewerCodec.PATH)) {
      answer(channel, NOT_FOUND, "this port serves a WebSocket at " + ViewerCodec.PATH);
    } else {
      // The request has no body, and Netty releases the original when this method returns.
      FullHttpRequest kept = request.replace(Unpooled.EMPTY_BUFFER);
      onceJudging(channel, nowUs(), () -> upgrade(channel, kept, target));
    }
  }

  /**
   * Holds a request, and no thread, while the site is starting. The {@link HandshakeLimit} bounds
   * those that wait, in number, bytes and time.
   */
  private void onceJudging(Channel channel, long askedUs, Runnable next) {
    if (!port.tickets.isStarting()) {
      port.doorway.requestEnds(channel);
      next.run();
      return;
    }
    Runnable lookAgain =
        () -> {
          waited = Duration.of(nowUs() - askedUs, ChronoUnit.MICROS);
          if (channel.isActive()) {
            onceJudging(channel, askedUs, next);
          }
        };
    channel
        .eventLoop()
        .schedule(lookAgain, LOOK_MS, TimeUnit.MILLISECONDS)
        .addListener(
            look -> {
              if (!look.isSuccess()) {
                channel.close();
              }
            });
  }

  private void upgrade(Channel channel, FullHttpRequest request, QueryStringDecoder target) {
    Consumer<SocketLink> sequel = judge(channel, target);
    try {
      new WebSocketServerHandshaker13(ViewerCodec.PATH, null, FRAMES)
          .handshake(channel, request)
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
          .addListener(_ -> channel.eventLoop().execute(() -> follow(channel, sequel)));
      // The first bid waits in the socket until the handler that takes it is in place.
      channel.config().setAutoRead(false);
    } catch (WebSocketHandshakeException e) {
      answer(channel, BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /**
   * Comes before the upgrade is answered, since a client may upload from then on, and its fence
   * must be older than all that it sends. A browser cannot read a refused upgrade, so a refusal is
   * a goodbye that follows it.
   */
  private Consumer<SocketLink> judge(Channel channel, QueryStringDecoder target) {
    try {
      Holder holder = port.tickets.check(caller(channel, target));
      if (!holder.sale().range().isWhole() && !abilities(target).contains(Ability.RANGE)) {
        throw new BadInputException(
            "this ticket is for a part of the show, and needs a player of version 0.7 or later");
      }
      UploadFence fence =
          port.lobby.fenceFor(holder.viewer(), holder.fallback().orElse(holder).show());
      return link -> admit(channel, link, target, holder, fence);
    } catch (Denial denial) {
      return link -> deny(channel, link, target, denial);
    } catch (BadInputException e) {
      return link ->
          link.cut(Cut.BAD_TICKET, Goodbye.of(Reason.BAD_TICKET, String.valueOf(e.getMessage())));
    }
  }

  private void follow(Channel channel, Consumer<SocketLink> sequel) {
    if (channel.isActive()) {
      sequel.accept(
          new SocketLink(channel, port.lobby.outbox(), port.limits.queuedBytes(), port.meters));
    }
  }

  private void deny(Channel channel, SocketLink link, QueryStringDecoder target, Denial denial) {
    if (denial.kind() == Denial.Kind.SITE) {
      List<SiteMessage> others = List.of(new SiteMessage.Neighbors(port.tickets.neighbors()));
      channel.write(Bursts.encode(others, Bursts.bound(others), channel.alloc()));
    }
    Goodbye goodbye = TicketWatch.goodbye(denial);
    if (denial.kind() == Denial.Kind.EARLY
        && !Collections.disjoint(abilities(target), Set.of(Ability.STANDBY, Ability.SHOWING))) {
      // A player that counts down asks now and then whether its ticket still holds. Nothing is
      // refused, so nothing is counted.
      endWith(goodbye, channel, link);
      return;
    }
    // A player that is refused a further camera goes on with its viewing.
    if (denial.kind() != Denial.Kind.SHOW || number(target, "camera") == 0) {
      denial.ticket().ifPresent(known -> port.lobby.refused(known.viewer(), known.show(), goodbye));
    }
    link.cut(Cut.BAD_TICKET, goodbye);
  }

  private void admit(
      Channel channel,
      SocketLink link,
      QueryStringDecoder target,
      Holder holder,
      UploadFence fence) {
    Hello hello;
    try {
      hello = ViewerCodec.decodeHello(parameter(target, "hello")).with(abilities(target));
    } catch (BadInputException e) {
      refuse(
          link,
          holder,
          Cut.BAD_MESSAGE,
          Goodbye.of(Reason.BAD_MESSAGE, String.valueOf(e.getMessage())));
      return;
    }
    if (hello.can(Ability.ROUTE)) {

      port.tickets
          .direct(holder, addressOf(channel))
          .ifPresentOrElse(to -> endWith(to, channel, link), link::end);
      return;
    }
    if (!port.doorway.pass(channel)) {
      refuse(
          link, holder, Cut.TOO_MANY_CONNECTIONS, Goodbye.of(Reason.FULL, "too many connections"));
      return;
    }
    port.lobby.waited(queuedUs);
    channel
        .deregister()
        .addListener(
            _ ->
                port.serving
                    .get(Shards.indexOf(holder.viewer(), port.serving.size()))
                    .register(channel)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .addListener(_ -> enter(channel, link, holder, hello, fence)));
  }

  private TicketCheck.Caller caller(Channel channel, QueryStringDecoder target) {
    String ticket = parameter(target, "ticket");

    return new TicketCheck.Caller(
        ticket,
        number(target, "camera"),
        abilities(target).contains(Ability.AV1),
        addressOf(channel),
        waited);
  }

  /** 0 if it is absent. */
  private static int number(QueryStringDecoder target, String name) {
    String text = target.parameters().containsKey(name) ? parameter(target, name) : "0";
    if (!text.matches("[0-9]{1,6}")) {
      throw new BadInputException(name + " is a whole number, from 0");
    }
    return Integer.parseInt(text);
  }

  private static InetAddress addressOf(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  private static void endWith(SiteMessage message, Channel channel, SocketLink link) {
    List<SiteMessage> last = List.of(message);
    channel.write(Bursts.encode(last, Bursts.bound(last), channel.alloc()));
    link.end();
  }

  private void refuse(SocketLink link, Holder holder, Cut cut, Goodbye goodbye) {
    Digest sold = holder.sale().firstCamera().orElse(holder.fallback().orElse(holder).show());
    port.lobby.refused(holder.viewer(), sold, goodbye);
    link.cut(cut, goodbye);
  }

  private void enter(
      Channel channel, SocketLink link, Holder holder, Hello hello, UploadFence fence) {
    if (channel.isActive()) {
      holder
          .fallback()
          .ifPresent(
              sold ->
                  link.offerFallback(
                      sold.show(),
                      () ->
                          Optional.ofNullable(channel.pipeline().get(ViewerHandler.class))
                              .ifPresent(open -> open.fallBackTo(sold))));
      link.holdsTo(holder.sale());
      SiteInbox.Visit visit = port.lobby.enter(link, holder.viewer(), holder.show(), hello, fence);
      ViewerHandler handler = new ViewerHandler(channel, link, visit, holder.watcher(), hello);
      channel
          .pipeline()
          .remove(this)
          .addFirst(new ReadLimit(link::hasEnded, port.meters))
          .addLast(new FrameLimit(link, port.limits.framesPerSecond(), port.meters))
          .addLast(new WebSocketFrameAggregator(ViewerCodec.MAX_MESSAGE_BYTES))
          .addLast(handler);
      if (hello.can(Ability.STANDBY)) {
        holder.toBegin().ifPresent(handler::closeUnlessStartedWithin);
      }
      channel.config().setAutoRead(true);
    }
  }

  private static Set<Ability> abilities(QueryStringDecoder target) {
    return Ability.parse(String.join(",", target.parameters().getOrDefault("can", List.of())));
  }

  private static String parameter(QueryStringDecoder target, String name) {
    List<String> values;
    try {
      values = target.parameters().getOrDefault(name, List.of());
    } catch (IllegalArgumentException e) {
      throw new BadInputException("the URL has a bad escape", e);
    }
    if (values.size() != 1) {
      throw new BadInputException("the URL needs one " + name);
    }
    return values.getFirst();
  }

  private void answerAbout(Channel channel, QueryStringDecoder target) {
    try {
      AboutDesk.Page page =
          port.tickets.about(caller(channel, target), target.rawPath(), number(target, "at_s"));
      if (!port.doorway.pass(channel)) {
        throw new HttpError(503, "too many connections");
      }
      Future<?> limit =
          channel.eventLoop().schedule(() -> channel.close(), READING_S, TimeUnit.SECONDS);
      channel.closeFuture().addListener(_ -> limit.cancel(false));
      send(channel, HttpResponseStatus.OK, page);
    } catch (HttpError e) {
      send(channel, HttpResponseStatus.valueOf(e.status()), text(String.valueOf(e.getMessage())));
    } catch (BadInputException e) {
      answer(channel, BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private void answer(Channel channel, HttpResponseStatus status, String cause) {
    port.meters.count(Cut.BAD_REQUEST);
    send(channel, status, text(cause));
  }

  private static AboutDesk.Page text(String line) {
    return new AboutDesk.Page(
        "text/plain; charset=utf-8", (Excerpt.oneLine(line) + "\n").getBytes(UTF_8));
  }

  private static void send(Channel channel, HttpResponseStatus status, AboutDesk.Page page) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(page.body()));
    response.headers().set(CONTENT_TYPE, page.type()).set("connection", "close");
    response.headers().set("cache-control", "no-store").set("x-content-type-options", "nosniff");
    // By this a page tells a living site from a proxy that answers for a dead one.
    response.headers().set(ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    response.headers().setInt(CONTENT_LENGTH, response.content().readableBytes());
    channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
