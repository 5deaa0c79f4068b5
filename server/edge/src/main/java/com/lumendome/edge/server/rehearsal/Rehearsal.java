package com.lumendome.edge.server.rehearsal;

import static com.lumendome.edge.server.rehearsal.RehearsalShow.BYTE_SCALE;
import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.auction.Allocator;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.port.SiteInbox;
import com.lumendome.edge.server.port.TicketCheck;
import com.lumendome.edge.server.port.ViewerLimits;
import com.lumendome.edge.server.port.ViewerPort;
import com.lumendome.edge.server.shows.Answers;
import com.lumendome.edge.server.tick.ShardThreads;
import com.lumendome.edge.server.tick.SiteDriver;
import com.lumendome.edge.server.tick.TappedInbox;
import com.lumendome.edge.server.write.TcpControl;
import com.lumendome.edge.server.write.TcpControl.Detour;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.SiteStatus;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.viewings.Viewings;
import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Plays a blank show to stand-in viewers over loopback, on a second site that shares nothing with
 * the real one but its code. The JVM has then loaded and compiled that code before a crowd comes.
 */
final class Rehearsal {
  /** Those who stay to the end. More would take the CPU that the compiler needs on two cores. */
  static final int VIEWERS = 100;

  /**
   * Others come and go, so many at a time, since a join's code is compiled only after thousands.
   */
  private static final int PASSERS_BY = 60;

  /** Of each kind. Linux shares a core equally between threads, and the compiler has only one. */
  private static final int THREADS = Math.min(2, Runtime.getRuntime().availableProcessors());

  static final Duration LENGTH = Duration.ofSeconds(3);

  private static final Duration HALF = LENGTH.dividedBy(2);

  /** A few play alone for a while, so that a cold JVM loads a sale's code before the joins'. */
  private static final int FIRST_VIEWERS = 3;

  private static final Duration ALONE = Duration.ofMillis(900);
  private static final Duration TICK = Duration.ofNanos(LinkBudget.TICK_US * 1_000);
  private static final double WIRE_BYTES_PER_SECOND =
      2 * VIEWERS * SiteSpec.MBPS_A_VIEWER * 1e6 / 8 * BYTE_SCALE;

  /** At a fast site only a lossy path is paced, so both kinds of path are rehearsed. */
  private static final double FULL_SITE_BYTES_PER_SECOND = 1.25e9;

  private static final Detour FAR = new Detour(20_000, 0);
  private static final Detour LOSSY = new Detour(20_000, 1);

  private record OpenDoor(Digest show, Runnable ticketCheck) implements TicketCheck {
    @Override
    public Holder check(Caller caller) {
      ticketCheck.run();
      return new Holder(
          caller.ticket(), show, Optional.empty(), (_, _) -> () -> {}, ViewerPlace.UNKNOWN);
    }
  }

  private Rehearsal() {}

