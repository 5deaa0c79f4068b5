package com.lumendome.edge.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.lumendome.config.Address;
import com.lumendome.transport.peers.Names;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.EofSensorInputStream;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Connections to stores. A store's host is looked up as a node's is, by {@link Names}, which the
 * JDK's own client has no way to use. Each request waits on a virtual thread.
 */
final class StoreClient implements AutoCloseable {
  /** Three times the largest pack. */
  private static final int MAX_BODY_BYTES = 32 << 20;

  /** So that a store which sends a byte now and then cannot hold a fetch for ever. */
  private static final int MOST_STALLS = 12;

  /** The cache bounds its requests well below this. */
  private static final int MOST_CONNECTIONS = 65_536;

  private static final int PIECE_BYTES = 32 << 10;

  private static final RequestConfig FETCH =
      RequestConfig.custom().setMaxRedirects(5).setProtocolUpgradeEnabled(false).build();
  private static final RequestConfig PING =
      RequestConfig.copy(FETCH).setRedirectsEnabled(false).build();

  record Reply(int status, byte[] body) {}

  /** The bytes of a file that an answer may put on the heap. */
  record Kept(int from, int length, boolean isWholeFile) {
    static final Kept NOTHING = new Kept(0, 0, false);
  }

  private final Names names;

  /** Each look-up takes a thread, and a busy site makes thousands of requests a second. */
  private final com.github.benmanes.caffeine.cache.Cache<
          Address, CompletableFuture<InetSocketAddress>>
      lately =
          Caffeine.newBuilder()
              .expireAfterWrite(Duration.ofMillis(250))
              .executor(Runnable::run)
              .build();

  private final Duration stall;
  private final CloseableHttpClient http;

  /** {@code stall} is how long an answer may bring nothing. */
  StoreClient(Names names, Duration stall) {
    this.names = names;
    this.stall = stall;
    Timeout silence = Timeout.of(stall);
    http =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setDefaultConnectionConfig(
                        ConnectionConfig.custom()
                            .setConnectTimeout(silence)
                            .setSocketTimeout(silence)
                            .build())
                    .setDefaultTlsConfig(TlsConfig.custom().setHandshakeTimeout(silence).build())
                    .setMaxConnPerRoute(MOST_CONNECTIONS)
                    .setMaxConnTotal(MOST_CONNECTIONS)
                    .build())
            .setRetryStrategy(new IfHungUp())
            .evictIdleConnections(TimeValue.ofSeconds(30))
            .disableContentCompression()
            .disableCookieManagement()
            .build();
  }

  CompletableFuture<Reply> send(URI store, ClassicHttpRequest request, Kept kept) {
    int usualPort = store.getScheme().equalsIgnoreCase("https") ? 443 : 80;
    Address address =
        new Address(
            store.getHost().replaceAll("[\\[\\]]", ""),
            store.getPort() < 0 ? usualPort : store.getPort());
    return lately
        .get(address, names::resolve)
        .handleAsync(
            (at, failure) -> {
              if (at == null) {
                throw failed("its name cannot be looked up: " + Failures.describe(failure));
              }
              return exchange(store.getScheme(), address, at, request, kept);
            },
            Thread::startVirtualThread);
  }

  private Reply exchange(
      String scheme, Address address, InetSocketAddress at, ClassicHttpRequest request, Kept kept) {
    long deadlineNs = System.nanoTime() + MOST_STALLS * stall.toNanos();
    HttpHost host = new HttpHost(scheme, at.getAddress(), address.host(), address.port());
    try {
      HttpClientContext context = HttpClientContext.create();
      // A ping asks only whether this very server answers.
      boolean isPing = request.getMethod().equals("HEAD");
      context.setRequestConfig(isPing ? PING : FETCH);
      Reply reply = http.execute(host, request, context, answer -> read(answer, kept, deadlineNs));
      if (!isPing && reply.status() >= HttpStatus.SC_SERVER_ERROR) {
        names.failed(address, at);
      } else if (!isPing) {
        names.served(address, at);
      }
      return reply;
    } catch (IOException e) {
      if (e instanceof SocketException || e instanceof SocketTimeoutException) {
        names.unreachable(address, at);
      } else {
        names.failed(address, at);
      }
      throw failed(
          e instanceof SocketTimeoutException && !(e instanceof ConnectTimeoutException)
              ? "it sent nothing for " + stall.toMillis() + " ms"
              : "it cannot be reached: " + Failures.describe(e));
    }
  }

  private Reply read(ClassicHttpResponse answer, Kept kept, long deadlineNs) throws IOException {
    if (answer.getEntity() == null) {
      return new Reply(answer.getCode(), new byte[0]);
    }
    // A server may ignore the range, and send the whole file.
    long start = answer.getCode() == HttpStatus.SC_PARTIAL_CONTENT ? 0 : kept.from;
    int most =
        kept.isWholeFile && answer.getCode() == HttpStatus.SC_OK ? kept.length : MAX_BODY_BYTES;
    long stated = answer.getEntity().getContentLength();
    ByteArrayOutputStream body =
        new ByteArrayOutputStream(stated > most ? 0 : Math.clamp(stated, 0, kept.length));
    InputStream in = answer.getEntity().getContent();
    byte[] piece = new byte[PIECE_BYTES];
    long at = 0;
    for (int count = in.read(piece); count >= 0; count = in.read(piece)) {
      int first = Math.clamp(start - at, 0, count);
      body.write(piece, first, Math.min(count - first, kept.length - body.size()));
      at += count;
      if (Math.max(at, stated) > most || System.nanoTime() - deadlineNs > 0) {
        // Closing the stream would read the rest.
        ((EofSensorInputStream) in).abort();
        throw failed(
            "its answer is over %d bytes, or took over %d ms"
                .formatted(most, MOST_STALLS * stall.toMillis()));
      }
    }
    return new Reply(answer.getCode(), body.toByteArray());
  }

  private static CompletionException failed(String cause) {
    return new CompletionException(new IOException(cause));
  }

  @Override
  public void close() {
    http.close(CloseMode.IMMEDIATE);
  }

  /** Tries once more if the store had closed an idle connection. All else is the cache's to try. */
  private static final class IfHungUp extends DefaultHttpRequestRetryStrategy {
    IfHungUp() {
      super(1, TimeValue.ZERO_MILLISECONDS);
    }

    @Override
    public boolean retryRequest(HttpResponse response, int execCount, HttpContext context) {
      return false;
    }
  }
}
