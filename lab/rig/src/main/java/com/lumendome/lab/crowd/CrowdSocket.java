package com.lumendome.lab.crowd;

import com.lumendome.player.Dialer;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.util.concurrent.Future;

/** One viewer's WebSocket to one site. Its event loop owns it. */
final class CrowdSocket extends ChannelInboundHandlerAdapter implements Dialer.Connection {
  private final Future<Channel> connected;
  private final boolean secure;
  private Runnable opened = () -> {};

  CrowdSocket(Future<Channel> connected, boolean secure) {
    this.secure = secure;
    this.connected = connected;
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

  @Override
  public int recordBytes() {
    return secure ? Dialer.TLS_RECORD_BYTES : 0;
  }

  /** Runs the task after the read that brought the answer to the upgrade. */
  void onceOpen(Runnable task) {
    opened = task;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      context.executor().execute(opened);
    }
  }

  boolean isOpen() {
    return connected.isSuccess() ? connected.getNow().isOpen() : !connected.isDone();
  }

  void setReading(boolean reading) {
    if (connected.isSuccess()) {
      connected.getNow().config().setAutoRead(reading);
    }
  }

  /** A reset, a failed handshake or a bad frame: the player hears that the connection has ended. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }
}
