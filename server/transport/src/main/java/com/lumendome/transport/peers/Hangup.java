package com.lumendome.transport.peers;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.IdleStateEvent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection that has failed or gone idle. Both are routine, so it does so quietly. */
@ChannelHandler.Sharable
public final class Hangup extends ChannelInboundHandlerAdapter {
  public static final Hangup ON_ERROR = new Hangup();

  private static final Logger LOG = LoggerFactory.getLogger(Hangup.class);

  private Hangup() {}

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing {}", context.channel(), cause);
    context.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    } else {
      context.fireUserEventTriggered(event);
    }
  }
}
