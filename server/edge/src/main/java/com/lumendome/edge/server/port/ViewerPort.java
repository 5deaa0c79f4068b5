package com.lumendome.edge.server.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.site.load.PortRule;
import com.lumendome.host.KernelClock;
import com.lumendome.transport.http.RequestHeads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The port that viewers connect to, and its threads. */
public final class ViewerPort implements AutoCloseable {
  private static final int TCP_ESTABLISHED = 1;

  private final EventLoopGroup handshaking;
  private final EventLoopGroup serving;
  private final Channel listener;
  private volatile BooleanSupplier ready = () -> false;
  private volatile PortRule rule = PortRule.OPEN;

  public ViewerPort(
      InetSocketAddress address,
      Supplier<Optional<SslContext>> tls,
      int threads,
      SiteInbox lobby,
      TicketCheck tickets,
      ViewerLimits limits,
      ViewerMeters meters)
      throws IOException {
    handshaking = group("handshake", threads, EpollIoHandler.newFactory());
    serving = group("viewers", threads, EpollIoHandler.newFactory(0, lobby.outbox().naps));
    Handshake.Shared shared =
        new Handshake.Shared(
            lobby,
            tickets,
            limits,
            meters,
            new HandshakeLimit(limits, meters),
            servingThreads(),
            () -> ready.getAsBoolean());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(handshaking)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, limits.handshakes())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) limits.unsentBytes())
            .option(ChannelOption.SO_RCVBUF, ReadLimit.SOCKET_BYTES)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, ReadLimit.SHORT_READS)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    greet(channel, tls.get().orElse(null), shared);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for viewers on " + address + ": " + bound.cause().getMessage());
    }
    lobby.outbox().tcp.listen(listener);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Viewers are divided among them as among so many shards. */
  public List<EventLoop> servingThreads() {
    return StreamSupport.stream(serving.spliterator(), false).map(EventLoop.class::cast).toList();
  }

  /** Runs a task once on each thread that serves viewers. */
  public void onServingThreads(Runnable task) {
    serving.forEach(loop -> loop.execute(task));
  }

  /** What a balancer's health check is told. It must not block. */
  public void readyWhile(BooleanSupplier check) {
    ready = check;
  }

  /** Any one thread may call it. */
  public void follow(PortRule latest) {
    rule = latest;
    listener.config().setAutoRead(!latest.holds());
  }

  private void greet(Channel channel, @Nullable SslContext tls, Handshake.Shared shared) {
    // In a storm, signing for those who gave up while they queued would keep the queue long.
    EpollTcpInfo tcp = ((EpollSocketChannel) channel).tcpInfo();
    if (tcp.state() != TCP_ESTABLISHED) {
      shared.meters().count(ViewerMeters.Cut.GAVE_UP);
      channel.close();
      return;
    }
    long queuedUs = KernelClock.ownDuration(tcp.lastDataRecv() * 1_000);
    if (rule.turnsAway(queuedUs)) {
      shared.meters().count(ViewerMeters.Cut.SHORT_OF_CPU);
      channel.close();
      return;
    }
    shared.doorway().arrive(channel);
    if (tls != null) {
      SslHandler handler = tls.newHandler(channel.alloc());
      handler.setHandshakeTimeoutMillis(0); // the doorway times the whole handshake
      handler.setWrapDataSize(0); // a burst is one buffer, and leaves as one
      handler.setCloseNotifyFlushTimeoutMillis(100);
      channel.pipeline().addLast(handler);
    }
    channel
        .pipeline()
        .addLast(
            new CookieFilter(),
            RequestHeads.codec(() -> shared.doorway().requestBegins(channel)),
            new BodilessRequests(),
            new Handshake(shared, queuedUs));
  }

  public static EventLoopGroup group(String name, int threads, IoHandlerFactory io) {
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), io);
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    stop(handshaking);
    stop(serving);
  }

  /** A thread that is stopping refuses, loudly, the connections that are still in its queue. */
  private static void stop(EventLoopGroup threads) {
    if (!threads.isShuttingDown()) {
      threads.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
    }
    threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }
}
