package com.lumendome.transport.peers;

import com.lumendome.config.Address;
import com.lumendome.config.Member;
import com.lumendome.host.Background;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and sockets of one node's cluster traffic. */
public final class Network implements AutoCloseable {
  /** The kernel repeats a lost SYN after 1 s. A caller that tries again does better. */
  private static final int CONNECT_TIMEOUT_MS = 900;

  /** Room for a peer whose JVM has just started on a busy machine. */
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Network.class);

  private final Names names = new Names(InetAddress::getAllByName);
  private final EventLoopGroup group;
  private final Supplier<Membership> membership;
  private volatile @Nullable Channel listener;

  public Network(int threads, Supplier<Membership> membership) {
    this.membership = membership;
    group =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("cluster-io", true), EpollIoHandler.newFactory());
  }

  public Membership membership() {
    return membership.get();
  }

  /** Runs something short on a network thread, later. */
  public void schedule(Runnable task, long delayMs) {
    if (!group.isShuttingDown()) {
      group.schedule(Background.guarded(task), delayMs, TimeUnit.MILLISECONDS);
    }
  }

  /** Opens a TCP connection, which must pass {@link #secure} before it is used. */
  public CompletableFuture<Channel> connect(Member target) {
    return connect(target, group);
  }

  /** The same for a connection that other threads are to serve. */
  public CompletableFuture<Channel> connect(Member target, EventLoopGroup threads) {
    return names
        .resolve(target.address())
        .thenCompose(at -> connect(target.address(), at, threads));
  }

  /** Excludes the start of closing, since Netty logs stack traces for a dial on ended threads. */
  private synchronized CompletableFuture<Channel> connect(
      Address address, InetSocketAddress resolved, EventLoopGroup threads) {
    if (group.isShuttingDown() || threads.isShuttingDown()) {
      return CompletableFuture.failedFuture(new IOException("this node is stopping"));
    }
    CompletableFuture<Channel> connected = new CompletableFuture<>();
    ChannelFuture attempt =
        new Bootstrap()
            .group(threads)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(new ChannelInboundHandlerAdapter())
            .disableResolver()
            .connect(resolved);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            connected.complete(attempt.channel());
          } else {
            names.unreachable(address, resolved);
            connected.completeExceptionally(attempt.cause());
          }
        });
    return connected;
  }

  /** Completes once the other end has proved that it is {@code target}. Otherwise, hangs up. */
  public CompletableFuture<Channel> secure(Channel channel, Member target) {
    Membership known = membership();
    Optional<SslContext> context = known.clientTls();
    if (context.isEmpty()) {
      return CompletableFuture.completedFuture(channel);
    }
    SslHandler tls = handler(context.get(), channel);
    CompletableFuture<Channel> secured = new CompletableFuture<>();
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess() && known.isNode(channel, target.id())) {
                secured.complete(channel);
                return;
              }
              channel.close();
              secured.completeExceptionally(
                  handshake.isSuccess()
                      ? new SSLPeerUnverifiedException(target.address() + " is not " + target.id())
                      : handshake.cause());
            });
    channel
        .closeFuture()
        .addListener(_ -> secured.completeExceptionally(new IOException("connection closed")));
    channel.pipeline().addFirst(tls, Hangup.ON_ERROR);
    return secured;
  }

  /** Listens on the node's cluster port. {@code accepted} adds its handlers behind TLS. */
  public void listen(Consumer<Channel> accepted) throws IOException {
    Address address = membership().self().listen();
    InetSocketAddress resolved = address.toListenOn();
    if (resolved.getAddress().isLoopbackAddress() && !address.isLoopback()) {
      LOG.warn(
          "{} is a loopback address here, so no other machine can reach this node; set its 'listen'",
          address.host());
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    membership()
                        .serverTls()
                        .ifPresent(tls -> channel.pipeline().addLast(handler(tls, channel)));
                    channel.pipeline().addLast(Hangup.ON_ERROR);
                    accepted.accept(channel);
                  }
                })
            .bind(resolved)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + bound.cause().getMessage());
    }
    listener = bound.channel();
  }

  @Override
  public void close() {
    // First, or a late connection is handed to a thread that has ended, which logs an error.
    Channel open = listener;
    if (open != null && open.isOpen()) {
      open.close().awaitUninterruptibly();
    }
    synchronized (this) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
    group.terminationFuture().awaitUninterruptibly();
  }

  private static SslHandler handler(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    return handler;
  }
}
