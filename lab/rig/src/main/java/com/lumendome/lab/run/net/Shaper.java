package com.lumendome.lab.run.net;

import com.lumendome.lab.scenario.Fault.Direction;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;

/**
 * A site's link in user space: a TCP relay whose connections share one first-come queue towards the
 * viewers. Each connection has one read in that queue at a time, so the edge feels back-pressure as
 * it would from a kernel shaper. Bytes are charged the headers that they would have on Ethernet.
 */
final class Shaper {
  private static final int SEGMENT_BYTES = 1_448;
  private static final int READ_BYTES = 64 * 1_024;
  private static final long BURST_NS = 1_000_000;
  private static final long CUT_POLL_MS = 10;

  private final InetSocketAddress edge;
  private final Link link;
  private final Channel listener;
  private final AtomicInteger inboundCuts = new AtomicInteger();
  private final AtomicInteger outboundCuts = new AtomicInteger();
  private final LongAdder wireBytes = new LongAdder();
  private final LongAdder packets = new LongAdder();

  /** The queue, which the shapers of one site's machines share. */
  record Link(long bitsPerS, AtomicLong idleAtNs) {
    Link(long bitsPerS) {
      this(bitsPerS, new AtomicLong(System.nanoTime()));
    }
  }

  /** Listens on this port of the edge's address, or on any if it is 0. */
  Shaper(InetSocketAddress edge, int port, Link link, EventLoopGroup loops) {
    this.edge = edge;
    this.link = link;
    listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel viewer) {
                    connect(viewer);
                  }
                })
            .bind(edge.getAddress(), port)
            .syncUninterruptibly()
            .channel();
  }

  int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  RunNetwork.Counters counters() {
    return new RunNetwork.Counters(wireBytes.sum(), packets.sum(), 0);
  }

  /** Holds bytes back, as TCP does while packets are lost, and returns what lets them go. */
  Runnable cut(Direction direction) {
    addCuts(direction, 1);
    return () -> addCuts(direction, -1);
  }

  private void addCuts(Direction direction, int change) {
    inboundCuts.addAndGet(direction.inbound() ? change : 0);
    outboundCuts.addAndGet(direction.outbound() ? change : 0);
  }

  private void connect(Channel viewer) {
    ChannelFuture connected =
        new Bootstrap()
            .group(viewer.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_RCVBUF, 2 * READ_BYTES)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
            .handler(new Relay(viewer, outboundCuts, this::queue))
            .connect(edge);
    Channel site = connected.channel();
    viewer.pipeline().addLast(new Relay(site, inboundCuts, bytes -> 0));
    connected.addListener(
        result -> {
          if (result.isSuccess()) {
            viewer.read();
            site.read();
          } else {
            viewer.close();
          }
        });
  }

  /** Books the link for some bytes, and returns how long they wait, in nanoseconds. */
  private long queue(long bytes) {
    long segments = Math.ceilDiv(bytes, SEGMENT_BYTES);
    long onWire = bytes + segments * RunNetwork.Counters.HEADER_BYTES;
    packets.add(segments);
    wireBytes.add(onWire);
    long nowNs = System.nanoTime();
    long takesNs = onWire * 8_000_000_000L / link.bitsPerS;
    return link.idleAtNs.updateAndGet(idle -> Math.max(idle, nowNs - BURST_NS) + takesNs) - nowNs;
  }

  /** One direction of one connection. It reads again once its last read has been written. */
  private static final class Relay extends ChannelInboundHandlerAdapter {
    private final Channel to;
    private final AtomicInteger cuts;
    private final LongUnaryOperator waitNs;
    private final ArrayDeque<ByteBuf> held = new ArrayDeque<>();
    private boolean busy;
    private boolean ended;

    Relay(Channel to, AtomicInteger cuts, LongUnaryOperator waitNs) {
      this.to = to;
      this.cuts = cuts;
      this.waitNs = waitNs;
    }

    @Override
    public void channelRead(ChannelHandlerContext from, Object bytes) {
      held.add((ByteBuf) bytes);
      wake(from);
    }

    @Override
    public void channelInactive(ChannelHandlerContext from) {
      ended = true;
      wake(from);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext from, Throwable reset) {
      from.close();
    }

    private void wake(ChannelHandlerContext from) {
      if (!busy) {
        next(from);
      }
    }

    private void next(ChannelHandlerContext from) {
      busy = true;
      if (cuts.get() > 0) {
        from.executor().schedule(() -> next(from), CUT_POLL_MS, TimeUnit.MILLISECONDS);
      } else if (!held.isEmpty()) {
        ByteBuf bytes = held.remove();
        from.executor()
            .schedule(
                () -> to.writeAndFlush(bytes).addListener(written -> next(from)),
                waitNs.applyAsLong(bytes.readableBytes()),
                TimeUnit.NANOSECONDS);
      } else if (ended) {
        to.close();
      } else {
        busy = false;
        from.read();
      }
    }
  }
}
