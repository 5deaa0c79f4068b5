package com.lumendome.player.headset;

import static java.util.stream.Collectors.toList;

import com.lumendome.player.Dialer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import okhttp3.Authenticator;
import okhttp3.ConnectionPool;
import okhttp3.ConnectionSpec;
import okhttp3.CookieJar;
import okhttp3.Dispatcher;
import okhttp3.EventListener;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.Response;
import okhttp3.WebSocket;
import okhttp3.WebSocketListener;
import okio.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The default transport. While no TCP connection has been made, it starts another attempt every 250
 * ms, going round all the addresses of the site's name, as in RFC 8305. The first to connect wins.
 * A frozen site still takes connections, so each dial of a name begins at its next address.
 */
public final class OkHttpTransport implements Transport {
  /** Time for a last message to leave. A site that is silent will never answer the close. */
  private static final Duration CLOSING = Duration.ofMillis(250);

  private static final int NORMAL_CLOSURE = 1000;

  private final OkHttpClient client;

  /** How often each host and port has been dialed. */
  private final Map<String, Integer> dials = new ConcurrentHashMap<>();

  /**
   * Uses the trust, proxies and name lookup of an application's own client. Its interceptors,
   * listeners, cache and cookies are left out, since they would see the ticket in the URL.
   */
  public OkHttpTransport(OkHttpClient base) {
    Dispatcher threads = new Dispatcher(Executors.newCachedThreadPool(Daemons.named("lumen-site")));
    // An open WebSocket counts as a running call, and each player bounds its own.
    threads.setMaxRequests(Integer.MAX_VALUE);
    OkHttpClient.Builder builder = base.newBuilder();
    builder.interceptors().clear();
    builder.networkInterceptors().clear();
    client =
        builder
            .dispatcher(threads)
            .eventListener(EventListener.NONE)
            .cache(null)
            // A socket that a proxy has answered with an error belongs to that dial alone.
            .connectionPool(new ConnectionPool(0, 1, TimeUnit.SECONDS))
            .cookieJar(CookieJar.NO_COOKIES)
            .authenticator(Authenticator.NONE)
            .proxySelector(new Rounds(base.proxySelector()))
            .fastFallback(true)
            .retryOnConnectionFailure(false)
            .followRedirects(false)
            .connectionSpecs(List.of(ConnectionSpec.MODERN_TLS, ConnectionSpec.CLEARTEXT))
            .webSocketCloseTimeout(CLOSING)
            .build();
  }

  /** Trusts these authorities, or with null the system's. */
  static Transport trusting(@Nullable X509TrustManager authorities) {
    OkHttpClient.Builder builder = new OkHttpClient.Builder();
    if (authorities != null) {
      try {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {authorities}, null);
        builder.sslSocketFactory(tls.getSocketFactory(), authorities);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("every Java runtime has TLS", e);
      }
    }
    return new OkHttpTransport(builder.build());
  }

  /** How many connections OkHttp holds, be their sockets closed or not. */
  int connections() {
    return client.connectionPool().connectionCount();
  }

  @Override
  public Socket open(String url, Listener listener) {
    DialSockets sockets = new DialSockets();
    Request request = new Request.Builder().url(url).build();
    int earlier =
        dials.merge(request.url().host() + ":" + request.url().port(), 1, Integer::sum) - 1;
    WebSocket socket =
        client
            .newBuilder()
            .socketFactory(sockets)
            .dns(
                host -> {
                  List<InetAddress> addresses = new ArrayList<>(client.dns().lookup(host));
                  Collections.rotate(addresses, -earlier);
                  return addresses;
                })
            .proxyAuthenticator(
                (route, challenge) -> {
                  sockets.challenged();
                  return client.proxyAuthenticator().authenticate(route, challenge);
                })
            .build()
            .newWebSocket(request, new Relay(listener, sockets));
    return new Socket() {
      private boolean sent;

      @Override
      public void send(byte[] message) {
        // OkHttp closes a socket with 16 MiB unsent. The player gives up on it long before.
        sent |= socket.send(ByteString.of(message));
      }

      @Override
      public void close() {
        if (!sent || !socket.close(NORMAL_CLOSURE, null)) {
          socket.cancel();
        }
      }

      @Override
      public boolean isUnreached() {
        return !sockets.isAnswered();
      }
    };
  }

  private static final class Relay extends WebSocketListener {
    private final Listener listener;
    private final DialSockets sockets;

    Relay(Listener listener, DialSockets sockets) {
      this.listener = listener;
      this.sockets = sockets;
    }

    @Override
    public void onMessage(WebSocket socket, ByteString message) {
      sockets.messageEnded();
      listener.received(message.asByteBuffer());
    }

    @Override
    public void onClosing(WebSocket socket, int status, String reason) {
      // OkHttp has stopped reading, and would not notice a cancel. Only a write frees the
      // connection.
      socket.close(NORMAL_CLOSURE, null);
      listener.closed("the site closed the connection");
    }

    @Override
    public void onFailure(WebSocket socket, Throwable error, @Nullable Response answer) {
      listener.closed(
          answer == null || answer.code() == 101
              ? error.toString()
              : "the server answered HTTP " + answer.code() + ", not with a WebSocket");
    }
  }

  /** Repeats the ways to a site. Repeating its addresses would not do for a numeric one. */
  private static final class Rounds extends ProxySelector {
    private final ProxySelector system;

    Rounds(ProxySelector system) {
      this.system = system;
    }

    @Override
    public List<Proxy> select(URI site) {
      return Collections.nCopies(Dialer.ATTEMPTS, system.select(site)).stream()
          .flatMap(List::stream)
          .collect(toList());
    }

    @Override
    public void connectFailed(URI site, SocketAddress proxy, IOException cause) {
      system.connectFailed(site, proxy, cause);
    }
  }
}
