package com.lumendome.edge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.server.port.TestViewer;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tls;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a site says of itself, among whole nodes on loopback. */
class SiteMonitoringTest {
  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;

  private final Map<String, Node> nodes = new HashMap<>();
  private ClusterFile cluster;
  private OperatorClient operator;
  private HttpClient http;

  @BeforeEach
  void publish() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    new Publisher(cluster.settings().shows()).publish("encore", 1, 6, 0.01, _ -> {});
    operator = new OperatorClient(cluster, WAIT);
    http =
        HttpClient.newBuilder()
            .sslContext(Tls.jdkClient(new Keys(cluster.settings().keys())))
            .build();
  }

  @AfterEach
  void stopAll() {
    http.shutdownNow();
    operator.close();
    nodes.values().forEach(Node::close);
  }

  @Test
  void aSiteThatLosesItsRegistrarsIsNotReadyUntilTheyAreBack() throws Exception {
    start("origin1", "registrar1", "registrar2", "s1");
    await().until(() -> status().problem() == null && status().uptimeS() > 3);

    nodes.remove("registrar2").close();
    await().untilAsserted(() -> assertThat(status().problem()).contains("registrar1, registrar2"));
    assertThat(metrics()).containsPattern("lumen_part_failing.*registrar.* 1");

    start("registrar2");
    await().until(() -> status().problem() == null);
  }

  @Test
  void idleSitesThatAllLoseTheRegistrarsWarnAndStayReady() throws Exception {
    start("origin1", "registrar1", "registrar2", "s1", "s2");
    await().until(() -> status().problem() == null && status().uptimeS() > 3);

    nodes.remove("registrar2").close();

    await().until(() -> status().warnings().stream().anyMatch(it -> it.contains("no majority")));
    assertThat(status().problem()).isNull();
  }

  @Test
  void aSiteThatLacksTheKeyWithWhichOriginsSignIsNotReady() throws Exception {
    start("origin1", "registrar1", "registrar2", "s1");
    await().until(() -> status().problem() == null);

    long inAnHourS = Instant.now().plusSeconds(3_600).getEpochSecond();
    commit(new Sales(Map.of("2-0123abcd", new KeyUse("", inAnHourS)), 0)::proposeTo);

    await().untilAsserted(() -> assertThat(status().problem()).contains("key 2-0123abcd"));
  }

  @Test
  void aSiteThatHasHeardNoOriginsClockWarnsAndStaysReadyForPasses() throws Exception {
    start("registrar1", "registrar2", "s1");
    await()
        .untilAsserted(
            () -> assertThat(status().warnings()).anyMatch(it -> it.contains("origin's clock")));
    assertThat(metrics()).containsPattern("lumen_part_failing.*clock.* 1");
    await().until(() -> status().problem() == null);

    start("origin1");
    await()
        .untilAsserted(
            () -> assertThat(metrics()).containsPattern("lumen_part_failing.*clock.* 0"));
    assertThat(status().warnings()).noneMatch(it -> it.contains("clock"));
  }

  @Test
  void aViewerThatIsKeptWaitingCountsAsStalledAndAsOnlyTrying() throws Exception {
    start("origin1", "registrar1", "registrar2");
    String ticket = ticket();
    commit(new Revocation(List.of(RevocationKey.of("bob")))::proposeTo);
    start("s1");
    await().until(() -> metric("lumen_access_entries") > 0);
    await().until(() -> Files.exists(cluster.dataFolder("s1").resolve("origin-clocks.json")));
    nodes.remove("origin1").close();

    TestViewer viewer = connect(ticket);
    await().until(() -> viewer.received.contains(new ReportTaken(0)));
    Experience late = new Experience(0, 0, 1, 2_000, 0, 0, 0);
    ViewerMessage report =
        new ViewerMessage.Report(7, 1, 2_000, false, false, late, Experience.NONE);
    viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(report)), true);

    await().until(() -> viewer.received.contains(new ReportTaken(1)));
    assertThat(viewer.received).noneMatch(Welcome.class::isInstance);
    await().until(() -> metric("lumen_site_experience_stalled_seconds_total") == 2);
    await()
        .until(
            () -> {
              connect(ticket); // The site gives a waiting connection up after 4 s.
              return metric("lumen_site_trying") == 1;
            });
  }

  @Test
  void metricsAreDeclaredOnceAndFromTheStartAndTheRecentClearingEndsWithTheViewers()
      throws Exception {
    start("origin1", "registrar1", "registrar2", "s1");
    List<String> first = declared();
    assertThat(first).doesNotHaveDuplicates();

    TestViewer viewer = connect(ticket());
    await().until(() -> viewer.received.stream().anyMatch(Welcome.class::isInstance));
    await()
        .until(
            () ->
                metric("lumen_cache_memory_bytes") > 0
                    && metric("lumen_site_clearing_seconds_count") > 40);
    viewer.socket.abort();

    await().until(() -> metric("lumen_site_recent_clearing_ms") == 0);
    assertThat(declared())
        .filteredOn(name -> !name.matches("lumen_(show|part)_.*"))
        .isSubsetOf(first);
  }

  @Test
  void aViewersSecondRevocationAndAnUnpublishingEachRaiseAMetric() throws Exception {
    start("origin1", "registrar1", "registrar2", "s1");
    for (int round = 0; round < 2; round++) {
      double viewers = metric("lumen_access_serials{of=\"viewers\"}");
      double shows = metric("lumen_access_serials{of=\"shows\"}");

      commit(new Revocation(List.of(RevocationKey.of("ann")))::proposeTo);
      commit(new CatalogueChange.Unpublish("ab".repeat(32), List.of())::proposeTo);

      await().until(() -> metric("lumen_access_serials{of=\"viewers\"}") > viewers);
      await().until(() -> metric("lumen_access_serials{of=\"shows\"}") > shows);
    }
  }

  private void commit(Function<Proposer, CompletableFuture<Outcome>> change) {
    try (ControlClient log = new ControlClient(cluster)) {
      await().until(() -> change.apply(log).join() instanceof Outcome.Committed);
    }
  }

  private void start(String... ids) throws IOException {
    for (String id : ids) {
      Role role = cluster.member(id).role();
      Node node = new Node(folder.resolve("cluster.yaml"), id, role);
      nodes.put(id, node);
      if (role == Role.EDGE) {
        new EdgeServer(node, new Auction(), null);
      } else if (role == Role.ORIGIN) {
        OriginServer.install(node);
        node.start();
      } else {
        RegistrarServer.start(node);
      }
    }
  }

  private String ticket() {
    OriginClient origins = new OriginClient(cluster, operator);
    return await()
        .ignoreExceptions()
        .until(() -> origins.tickets("encore", List.of("ann"), 600), _ -> true)
        .getFirst();
  }

  private TestViewer connect(String ticket) {
    Hello hello =
        new Hello(
            1,
            2,
            Hello.Need.NEWCOMER,
            5,
            new Playhead(0, 0, 0, 0),
            new LinkReport(1_000_000, 20, 0),
            Set.of(Ability.REPORT, Ability.WAIT));
    return new TestViewer(
        http,
        URI.create(
            "wss://" + cluster.site("s1").viewerAddress() + ViewerCodec.target(ticket, hello)));
  }

  private NodeStatus status() throws IOException {
    return operator.get("s1", NodeStatus.PATH, NodeStatus.class);
  }

  private String metrics() throws IOException {
    return new String(operator.call("s1", "GET", "/metrics", new byte[0]), UTF_8);
  }

  private double metric(String series) throws IOException {
    return Double.parseDouble(matches("(?m)^" + Pattern.quote(series) + " (\\S+)").getFirst());
  }

  private List<String> declared() throws IOException {
    return matches("(?m)^# TYPE (\\S+)");
  }

  private List<String> matches(String pattern) throws IOException {
    return Pattern.compile(pattern).matcher(metrics()).results().map(it -> it.group(1)).toList();
  }

  private static ConditionFactory await() {
    return Awaitility.await().atMost(WAIT);
  }
}
