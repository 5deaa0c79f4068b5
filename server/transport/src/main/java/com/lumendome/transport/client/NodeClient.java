package com.lumendome.transport.client;

import com.lumendome.config.Member;
import com.lumendome.transport.http.Bundle;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.pacing.Urgency;
import com.lumendome.transport.peers.Hangup;
import com.lumendome.transport.peers.Network;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes HTTP requests of other nodes, as this node. Any thread may call it, and nothing blocks.
 * Requests share connections as {@link HttpPool} says, and the caller bounds their number.
 *
 * <p>A future completes on a network thread. It fails with {@code HttpError} for a status other
 * than success, and with {@link IOException} if the node is unreachable, closes early, or sends
 * nothing for {@code stallMs}. Cancelling it ends the request. A request that meets a dead pooled
 * connection is sent again, so it must be safe to repeat.
 */
public final class NodeClient {
  /** Below the server's, so that it does not close a connection just as we use it again. */
  private static final int IDLE_TIMEOUT_S = 45;

  /** Each read may cost an acknowledgment too. This much still fits in a core's cache. */
  private static final int MOST_READ_BYTES = 256 << 10;

  /** A site makes the fetches of one tick within about this time, which its clearing takes. */
  private static final int GATHER_MS = 5;

  /** Fetches that may share a bundle. */
  public record Kind(String node, boolean bulk, int stallMs) {}

  private final Map<Kind, Bundler> bundlers = new ConcurrentHashMap<>();
  private final Network network;
  private final Function<Member, CompletableFuture<Channel>> connector;
  private final Map<Member, HttpPool> pools = new ConcurrentHashMap<>();

  public NodeClient(Network network) {
    this(network, network::connect);
  }

  private NodeClient(Network network, Function<Member, CompletableFuture<Channel>> connector) {
    this.network = network;
    this.connector = connector;
  }

  /** A client that shares no connection with this one. */
  public NodeClient apart() {
    return new NodeClient(network);
  }

  /** The same, whose answers are read on these threads. */
  public NodeClient on(EventLoopGroup threads) {
    return new NodeClient(network, target -> network.connect(target, threads));
  }

  public CompletableFuture<byte[]> get(String node, String path, int stallMs) {
    return send(node, request(HttpMethod.GET, path, new byte[0]), stallMs);
  }

  /**
   * Gets a part of a show.
   *
   * @param range a Range header, or "" for all
   * @param bulk whether it may be slow in coming. No other kind of request ever waits behind it
   */
  public CompletableFuture<byte[]> fetch(
      String node, String path, String range, Urgency urgency, boolean bulk, int stallMs) {
    return sendAlone(
        new Kind(node, bulk, stallMs),
        new Bundle.Line(path, urgency.header(), range),
        new AnswerReader.Whole());
  }

  /**
   * The same of an origin, in a {@link Bundle} if there are many. It cannot be cancelled.
   *
   * @param buffers gives a heap buffer with so many bytes remaining, which the body may be put in
   */
  public CompletableFuture<ByteBuffer> fetch(
      String node, String path, Urgency urgency, int stallMs, IntFunction<ByteBuffer> buffers) {
    CompletableFuture<ByteBuffer> body = new CompletableFuture<>();
    bundler(new Kind(node, urgency.kind().isBulk(), stallMs))
        .add(
            new Bundler.Order(new Bundle.Line(path, urgency.header(), ""), buffers, body),
            System.nanoTime() / 1_000);
    return body;
  }

  private Bundler bundler(Kind of) {
    return bundlers.computeIfAbsent(
        of,
        kind ->
            new Bundler(
                orders -> sendAll(kind, orders), task -> network.schedule(task, GATHER_MS)));
  }

