package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Address;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.testing.KnownBug;
import com.lumendome.transport.peers.Names;
import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A static server on loopback, which misbehaves in the way that a path's first part names. */
class StoreSourceTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final Duration TRICKLE_GAP = Duration.ofMillis(50);
  private static final int TRICKLE_PARTS = 100;
  private static final int HUGE_BYTES = 30_000_000;

  enum Way {
    RIGHT,
    NO_RANGES,
    WRONG_BYTES,
    WRONG_PACKS,
    SHORT,
    ERROR_PAGE,
    STATUS_301,
    STATUS_403,
    STATUS_404,
    STATUS_503,
    SILENT,
    STOPS_HALF_WAY,
    REDIRECTS,
    TRICKLES
  }

  @TempDir Path folder;

  private final StoreSources http = new StoreSources();
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final List<Integer> sharpPorts = new CopyOnWriteArrayList<>();
  private final List<Integer> otherPorts = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Digest show;
  private ShowFolder files;

  @BeforeEach
  void start() throws IOException {
    show = new Publisher(folder).publish("encore", 1, 2, 0.05, _ -> {}).id();
    files = new FolderStorage(folder).folder(show);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    over.complete(null);
    http.close();
    server.stop(0);
  }

  @ParameterizedTest
  @EnumSource
  void whateverAStoreDoesTheSiteGetsTheRightBytesAndKeepsTheShow(Way way) throws IOException {
    try (Cache cache = newCache()) {
      cache.useStores(http.sources(List.of(url(way))));
      cache.useOrigins(Map.of("origin1", http.source(url(Way.RIGHT))));

      TileSource.Show open = soon(() -> cache.unknown(show) ? null : cache.show(show));
      SegmentIndex index = files.readIndex(1);
      assertThat(soon(() -> open.gone() ? null : open.base(1)).digest())
          .isEqualTo(Digest.of(Files.readAllBytes(files.pack(1, 0))));
      for (int level = 1; level < Grid.LEVELS; level++) {
        int wanted = level;
        assertThat(soon(() -> open.gone() ? null : open.tile(1, 40, wanted)).digest())
            .isEqualTo(index.tileDigest(40, level));
      }
    }
    assertThat(asked).anyMatch(path -> path.startsWith("/" + way + "/" + show));
  }

  @Test
  void nearRangesShareARequestAndAllComeEndToEnd() throws Exception {
    List<Part.Range> ranges =
        List.of(
            new Part.Range(2, 10, 5),
            new Part.Range(5, 90, 3),
            new Part.Range(5, 900, 7),
            new Part.Range(5, 400_000, 9));
    ByteArrayOutputStream right = new ByteArrayOutputStream();
    for (Part.Range range : ranges) {
      right.write(Files.readAllBytes(files.pack(1, range.level())), range.offset(), range.length());
    }

    for (Way way : List.of(Way.RIGHT, Way.NO_RANGES)) {
      assertThat(http.source(url(way)).get(new Part(show, "1", ranges)).get())
          .isEqualTo(right.toByteArray());
    }
    assertThat(asked).hasSize(2 * 3);
  }

  @Test
  void aRedirectIsFollowedWithItsRange() throws Exception {
    byte[] pack = Files.readAllBytes(files.pack(1, 5));
    Part part = new Part(show, "1", List.of(new Part.Range(5, 900, 7)));

    assertThat(http.source(url(Way.REDIRECTS)).get(part).get())
        .isEqualTo(Arrays.copyOfRange(pack, 900, 907));
  }

  @Test
  void aSlowBodyMayTakeLongerThanAStallButOneThatStopsIsGivenUp() throws Exception {
    Part part = Part.whole(show, "1/0.pack");
    byte[] pack = Files.readAllBytes(files.pack(1, 0));
    Duration stall = TRICKLE_GAP.multipliedBy(TRICKLE_PARTS * 2 / 3);
    Names names = new Names(InetAddress::getAllByName);
    try (StoreClient client = new StoreClient(names, stall)) {
      // The first request loads the client's classes, which a busy machine would take for a stall.
      assertThat(http.source(url(Way.RIGHT)).get(part).get()).isEqualTo(pack);
      List<CompletableFuture<byte[]>> stopped =
          List.of(
              new StoreSource(client, client, url(Way.SILENT), id -> id).get(part),
              new StoreSource(client, client, url(Way.STOPS_HALF_WAY), id -> id).get(part));
      assertThat(new StoreSource(client, client, url(Way.TRICKLES), id -> id).get(part).get())
          .isEqualTo(pack);
      for (CompletableFuture<byte[]> answer : stopped) {
        assertThat(answer)
            .failsWithin(WAIT)
            .withThrowableThat()
            .withMessageContaining("sent nothing for");
      }
    }
  }

  /**
   * While nginx fetches a pack, the connection that asked for a part of it gets no more answers.
   */
  @Test
  void sharpTilesShareNoConnectionWithPingsAndBaseLayers() throws Exception {
    Source store = http.source(url(Way.RIGHT));
    Part sharp = new Part(show, "1", List.of(new Part.Range(5, 900, 7)));
    for (int i = 0; i < 3; i++) {
      store.get(sharp).get();
      store.ping().exceptionally(_ -> null).get();
      store.get(Part.whole(show, "1/index")).get();
      store.get(new Part(show, "1", List.of(new Part.Range(0, 0, 7)))).get();
    }

    assertThat(sharpPorts).isNotEmpty().doesNotContainAnyElementsOf(otherPorts);
  }

  @Test
  void aNamesSecondAddressIsUsedAndKeptWhileLookUpsFail() throws Exception {
    InetAddress[] both = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.getLoopbackAddress()};
    AtomicInteger lookUps = new AtomicInteger();
    try (StoreSources named =
        new StoreSources(
            host -> {
              if (lookUps.incrementAndGet() > 1) {
                throw new UnknownHostException(host);
              }
              return both;
            })) {
      Source store =
          named.source(
              URI.create("http://cache.invalid:" + server.getAddress().getPort() + "/RIGHT"));
      Part part = Part.whole(show, "1/index");

      byte[] index = soon(() -> store.get(part).exceptionally(_ -> null).get());
      await().atMost(WAIT).until(() -> store.get(part).get() != null && lookUps.get() > 3);

      assertThat(files.index(1)).hasBinaryContent(index);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAddressWhoseBackendIsDeadGivesWayToTheNext(boolean hangsUp) throws Exception {
    InetAddress[] both = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.getLoopbackAddress()};
    int port = server.getAddress().getPort();
    HttpServer broken = HttpServer.create(new InetSocketAddress(both[0], port), 0);
    broken.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (!hangsUp) {
              exchange.sendResponseHeaders(502, -1);
            }
          }
        });
    broken.start();
    try (StoreSources named = new StoreSources(_ -> both)) {
      Source store = named.source(URI.create("http://cache.invalid:" + port + "/RIGHT"));
      assertThat(files.index(1))
          .hasBinaryContent(
              soon(() -> store.get(Part.whole(show, "1/index")).exceptionally(_ -> null).get()));
    } finally {
      broken.stop(0);
    }
  }

  @Test
  void anAddressThatServesIsLeftOnlyAfterEightErrorsInARow() throws Exception {
    InetAddress[] both = {InetAddress.getLoopbackAddress(), InetAddress.ofLiteral("127.0.0.2")};
    Names names = new Names(_ -> both);
    Address cache = new Address("cache.invalid", server.getAddress().getPort());
    server.createContext(
        "/status/",
        exchange -> {
          try (exchange) {
            String status = exchange.getRequestURI().getPath().substring("/status/".length());
            exchange.sendResponseHeaders(Integer.parseInt(status), -1);
          }
        });
    try (StoreClient client = new StoreClient(names, WAIT)) {
      for (int status : List.of(200, 503, 200, 503, 503, 503, 503, 503, 503, 503, 503)) {
        assertThat(names.resolve(cache).get().getAddress()).isEqualTo(both[0]);
        URI url = URI.create("http://" + cache + "/status/" + status);
        client.send(url, ClassicRequestBuilder.get(url).build(), StoreClient.Kept.NOTHING).get();
      }
    }
    assertThat(names.resolve(cache).get().getAddress()).isEqualTo(both[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "catalog", "1/index", "1/0.pack"})
  void anAnswerThatIsLargerThanItsFileCanBeIsRefused(String file) {
    for (int length : List.of(HUGE_BYTES, 0)) {
      assertThat(http.source(huge(length)).get(Part.whole(show, file)))
          .failsWithin(WAIT)
          .withThrowableThat()
          .withMessageContaining("its answer is over");
    }
  }

  @Test
  void ofAHugeAnswerOnlyTheRangeIsKept() throws Exception {
    Source store = http.source(huge(HUGE_BYTES));
    Part part = new Part(show, "1", List.of(new Part.Range(5, 900, 7)));
    store.get(part).get();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();

    assertThat(store.get(part).get()).hasSize(7);

    assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(HUGE_BYTES);
  }

  /** The store's other files are right, so the site can know how small each base layer is. */
  @Test
  @KnownBug(journal = "oversized-base-layers-fill-heap", failsWith = "bytes held")
  void oversizedBaseLayersThatAreUnderWayHoldLittleHeap() throws Exception {
    int segments = 16;
    Digest longer = new Publisher(folder).publish("finale", 2, segments, 0.05, _ -> {}).id();
    CountDownLatch sent = new CountDownLatch(segments);
    for (int segment = 0; segment < segments; segment++) {
      server.createContext(
          "/RIGHT/%s/%d/0.pack".formatted(longer, segment),
          exchange -> {
            try (exchange) {
              try {
                exchange.sendResponseHeaders(200, SegmentIndex.MAX_TILE_BYTES);
                byte[] piece = new byte[SegmentIndex.MAX_TILE_BYTES / 1_000];
                for (int i = 1; i < 1_000; i++) {
                  exchange.getResponseBody().write(piece);
                }
              } finally {
                sent.countDown();
              }
              over.join();
            }
          });
    }
    try (Cache cache = newCache()) {
      cache.useStores(http.sources(List.of(url(Way.RIGHT))));
      TileSource.Show open = soon(() -> cache.unknown(longer) ? null : cache.show(longer));
      long before = liveBytes();

      // A site that bounds its fetches would not ask for all of them at once.
      int rounds = 0;
      do {
        for (int segment = 0; segment < segments; segment++) {
          assertThat(open.base(segment)).isNull();
        }
      } while (!sent.await(100, TimeUnit.MILLISECONDS) && ++rounds < 40);

      assertThat(sent.getCount()).as("base layers not asked for").isLessThan(segments);
      assertThat(liveBytes() - before).as("bytes held").isLessThan(32 << 20);
    }
  }

  private static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private Cache newCache() throws IOException {
    return new Cache(
        List.of(folder.resolve("cache")),
        new CacheLimits(64 << 20, 8 << 20, 0, 100, 1e8),
        Runnable::run,
        new SimpleMeterRegistry(),
        new HealthPort() {});
  }

  /** A store that answers everything with 30 MB. With a {@code length} of 0 it does not say so. */
  private URI huge(int length) {
    server.createContext(
        "/huge" + length,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, length);
            byte[] piece = new byte[HUGE_BYTES / 1_000];
            for (int i = 0; i < 1_000; i++) {
              exchange.getResponseBody().write(piece);
            }
          }
        });
    return url(Way.RIGHT).resolve("/huge" + length);
  }

  @Test
  void aRedirectIsAnAnswerToAPing() {
    assertThat(http.source(url(Way.REDIRECTS)).ping()).succeedsWithin(WAIT);
    assertThat(asked).containsExactly("/REDIRECTS/ping");
  }

  @Test
  void aPathMayHaveAnyLetter() throws Exception {
    server.createContext(
        "/\u00e9t\u00e9/",
        exchange -> {
          try (exchange) {
            asked.add(exchange.getRequestURI().getRawPath());
            exchange.sendResponseHeaders(200, -1);
          }
        });

    http.source(url(Way.RIGHT).resolve("/\u00e9t\u00e9")).get(Part.whole(show, "manifest")).get();

    assertThat(asked).containsExactly("/%C3%A9t%C3%A9/" + show + "/manifest");
  }

  private static void trickle(byte[] body, OutputStream out) throws IOException {
    int step = Math.ceilDiv(body.length, TRICKLE_PARTS);
    for (int at = 0; at < body.length; at += step) {
      out.write(body, at, Math.min(step, body.length - at));
      out.flush();
      LockSupport.parkNanos(TRICKLE_GAP.toNanos());
    }
  }

  private URI url(Way way) {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/" + way);
  }

  private static <T> T soon(Callable<T> value) {
    return await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(WAIT)
        .until(value, Objects::nonNull);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      asked.add(exchange.getRequestURI().getPath());
      boolean sharp = exchange.getRequestURI().getPath().endsWith("/5.pack");
      (sharp ? sharpPorts : otherPorts).add(exchange.getRemoteAddress().getPort());
      String[] path = exchange.getRequestURI().getPath().split("/", 3);
      Way way = Way.valueOf(path[1]);
      Path file = folder.resolve(path[2]);
      if (way == Way.REDIRECTS) {
        exchange.getResponseHeaders().add("location", url(Way.RIGHT) + "/" + path[2]);
        exchange.sendResponseHeaders(307, -1);
        return;
      }
      if (way.name().startsWith("STATUS_") || !Files.exists(file)) {
        int status = Files.exists(file) ? Integer.parseInt(way.name().substring(7)) : 404;
        exchange.sendResponseHeaders(status, -1);
        return;
      }
      byte[] body = Files.readAllBytes(file);
      String range = way == Way.NO_RANGES ? null : exchange.getRequestHeaders().getFirst("range");
      if (range != null) {
        String[] ends = range.split("[=-]", -1);
        body = Arrays.copyOfRange(body, Integer.parseInt(ends[1]), Integer.parseInt(ends[2]) + 1);
      }
      switch (way) {
        case WRONG_BYTES -> body[body.length / 2] ^= 1;
        case WRONG_PACKS -> body[0] ^= (byte) (path[2].endsWith(".pack") ? 1 : 0);
        case SHORT -> body = Arrays.copyOf(body, body.length / 2);
        case ERROR_PAGE -> body = new byte[] {'<', 'p', '>'};
        case SILENT -> over.join();
        default -> {}
      }
      exchange.sendResponseHeaders(range == null ? 200 : 206, body.length);
      if (way == Way.TRICKLES) {
        trickle(body, exchange.getResponseBody());
        return;
      }
      exchange.getResponseBody().write(body, 0, body.length / 2);
      exchange.getResponseBody().flush();
      if (way == Way.STOPS_HALF_WAY) {
        over.join();
      }
      exchange.getResponseBody().write(body, body.length / 2, body.length - body.length / 2);
    }
  }
}
