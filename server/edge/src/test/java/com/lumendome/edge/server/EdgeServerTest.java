package com.lumendome.edge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.Part.Range;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.server.feeding.FeedingWire;
import com.lumendome.edge.server.port.TestViewer;
import com.lumendome.edge.server.shows.NodeSource;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tls;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.pacing.Urgency;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Whole edges and an origin, over TLS on loopback. The second origin is never there. */
class EdgeServerTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final Hello HELLO =
      new Hello(
          1, 2, Hello.Need.NEWCOMER, 5, new Playhead(0, 0, 0, 0), new LinkReport(1_000_000, 20, 0));

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();
  private ClusterFile cluster;
  private Keys keys;
  private Digest show;
  private Node origin;
  private OperatorClient operator;
  private HttpClient http;

  @BeforeEach
  void start() throws IOException {
    Settings settings = Settings.defaults(folder);
    cluster = LocalCluster.of(settings, 2, LocalCluster.freePorts(LocalCluster.ports(2)));
    KeyMaker.issueMissing(cluster);
    cluster.write(folder.resolve("cluster.yaml"));
    keys = new Keys(settings.keys());
    show = new Publisher(settings.shows()).publish("encore", 1, 6, 0.01, _ -> {}).id();
    RegistrarServer.start(node("registrar1", Role.REGISTRAR));
    RegistrarServer.start(node("registrar2", Role.REGISTRAR));
    origin = node("origin1", Role.ORIGIN);
    OriginServer.install(origin);
    origin.start();
    new EdgeServer(node("s1", Role.EDGE), new Auction(), null);
    operator = new OperatorClient(cluster, WAIT);
    http = HttpClient.newBuilder().sslContext(Tls.jdkClient(keys)).build();
    awaitInformed("s1");
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    operator.close();
    nodes.forEach(Node::close);
  }

  @Test
  void aSiteThatHasNeverSeenAShowPlaysItFromAWarmedNeighbor() throws Exception {
    cacheIsWarm();
    origin.close();
    new EdgeServer(node("s2", Role.EDGE), new Auction(), null);
    awaitInformed("s2");

    BasePiece piece = first(BasePiece.class, connect("s2", show, WAIT));

    assertThat(piece.payload().digest())
        .isEqualTo(Digest.of(Arrays.copyOf(pack(0, 0), piece.payload().length())));
  }

  @Test
  void anOriginThatIsNotThereIsNamedInTheStatusAndTheMetrics() throws IOException {
    await()
        .atMost(WAIT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(operator.get("s1", "/v1/status", JsonNode.class).path("warnings"))
                    .singleElement()
                    .asString()
                    .contains("the source origin2 fails", "cannot be reached"));

    assertThat(operator.call("s1", "GET", "/metrics", new byte[0]))
        .asString()
        .contains("lumen_part_failing{part=\"the source origin2\"} 1");
  }

  @Test
  void queriesForRecordsOnAHungDiskAreFewAndSilenceNoOtherRoute() throws Exception {
    Path records = Files.createDirectories(nodes.getLast().dataFolder().resolve("viewings"));
    Path hung = records.resolve(LocalDate.now(ZoneOffset.UTC) + "-000001.jsonl");
    assertThat(new ProcessBuilder("mkfifo", hung.toString()).start().waitFor()).isZero();
    for (String store : cluster.traceIds().getFirst()) {
      TraceServer.start(node(store, Role.TRACES));
    }
    await()
        .atMost(WAIT)
        .ignoreExceptions()
        .until(() -> operator.call("s1", "HEAD", "/v1/viewings", new byte[0]).length == 0);
    Queue<String> refusals = new ConcurrentLinkedQueue<>();
    try {
      for (int i = 0; i < 7; i++) {
        Thread.ofPlatform()
            .daemon()
            .start(
                () ->
                    refusals.add(
                        String.valueOf(
                            catchThrowable(
                                () -> operator.call("s1", "GET", "/v1/viewings", new byte[0])))));
      }

      await().atMost(WAIT).until(() -> refusals.size() == 3);
      assertThat(refusals).allMatch(it -> it.contains("have not ended yet"));
      assertThat(operator.call("s1", "GET", "/health", new byte[0])).isNotEmpty();
    } finally {
      // A writer lets the readers of a pipe go.
      try (RandomAccessFile _ = new RandomAccessFile(hung.toFile(), "rw")) {
        Files.delete(hung);
      }
    }
  }

  @Test
  void stripesMakeTheWholeFileWhetherThereAreTooFewOrTooMany() throws Exception {
    NodeSource origin = new NodeSource(node("s2", Role.EDGE).client(), "origin1");

    for (int count : List.of(2, 40)) {
      Part file = new Part(show, "4/0.pack", List.of());
      assertThat(origin.getStriped(file, count, pack(4, 0).length / 9).get()).isEqualTo(pack(4, 0));
    }
    assertThat(origin.getStriped(new Part(show, "99/0.pack", List.of()), 3, 100))
        .failsWithin(WAIT)
        .withThrowableThat()
        .withMessageContaining("404");
  }

  @Test
  void scatteredRangesComeEndToEndFromAnOriginAndFromANeighbor() throws Exception {
    Node asker = node("s2", Role.EDGE);
    NodeClient client = asker.client();
    Part part =
        new Part(show, "4", List.of(new Range(2, 10, 5), new Range(2, 90, 3), new Range(5, 0, 7)));
    ByteArrayOutputStream right = new ByteArrayOutputStream();
    for (Range range : part.ranges()) {
      right.write(pack(4, range.level()), range.offset(), range.length());
    }
    cacheIsWarm();

    assertThat(new NodeSource(client, "origin1").get(part).get()).isEqualTo(right.toByteArray());
    Source neighbor = asker.own(new FeedingWire(asker, (_, _, _) -> {})).source("s1");
    assertThat(neighbor.get(new Part(show, "4/0.pack", List.of())).get()).isEqualTo(pack(4, 0));
    assertThat(neighbor.get(new Part(show, "6/index", List.of())))
        .failsWithin(WAIT)
        .withThrowableThat()
        .withMessageContaining("no segment 6");
    SegmentIndex index =
        SegmentIndex.decode(
            ByteBuffer.wrap(neighbor.get(new Part(show, "4/index", List.of())).get()));
    Part tiles =
        new Part(
            show,
            "4",
            List.of(
                new Range(2, index.offset(9, 2), index.size(9, 2)),
                new Range(5, 0, index.size(0, 5))),
            List.of(Pieces.piece(9, 2), Pieces.piece(0, 5)),
            Urgency.unstated(true));
    assertThat(neighbor.get(tiles).get())
        .isEqualTo(new NodeSource(client, "origin1").get(tiles).get());
    for (String bad :
        List.of("", "6:0:1", "1:0:99999999", "1:999999:5", "1:0:1,".repeat(128) + "1:0:1")) {
      assertThat(client.get("origin1", "/v1/shows/" + show + "/4/ranges?of=" + bad, 9_000))
          .failsWithin(WAIT)
          .withThrowableThat()
          .withMessageContaining("range");
    }
  }

  /** The cache's limit would mean nothing if each answer stayed until its timeout. */
  @Test
  void aFetchedAnswerIsNotKeptByItsTimer() {
    NodeClient client = node("s2", Role.EDGE).client();
    WeakReference<byte[]> answer =
        new WeakReference<>(
            client.get("origin1", "/v1/shows/" + show + "/4/5.pack", 600_000).join());

    await()
        .atMost(WAIT)
        .until(
            () -> {
              System.gc();
              return answer.refersTo(null);
            });
  }

  @Test
  void aDrainTurnsNewcomersAwayUntilItIsUndone() throws Exception {
    await().atMost(WAIT).until(() -> operator.isReady("s1"));

    assertThat(post("/v1/drain").path("viewers").asInt()).isZero();
    assertThat(operator.isReady("s1")).isFalse();
    assertThat(first(Goodbye.class, connect("s1", show, WAIT)).reason()).isEqualTo(Reason.FULL);

    operator.call("s1", "DELETE", "/v1/drain", new byte[0]);
    first(BasePiece.class, connect("s1", show, WAIT));
    JsonNode detail = operator.get("s1", "/v1/status", JsonNode.class).path("detail");
    assertThat(detail.path("refused").asInt()).isEqualTo(1);
    assertThat(detail.path("peak_viewers").asInt()).isEqualTo(1);
    assertThat(detail.at("/clearing_ms/max").asDouble()).isPositive();
    assertThat(operator.call("s1", "GET", "/metrics", new byte[0]))
        .asString()
        .contains("lumen_site_refused_total 1", "lumen_cache_fetched_bytes_total");
  }

  private void awaitInformed(String site) {
    await()
        .atMost(WAIT)
        .until(
            () ->
                operator
                    .get(site, "/v1/access/summary", JsonNode.class)
                    .get("informed")
                    .asBoolean());
  }

  private void cacheIsWarm() {
    await()
        .atMost(WAIT)
        .until(() -> post("/v1/warm/" + show).toString().equals("{\"done\":6,\"total\":6}"));
  }

  private Node node(String id, Role role) {
    nodes.add(new Node(folder.resolve("cluster.yaml"), id, role));
    return nodes.getLast();
  }

  private JsonNode post(String path) throws IOException {
    return operator.post("s1", path, Map.of(), JsonNode.class);
  }

  private byte[] pack(int segment, int level) throws IOException {
    return Files.readAllBytes(
        folder.resolve("shows/%s/%d/%d.pack".formatted(show, segment, level)));
  }

  private TestViewer connect(String site, Digest wanted, Duration life) {
    String ticket = new TicketIssuer(keys, InstantSource.system()).issue("v1", wanted, life);
    String url = "wss://" + cluster.site(site).viewerAddress() + ViewerCodec.target(ticket, HELLO);
    return new TestViewer(http, URI.create(url));
  }

  private static <T extends SiteMessage> T first(Class<T> type, TestViewer viewer) {
    return await()
        .atMost(WAIT)
        .until(
            () -> viewer.received.stream().filter(type::isInstance).findFirst(), m -> m.isPresent())
        .map(type::cast)
        .orElseThrow();
  }
}