  public void sendAll(Kind kind, List<Bundler.Order> orders) {
    if (orders.size() == 1) {
      CompletableFuture<ByteBuffer> body = orders.getFirst().body();
      AnswerReader.Whole reader = new AnswerReader.Whole(orders.getFirst().buffers());
      sendAlone(kind, orders.getFirst().line(), reader)
          .thenApply(_ -> body.complete(reader.filled()))
          .exceptionally(body::completeExceptionally);
      return;
    }
    byte[] lines = Bundle.encode(orders.stream().map(Bundler.Order::line).toList());
    send(kind, request(HttpMethod.POST, Bundle.PATH, lines), new BundleReader(orders))
        .whenComplete((_, failure) -> orders.forEach(order -> endIfOpen(kind, order, failure)));
  }

  private void endIfOpen(Kind kind, Bundler.Order order, @Nullable Throwable failure) {
    if (!order.body().isDone()) {
      order
          .body()
          .completeExceptionally(
              failure != null ? failure : new IOException(kind.node + " left a fetch unanswered"));
    }
  }

  private CompletableFuture<byte[]> sendAlone(Kind kind, Bundle.Line line, AnswerReader reader) {
    FullHttpRequest request = request(HttpMethod.GET, line.path(), new byte[0]);
    request.headers().add(line.headers());
    return send(kind, request, reader);
  }

  /** Gets {@code length} bytes from {@code offset} on. */
  public CompletableFuture<byte[]> get(
      String node, String path, long offset, int length, int stallMs) {
    FullHttpRequest request = request(HttpMethod.GET, path, new byte[0]);
    request.headers().set("range", ByteRange.asking(offset, length));
    return send(node, request, stallMs);
  }

  public CompletableFuture<byte[]> post(String node, String path, byte[] body, int stallMs) {
    return send(node, request(HttpMethod.POST, path, body), stallMs);
  }

  private static FullHttpRequest request(HttpMethod method, String path, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
    HttpUtil.setContentLength(request, body.length);
    return request;
  }

  private CompletableFuture<byte[]> send(String node, FullHttpRequest request, int stallMs) {
    return send(new Kind(node, false, stallMs), request, new AnswerReader.Whole());
  }

  private CompletableFuture<byte[]> send(Kind kind, FullHttpRequest request, AnswerReader reader) {
    String node = kind.node;
    Optional<Member> found = network.membership().find(node);
    if (found.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException(node + " is not in the cluster file"));
    }
    Member target = found.get();
    request.headers().set("host", target.address().toString());
    Exchange exchange = new Exchange(node, request, reader, network, kind.stallMs);
    begin(
        exchange,
        pools.computeIfAbsent(target, _ -> new HttpPool(() -> dial(target))),
        kind.bulk,
        true);
    return exchange.result();
  }

  private static void begin(Exchange exchange, HttpPool pool, boolean bulk, boolean firstTry) {
    HttpPool.Lease lease = pool.take(bulk);
    HttpPool.Connection connection = lease.connection();
    Runnable ifDead =
        () -> {
          pool.forget(connection);
          if (lease.use() == HttpPool.Use.IDLE) {
            // The node has restarted without a word, so its other connections are dead too.
            pool.closeIdle();
          }
          if (firstTry && lease.use() != HttpPool.Use.NEW) {
            begin(exchange, pool, bulk, false);
          } else {
            exchange.hungUp();
          }
        };
    exchange.whenEnded(() -> pool.giveBack(connection));
    connection
        .ready
        .thenAccept(channel -> exchange.begin(channel, ifDead))
        .exceptionally(exchange::unreachable);
  }

  private CompletableFuture<Channel> dial(Member target) {
    return connector
        .apply(target)
        .thenCompose(channel -> network.secure(channel, target))
        .thenApply(NodeClient::prepare);
  }

  private static Channel prepare(Channel channel) {
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2_048, 16_384, MOST_READ_BYTES));
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_S),
            new HttpClientCodec(4_096, 8_192, 1 << 20),
            Hangup.ON_ERROR);
    return channel;
  }
}
