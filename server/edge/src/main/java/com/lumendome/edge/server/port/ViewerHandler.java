package com.lumendome.edge.server.port;

import com.lumendome.edge.server.monitoring.ViewerMeters.Cut;
import com.lumendome.edge.server.port.SiteInbox.Visit;
import com.lumendome.edge.server.port.TicketCheck.Watcher;
import com.lumendome.edge.server.write.SocketLink;
import com.lumendome.media.BadInputException;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes one viewer's messages to the site, for as long as its ticket holds. */
final class ViewerHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
  private final SocketLink link;
  private final Visit visit;
  private final Channel channel;
  private final Hello hello;
  private Runnable stopWatching;
  private Hello latestHello;
  private byte @Nullable [] ping;
  private @Nullable Future<?> expiry;

  ViewerHandler(Channel channel, SocketLink link, Visit visit, Watcher watcher, Hello hello) {
    this.channel = channel;
    this.link = link;
    this.visit = visit;
    visit.countBytesWith(link::messageBytes);
    link.tellOfGoodbyes(visit::told);
    this.hello = hello;
    latestHello = hello;
    stopWatching = watch(watcher);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              cancelExpiry();
              stopWatching.run();
              visit.leave();
            });
  }

  private Runnable watch(Watcher watcher) {
    return watcher.start(
        notice -> {
          if (hello.can(Ability.SHOWING) || notice instanceof Renewed) {
            visit.send(notice);
          }
        },
        goodbye -> channel.eventLoop().execute(() -> link.cut(Cut.EXPIRED_TICKET, goodbye)));
  }

  /** From now on the viewing is judged and recorded as one of the show that was sold. */
  void fallBackTo(TicketCheck.Holder sold) {
    if (channel.isActive()) {
      stopWatching.run();
      stopWatching = watch(sold.watcher());
      visit.fellBackTo(sold.show());
    }
  }

  /**
   * For a standby that came with a ticket, which must begin no viewing after that has expired. It
   * hears no goodbye, since a player that is watching elsewhere simply dials again with its pass.
   */
  void closeUnlessStartedWithin(Duration life) {
    expiry =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  channel.close();
                },
                life.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  private void cancelExpiry() {
    if (expiry != null) {
      expiry.cancel(false);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      link.end();
      link.stopAwaitingLastReport();
      context.close();
    } else if (link.awaitsLastReport()) {
      if (frame instanceof BinaryWebSocketFrame
          && ViewerCodec.decode(frame.content().nioBuffer()) instanceof ViewerMessage.Report last) {
        visit.receive(last);
        if (!link.playsOn()) {
          link.stopAwaitingLastReport();
        }
      }
    } else if (!link.hasEnded()) {
      switch (frame) {
        case BinaryWebSocketFrame _ -> pass(ViewerCodec.decode(frame.content().nioBuffer()));
        case PingWebSocketFrame _ -> ping = ByteBufUtil.getBytes(frame.content());
        case PongWebSocketFrame _ -> {}
        default -> throw new BadInputException("a message must be binary");
      }
    }
  }

  private void pass(ViewerMessage message) {
    if (message instanceof ViewerMessage.Start(Hello latest)) {
      cancelExpiry();
      latestHello = latest;
    } else if (message instanceof Bid || message instanceof ViewerMessage.Rest) {
      link.expectLastReport(
          latestHello.can(Ability.REPORT) && message instanceof Bid,
          latestHello.can(Ability.PARTS));
    }
    if (message instanceof Bid bid && bid.urgent()) {
      link.answers.urgentBidRead(bid.number());
    }
    visit.receive(message);
  }

  /** Of pings that come together, only the last need be answered (RFC 6455, 5.5.3). */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (ping != null && context.channel().isWritable() && !link.hasEnded()) {
      context.writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(ping)));
    }
    ping = null;
  }

  /** Anything else is a reset or a broken TLS record: the viewer's affair, and nothing to log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    switch (cause) {
      case TooLongFrameException _ ->
          refuse("a message takes at most " + ViewerCodec.MAX_MESSAGE_BYTES + " bytes");
      case BadInputException _, CorruptedWebSocketFrameException _ ->
          refuse(String.valueOf(cause.getMessage()));
      default -> context.close();
    }
  }

  private void refuse(String cause) {
    link.cut(Cut.BAD_MESSAGE, Goodbye.of(Reason.BAD_MESSAGE, cause));
  }
}
