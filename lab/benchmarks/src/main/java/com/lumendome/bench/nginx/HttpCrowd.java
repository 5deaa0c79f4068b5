package com.lumendome.bench.nginx;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lumendome.bench.nginx.ServedShow.Wanted;
import com.lumendome.config.Address;
import com.lumendome.lab.run.net.PacketPaths;
import com.lumendome.media.Grid;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Viewers that each fetch one segment's tiles a second, with their playheads spread evenly. */
final class HttpCrowd implements AutoCloseable {
  private static final int THREADS = 8;

  final HttpViewer.Tally tally = new HttpViewer.Tally();

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(THREADS, EpollIoHandler.newFactory());

  private final boolean far;

  /** On the far network, each viewer dials from the address by which its path is known. */
  HttpCrowd(boolean far) {
    this.far = far;
  }

  /** {@code scripts} has, for each viewer, the requests of each segment. */
  void start(
      Address server, @Nullable SslContext tls, boolean pipelined, List<List<List<Wanted>>> scripts)
      throws NoSuchAlgorithmException {
    long startUs = System.nanoTime() / 1_000;
    for (int i = 0; i < scripts.size(); i++) {
      List<List<Wanted>> script = scripts.get(i);
      HttpViewer viewer = new HttpViewer(pipelined, tally);
      Channel channel = connect(i, server, tls, viewer);
      AtomicInteger segment = new AtomicInteger();
      long phaseUs = startUs + Grid.SEGMENT_US * i / scripts.size() - System.nanoTime() / 1_000;
      channel
          .eventLoop()
          .scheduleAtFixedRate(
              () -> viewer.play(channel, script.get(segment.getAndIncrement() % script.size())),
              Grid.SEGMENT_US * (1 + i % Yardstick.JOINING.toSeconds())
                  + Math.floorMod(phaseUs, Grid.SEGMENT_US),
              Grid.SEGMENT_US,
              MICROSECONDS);
    }
  }

  /** Viewers that ask for nothing, and drop what they are sent. */
  void listen(Address server, int viewers) {
    for (int i = 0; i < viewers; i++) {
      dial(
          i,
          server,
          new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {} // The pipeline's end releases each read.
          });
    }
  }

  private Channel connect(int number, Address server, @Nullable SslContext tls, HttpViewer viewer) {
    return dial(
        number,
        server,
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tls != null) {
              // The certificate is that of a cluster on loopback.
              channel.pipeline().addLast(tls.newHandler(channel.alloc(), "127.0.0.1", 0));
            }
            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(1 << 20);
            channel.pipeline().addLast(new HttpResponseDecoder(config), viewer);
          }
        });
  }

  /**
   * It does not wait: on the far network, 2,000 round trips in turn would take most of a minute.
   */
  private Channel dial(int number, Address server, ChannelInitializer<Channel> setUp) {
    Channel channel =
        new Bootstrap()
            .group(group)
            .channel(EpollSocketChannel.class)
            .handler(setUp)
            .register()
            .syncUninterruptibly()
            .channel();
    channel
        .connect(
            server.resolve(), far ? new InetSocketAddress(PacketPaths.addressOf(number), 0) : null)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return channel;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}
