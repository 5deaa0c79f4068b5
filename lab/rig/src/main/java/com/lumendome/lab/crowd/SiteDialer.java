package com.lumendome.lab.crowd;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Tls;
import com.lumendome.lab.run.os.Usage;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.media.BadInputException;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.ViewerCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GenericFutureListener;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens WebSockets to a cluster's sites, and counts the bytes from each. Any thread may use it. */
final class SiteDialer {
  private static final int MAX_HANDSHAKE_BYTES = 8_192;

  /** A whole burst in one read, where Netty's default would take four. */
  private static final AdaptiveRecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(1_024, 16_384, 256 * 1_024);

  private record Target(String site, String host, InetSocketAddress socket, ByteCounter counter) {}

  /** For the record and the JVM. */
  private static final double SPARE_SHARE_OF_FILES = 0.05;

  private final long mostSockets = (long) (Usage.mostOpenFiles() * (1 - SPARE_SHARE_OF_FILES));
  private final AtomicInteger sockets = new AtomicInteger();
  private final LongAdder dialsWithoutFiles = new LongAdder();
  private final ClusterFile cluster;
  private final Map<String, Target> byUrl = new ConcurrentHashMap<>();
  private volatile Supplier<ClusterFile> latest;
  private final @Nullable SslContext tls;

  SiteDialer(ClusterFile cluster) {
    this.cluster = cluster;
    tls = cluster.settings().tls() ? Tls.viewerClient(new Keys(cluster.settings().keys())) : null;
    latest = () -> cluster;
    cluster.sites().forEach(site -> target(urlOf(site.viewerAddress())));
  }

  /** Takes the name of a site that is added later from this file. */
  void follow(Path clusterFile) {
    latest = () -> ClusterFile.read(clusterFile);
  }

  String addressOf(String site) {
    return urlOf(cluster.site(site).viewerAddress());
  }

  String urlOf(Address address) {
    return (cluster.settings().tls() ? "wss://" : "ws://") + address;
  }

  String siteAt(String address) {
    return target(address).site();
  }

  /** The TCP payload that has come from each site. */
  Map<String, Long> receivedBytes() {
    Map<String, Long> bytes = new TreeMap<>();
    byUrl.values().forEach(target -> bytes.put(target.site(), target.counter().bytes.sum()));
    return bytes;
  }

  /** How many dials failed because the process may open no more files. */
  long dialsWithoutFiles() {
    return dialsWithoutFiles.sum();
  }

  /** Call this on {@code loop}, which then owns the socket. */
  CrowdSocket dial(
      EventLoop loop,
      @Nullable InetSocketAddress from,
      String address,
      String ticket,
      Hello hello,
      KnownTiles known,
      Sockets.Receiver receiver,
      LongSupplier clockUs) {
    Target target = target(address);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.RECVBUF_ALLOCATOR, READS)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .handler(target.counter());
    Future<Channel> connected =
        ConnectRace.start(loop, this::hasFile, () -> bootstrap.connect(target.socket(), from));
    CrowdSocket socket = new CrowdSocket(connected, address.startsWith("wss:"));
    SiteFrameReader frames =
        new SiteFrameReader(known, message -> receiver.received(message, clockUs.getAsLong()));
    // Later, since a connection can fail within the call that dials it.
    GenericFutureListener<Future<Object>> ended =
        _ -> loop.execute(() -> receiver.closed(clockUs.getAsLong()));
    connected.addListener(
        _ -> {
          if (connected.isSuccess()) {
            connected.getNow().closeFuture().addListener(ended);
            upgrade(
                connected.getNow(),
                target,
                address + ViewerCodec.target(ticket, hello),
                frames,
                socket);
          } else {
            connected.addListener(ended);
          }
        });
    return socket;
  }

  private boolean hasFile() {
    boolean has = sockets.get() < mostSockets;
    dialsWithoutFiles.add(has ? 0 : 1);
    return has;
  }

  /** It must come before the channel's handlers hear that it is active. */
  private void upgrade(
      Channel channel, Target target, String url, SiteFrameReader frames, CrowdSocket socket) {
    if (tls != null) {
      // Certificates are checked on other threads, or one viewer's handshake would hold up the
      // rest.
      SslHandler handler =
          tls.newHandler(
              channel.alloc(), target.host(), target.socket().getPort(), ForkJoinPool.commonPool());
      channel.pipeline().addLast(handler);
      BulkTls bulk = new BulkTls(channel, handler, frames);
      socket.onceOpen(() -> bulk.takeOver(channel));
    }
    WebSocketClientHandshaker handshake =
        new WebSocketClientHandshaker13(
            URI.create(url), WebSocketVersion.V13, null, false, null, SiteCodec.MAX_MESSAGE_BYTES) {
          @Override
          protected FullHttpRequest newHandshakeRequest() {
            FullHttpRequest request = super.newHandshakeRequest();
            request.headers().remove(HttpHeaderNames.ORIGIN); // A headset is no web page.
            return request;
          }

          @Override
          protected WebSocketFrameDecoder newWebsocketDecoder() {
            return frames;
          }
        };
    WebSocketClientProtocolConfig webSocket =
        WebSocketClientProtocolConfig.newBuilder()
            .sendCloseFrame(null)
            .withUTF8Validator(false)
            .build();
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
            new WebSocketClientProtocolHandler(handshake, webSocket),
            socket);
  }

  private Target target(String url) {
    return byUrl.computeIfAbsent(
        url,
        _ -> {
          Address address = Address.parse(URI.create(url).getAuthority());
          return new Target(nameOf(address), address.host(), address.resolve(), new ByteCounter());
        });
  }

  /** A viewer goes wherever it is sent, so a site that the file does not name is its address. */
  private String nameOf(Address address) {
    try {
      return latest.get().sites().stream()
          .filter(site -> site.viewerAddress().equals(address))
          .map(SiteSpec::id)
          .findFirst()
          .orElseGet(address::toString);
    } catch (BadInputException | UncheckedIOException halfEdited) {
      return address.toString();
    }
  }

  @ChannelHandler.Sharable
  private final class ByteCounter extends ChannelInboundHandlerAdapter {
    final LongAdder bytes = new LongAdder();

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      sockets.incrementAndGet();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      sockets.decrementAndGet();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      bytes.add(((ByteBuf) read).readableBytes());
      context.fireChannelRead(read);
    }
  }
}