  /**
   * Blocks, and returns the site's status half-way. Nothing is written to the folder.
   *
   * @param ticketCheck does the work of checking a ticket
   * @param over ends it early
   */
  static SiteStatus play(
      Allocator allocator,
      boolean sharded,
      Optional<SslContext> tls,
      Runnable ticketCheck,
      Path folder,
      BooleanSupplier over)
      throws IOException, InterruptedException {
    MeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    RehearsalShow show = new RehearsalShow();
    EventLoopGroup clients = ViewerPort.group("rehearsal", THREADS, EpollIoHandler.newFactory());
    WriteDispatcher outbox =
        new WriteDispatcher(
            WIRE_BYTES_PER_SECOND,
            new TcpControl(
                TcpControl.BBR, FULL_SITE_BYTES_PER_SECOND, Detour.NONE, FAR, FAR, LOSSY));
    try (Cache cache =
        new Cache(
            List.of(folder),
            new CacheLimits(32 << 20, 8 << 20, 0, VIEWERS, WIRE_BYTES_PER_SECOND),
            outbox::afterWrites,
            meters,
            new HealthPort() {})) {
      MachineLoop loop = new MachineLoop(meters);
      cache.useOrigins(Map.of("origin", show));
      ShardThreads shards = new ShardThreads(sharded ? THREADS : 1, outbox);
      SiteDriver driver = driver(cache, outbox, shards, allocator, loop, meters);
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      ViewerLimits limits = ViewerLimits.standard(RehearsalShow.BITRATES);
      TicketCheck office = new OpenDoor(show.id(), ticketCheck);
      Viewings viewings =
          new Viewings("", _ -> "", InstantSource.fixed(Instant.EPOCH), MachineLoop::nowUs, meters);
      SiteInbox inbox = new TappedInbox(driver.inbox(), viewings);
      // The loop stops first, since it writes to the port's threads.
      try (ViewerPort port =
              new ViewerPort(
                  anyPort, () -> tls, THREADS, inbox, office, limits, new ViewerMeters(meters));
          loop) {
        shards.runOn(port.servingThreads());
        loop.start(driver, driver.site().tickUs());
        // It dials its own socket, and sends nothing secret.
        SslContext clientTls =
            SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
        Optional<SslContext> dialTls = tls.map(_ -> clientTls);
        for (int number = 0; number < VIEWERS && !over.getAsBoolean(); number++) {
          connect(number, false, port.address(), dialTls, clients);
          Thread.sleep(
              number == FIRST_VIEWERS - 1 ? ALONE : HALF.minus(ALONE).dividedBy(VIEWERS - 1));
        }
        SiteStatus status = Answers.await(loop.call(_ -> driver.site().status()));
        // Only now, since a site that is short of CPU sells nothing, and its auction stays cold.
        Semaphore places = new Semaphore(PASSERS_BY);
        long endUs = nowUs() + HALF.toNanos() / 1_000;
        for (int number = VIEWERS; nowUs() < endUs && !over.getAsBoolean(); ) {
          if (places.tryAcquire(LinkBudget.TICK_US, TimeUnit.MICROSECONDS)) {
            connect(number++, true, port.address(), dialTls, clients)
                .addListener(_ -> places.release());
          }
        }
        clients.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
        Thread.sleep(TICK.multipliedBy(2)); // it sees them leave
        return status;
      }
    } finally {
      clients.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static SiteDriver driver(
      Cache cache,
      WriteDispatcher outbox,
      ShardThreads shards,
      Allocator allocator,
      MachineLoop loop,
      MeterRegistry meters) {
    Peers peers = new RehearsalBackend(loop);
    SiteConfig config =
        new SiteConfig(
            RehearsalBackend.SITE,
            1,
            WIRE_BYTES_PER_SECOND,
            RehearsalShow.BITRATES,
            2 * VIEWERS + PASSERS_BY,
            Map.of("neighbor", "ws://neighbor.invalid"),
            RehearsalBackend.SEATS,
            List.of(RehearsalBackend.STORES));
    // It had no earlier life, whose grants a site waits out for a lease.
    long startedUs = nowUs() - RehearsalBackend.SEATS.leaseUs();
    return new SiteDriver(
        log -> new Site(config, new Site.Ports(cache, peers, log, allocator, shards), startedUs),
        loop,
        outbox,
        shards,
        new SiteLog() {},
        meters);
  }

  /** Completes when the stand-in has left. */
  private static ChannelFuture connect(
      int number,
      boolean passing,
      InetSocketAddress site,
      Optional<SslContext> tls,
      EventLoopGroup group) {
    RehearsalViewer viewer = new RehearsalViewer(number, passing);
    WebSocketClientProtocolConfig webSocket =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://localhost" + ViewerCodec.target("v" + number, viewer.hello()))
            .maxFramePayloadLength(SiteCodec.MAX_MESSAGE_BYTES)
            .build();
    return new Bootstrap()
        .group(group)
        .channel(EpollSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                tls.ifPresent(
                    context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
                channel
                    .pipeline()
                    .addLast(new HttpClientCodec(), new HttpObjectAggregator(0))
                    .addLast(new WebSocketClientProtocolHandler(webSocket), viewer);
              }
            })
        .connect(site)
        .channel()
        .closeFuture();
  }
}
