package com.lumendome.edge.server.port;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.monitoring.ViewerMeters.Cut;
import com.lumendome.edge.server.write.SocketLink;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;

/** Cuts off a viewer that sends too often. It counts frames, so fragments and pings count too. */
final class FrameLimit extends ChannelInboundHandlerAdapter {
  private final SocketLink link;
  private final int perSecond;
  private final TokenBucket frames;
  private final ViewerMeters meters;

  FrameLimit(SocketLink link, int perSecond, ViewerMeters meters) {
    this.link = link;
    this.perSecond = perSecond;
    this.meters = meters;
    frames = new TokenBucket(perSecond, (double) perSecond * ViewerLimits.FRAME_BURST_S, nowUs());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    meters.receivedFrames.increment();
    if (frames.take(1, nowUs())) {
      context.fireChannelRead(frame);
    } else {
      ReferenceCountUtil.release(frame);
      String cause = "a viewer may send " + perSecond + " messages a second";
      link.cut(Cut.TOO_MANY_MESSAGES, Goodbye.of(Reason.BAD_MESSAGE, cause));
    }
  }
}
