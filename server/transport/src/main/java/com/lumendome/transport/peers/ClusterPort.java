package com.lumendome.transport.peers;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Admits connections to a node's one cluster port, and tells peer links from HTTP by the first
 * byte: those of a {@link PeerLane} start with 0 or 1, and no HTTP request does.
 */
public final class ClusterPort {
  /** Each of 1,200 sites may hold a peer link and a dozen fetches. */
  public static final int MAX_CONNECTIONS = 16_384;

  private static final int FIRST_BYTE_TIMEOUT_S = 15;

  private final SocketPeers peers;
  private final SocketPeers bulkPeers;
  private final BiConsumer<ChannelPipeline, PortBounds> http;
  private final PortBounds bounds = new PortBounds(this::refuse);
  private final AtomicInteger open = new AtomicInteger();
  private final Counter refused;

  public ClusterPort(
      SocketPeers peers,
      SocketPeers bulkPeers,
      BiConsumer<ChannelPipeline, PortBounds> http,
      MeterRegistry metrics) {
    this.peers = peers;
    this.bulkPeers = bulkPeers;
    this.http = http;
    metrics.gauge("lumen.cluster.connections", open);
    refused = metrics.counter("lumen.cluster.connections.refused");
  }

  public void accept(Channel channel) {
    channel.closeFuture().addListener(_ -> closed(channel));
    if (open.incrementAndGet() > MAX_CONNECTIONS && !bounds.idle().closeOldest()) {
      refuse(channel);
      return;
    }
    bounds.idle().hold(channel, 1);
    IdleStateHandler patience = new IdleStateHandler(FIRST_BYTE_TIMEOUT_S, 0, 0);
    channel.pipeline().addLast(patience, Hangup.ON_ERROR, new Sorter(patience));
  }

  private void refuse(Channel channel) {
    refused.increment();
    channel.close();
  }

  private void closed(Channel channel) {
    open.decrementAndGet();
    bounds.idle().release(channel);
    bounds.requests().release(channel);
  }

  private final class Sorter extends ByteToMessageDecoder {
    private final IdleStateHandler patience;

    Sorter(IdleStateHandler patience) {
      this.patience = patience;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      bounds.idle().release(context.channel());
      if (in.getByte(in.readerIndex()) == 0) {
        peers.accept(context.channel());
      } else if (in.getByte(in.readerIndex()) == PeerLane.BULK_MARK) {
        in.skipBytes(1);
        bulkPeers.accept(context.channel());
      } else {
        http.accept(context.pipeline(), bounds);
      }
      context.pipeline().remove(patience).remove(this);
    }
  }
}
