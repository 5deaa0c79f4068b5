package com.lumendome.node.net;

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
import java.util.function.Consumer;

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
  private final Consumer<ChannelPipeline> http;
  private final AtomicInteger open = new AtomicInteger();
  private final Counter refused;

  public ClusterPort(
      SocketPeers peers,
      SocketPeers bulkPeers,
      Consumer<ChannelPipeline> http,
      MeterRegistry metrics) {
    this.peers = peers;
    this.bulkPeers = bulkPeers;
    this.http = http;
    metrics.gauge("lumen.cluster.connections", open);
    refused = metrics.counter("lumen.cluster.connections.refused");
  }

  public void accept(Channel channel) {
    channel.closeFuture().addListener(_ -> open.decrementAndGet());
    if (open.incrementAndGet() > MAX_CONNECTIONS) {
      refused.increment();
      channel.close();
      return;
    }
    IdleStateHandler patience = new IdleStateHandler(FIRST_BYTE_TIMEOUT_S, 0, 0);
    channel.pipeline().addLast(patience, Hangup.ON_ERROR, new Sorter(patience));
  }

  private final class Sorter extends ByteToMessageDecoder {
    private final IdleStateHandler patience;

    Sorter(IdleStateHandler patience) {
      this.patience = patience;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.getByte(in.readerIndex()) == 0) {
        peers.accept(context.channel());
      } else if (in.getByte(in.readerIndex()) == PeerLane.BULK_MARK) {
        in.skipBytes(1);
        bulkPeers.accept(context.channel());
      } else {
        http.accept(context.pipeline());
      }
      context.pipeline().remove(patience).remove(this);
    }
  }
}
