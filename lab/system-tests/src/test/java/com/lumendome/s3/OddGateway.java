package com.lumendome.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Stands before {@link Minio}, and makes it slow, busy or strict, as real stores are. */
public final class OddGateway implements AutoCloseable {
  /** An S3 error. */
  public record S3Refusal(int status, String code, Map<String, String> headers) {}

  /** Each as "METHOD host/path?query". */
  public final Queue<String> requests = new ConcurrentLinkedQueue<>();

  public final AtomicInteger mostAtOnce = new AtomicInteger();

  /**
   * Is given each request as in {@link #requests}. It may sleep, and returns null to pass it on.
   */
  public volatile Manner manner = _ -> null;

  /** How the gateway treats a request. */
  public interface Manner {
    S3Refusal meet(String request) throws InterruptedException;
  }

  /** Keeps some requests waiting until the test lets them go on. */
  public static final class Hold {
    public final CountDownLatch met = new CountDownLatch(1);
    public final CountDownLatch goOn = new CountDownLatch(1);

    private Hold() {}
  }

  private final AtomicInteger atOnce = new AtomicInteger();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final URI store;

  public OddGateway(Minio minio) throws IOException {
    // A signature covers the host, so it cannot be passed on.
    minio.openToAll();
    store = minio.bucket.endpoint();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::answer);
    server.start();
  }

  public int port() {
    return server.getAddress().getPort();
  }

  /** From now on holds those requests, and then treats them as it did. */
  public Hold hold(Predicate<String> which) {
    Hold hold = new Hold();
    Manner before = manner;
    manner =
        request -> {
          if (which.test(request) && hold.goOn.getCount() > 0) {
            hold.met.countDown();
            hold.goOn.await();
          }
          return before.meet(request);
        };
    return hold;
  }

  public static boolean deletesAPack(String request) {
    return request.startsWith("DELETE") && request.contains(".pack");
  }

  private void answer(HttpExchange exchange) throws IOException {
    mostAtOnce.accumulateAndGet(atOnce.incrementAndGet(), Math::max);
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String host = exchange.getRequestHeaders().getFirst("host");
      String request = exchange.getRequestMethod() + " " + host + exchange.getRequestURI();
      requests.add(request);
      S3Refusal refusal = manner.meet(request);
      if (refusal != null) {
        refusal.headers().forEach(exchange.getResponseHeaders()::set);
        send(
            exchange,
            refusal.status(),
            ("<Error><Code>" + refusal.code() + "</Code></Error>").getBytes(UTF_8));
        return;
      }
      HttpRequest.Builder unsigned =
          HttpRequest.newBuilder(
                  URI.create(
                      store
                          + (host.startsWith("lumen.") ? "/lumen" : "")
                          + exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      Optional.ofNullable(exchange.getRequestHeaders().getFirst("range"))
          .ifPresent(range -> unsigned.header("range", range));
      HttpResponse<byte[]> answer =
          client.send(unsigned.build(), HttpResponse.BodyHandlers.ofByteArray());
      for (String name : List.of("etag", "content-range", "x-amz-version-id")) {
        answer
            .headers()
            .firstValue(name)
            .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
      }
      send(exchange, answer.statusCode(), answer.body());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      atOnce.decrementAndGet();
    }
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }
}
