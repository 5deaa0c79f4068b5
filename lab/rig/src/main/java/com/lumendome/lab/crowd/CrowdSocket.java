package com.lumendome.lab.crowd;

import com.lumendome.lab.viewer.Sockets;
import com.lumendome.media.BadInputException;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.util.concurrent.Future;
import java.util.function.LongSupplier;

/** One viewer's WebSocket to one site. Its event loop owns it. */
final class CrowdSocket extends SimpleChannelInboundHandler<BinaryWebSocketFrame>
    implements Dialer.Connection {
  private final Future<Channel> connected;
  private final Sockets.Receiver receiver;
  private final LongSupplier clockUs;
  private final PieceHasher hasher;

  CrowdSocket(
      Future<Channel> connected,
      KnownTiles known,
      Sockets.Receiver receiver,
      LongSupplier clockUs) {
    this.connected = connected;
    hasher = new PieceHasher(known);
    this.receiver = receiver;
    this.clockUs = clockUs;
  }

  @Override
  public void send(ViewerMessage message) {
    // Only a site that has stopped reading fills the buffer, and the player soon gives that up.
    Channel channel = connected.getNow();
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(
          new BinaryWebSocketFrame(Unpooled.wrappedBuffer(ViewerCodec.encode(message))));
    }
  }

  @Override
  public void close() {
    if (!connected.cancel(false) && connected.isSuccess()) {
      connected.getNow().close();
    }
  }

  @Override
  public boolean isUnreached() {
    return !connected.isDone();
  }

  boolean isOpen() {
    return connected.isSuccess() ? connected.getNow().isOpen() : !connected.isDone();
  }

  void setReading(boolean reading) {
    if (connected.isSuccess()) {
      connected.getNow().config().setAutoRead(reading);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
    SiteMessage message;
    try {
      message = hasher.detach(SiteCodec.decode(frame.content().nioBuffer()));
    } catch (BadInputException e) {
      close();
      return;
    }
    receiver.received(message, clockUs.getAsLong());
  }

  /** A reset, or a failed handshake: the player hears that the connection has ended. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }
}
