package com.lumendome.edge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.linesOf;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.server.port.TestViewer;
import com.lumendome.edge.server.port.TicketCheck;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tls;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.SyntheticShow;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.AccessClient.Delivery;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Passes, revocations and unpublishing, among whole nodes over TLS on loopback. */
class AccessTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final String ANN = RevocationKey.of("ann");
  private static final Playhead PLAYHEAD = new Playhead(0, 0, 0, 0);
  private static final LinkReport LINK = new LinkReport(1_000_000, 20, 0);

  @TempDir Path folder;

  private final Map<String, Node> nodes = new HashMap<>();
  private ClusterFile cluster;
  private Keys keys;
  private Digest show;
  private OperatorClient operator;
  private ControlClient log;
  private HttpClient http;
  private int counter;

  @BeforeEach
  void publishAndStartTheLog() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    keys = new Keys(cluster.settings().keys());
    show = publishEncore();
    operator = new OperatorClient(cluster, WAIT);
    log = new ControlClient(cluster);
    start("registrar1", "registrar2");
    http = HttpClient.newBuilder().sslContext(Tls.jdkClient(keys)).build();
  }

  @AfterEach
  void stopAll() {
    http.shutdownNow();
    operator.close();
    log.close();
    nodes.values().forEach(Node::close);
  }

  @Test
  void aPassOutlivesItsTicketTheOriginsTheLogAndItsSite() throws Exception {
    start("origin1", "s1");
    awaitSales();
    awaitOpen("s1");
    String ticket = ticket("ann", 4);
    String pass = next(Renewed.class, connect("s1", ticket)).ticket();

    stop("origin1", "registrar1", "registrar2");
    start("s2");
    await().atMost(WAIT).until(() -> answer("s1", ticket) instanceof Goodbye);
    awaitAnswer("s2", pass, Welcome.class);
    assertRefused("s2", ticket, Reason.BAD_TICKET, "expired");

    stop("s1", "s2");
    start("registrar1", "s2");
    assertSentOn("s2", pass, "up to date");
    start("registrar2");
    awaitAnswer("s2", pass, Welcome.class);
  }

  @Test
  void aRevocationEndsAViewingAndCountsItAndATicketThatIsSoldLaterWorks() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String before = ticket("ann", 600);
    TestViewer watching = watch("s1", before);

    assertThat(revoke(RevocationKey.of("ann", "0".repeat(64))).connectionsEnded()).isZero();
    assertThat(revoke(RevocationKey.of("ann", show.toString())))
        .isEqualTo(new Delivery(1, List.of("origin2", "s2"), List.of(), List.of()));
    assertThat(next(Goodbye.class, watching).cause()).contains("revoked");
    assertRefused("s1", before, Reason.BAD_TICKET, "revoked");

    String between = ticket("ann", 600);
    assertThat(answer("s1", between)).isInstanceOf(Welcome.class);
    revoke(ANN);
    assertRefused("s1", between, Reason.BAD_TICKET, "revoked");
  }

  /** A busy edge can take long to move a socket from its check to the thread that serves it. */
  @Test
  void aTicketThatWasCheckedJustBeforeItsRevocationIsEndedBeforeItIsServed() throws Exception {
    start("origin1");
    Node site = new Node(folder.resolve("cluster.yaml"), "s1", Role.EDGE);
    nodes.put("s1", site);
    NodeTickets tickets = new NodeTickets(site, NodeAccess.install(site), new FrontDoor(site));
    tickets.close(); // Only the command's confirmation has it review its viewers.
    site.start();
    String ticket = ticketOnceTheLogRuns("ann", 600);
    TicketCheck.Holder checked =
        await()
            .ignoreExceptions()
            .atMost(WAIT)
            .until(
                () ->
                    tickets.check(
                        new TicketCheck.Caller(
                            ticket, 0, false, InetAddress.getLoopbackAddress(), Duration.ZERO)),
                _ -> true);
    assertThat(revoke(ANN).inDoubt()).isEmpty();

    List<Goodbye> goodbyes = new ArrayList<>();
    checked.watcher().start(_ -> {}, goodbyes::add);

    assertThat(goodbyes).extracting(Goodbye::cause).containsExactly("the ticket has been revoked");
  }

  @Test
  void aRefusedTicketLeavesOneRecordUnlessItIsMadeUpOrOnlyCountsDown() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String revoked = ticket("ann", 600);
    awaitInformed("s1");
    revoke(ANN);
    String bobs = ticket("bob", 600);
    String madeUp =
        bobs.substring(0, bobs.lastIndexOf('.')) + revoked.substring(revoked.lastIndexOf('.'));

    assertRefused("s1", revoked, Reason.BAD_TICKET, "revoked");
    assertRefused("s1", revoked, Reason.BAD_TICKET, "revoked");
    assertRefused("s1", madeUp, Reason.BAD_TICKET, "signature");
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    String early =
        new OriginClient(cluster, operator)
            .tickets("encore", List.of("cy"), 600, tomorrow)
            .getFirst();
    TestViewer countingDown = connect("s1", early, Set.of(Ability.STANDBY));
    assertThat(next(Goodbye.class, countingDown).cause()).contains("opens at");
    stop("s1");

    try (Stream<Path> files = Files.list(cluster.dataFolder("s1").resolve("viewings"))) {
      assertThat(files.flatMap(file -> linesOf(file, UTF_8).stream()))
          .map(line -> Json.read(line.getBytes(UTF_8), ViewingRecord.class))
          .allMatch(record -> record.viewer().equals("ann") && record.end().equals("refused"))
          .allMatch(record -> String.valueOf(record.cause()).contains("revoked"))
          .extracting(ViewingRecord::refusals)
          .containsExactly(2);
    }
  }

  @Test
  void withTwoMembersDownViewersJoinAndMoveButNothingIsSoldOrRevoked() throws Exception {
    start("origin1", "s1", "s2");
    awaitSales();
    String ticket = ticket("ann", 600);
    awaitOpen("s1");
    awaitOpen("s2");
    stop("registrar2");

    assertThatThrownBy(() -> ticket("bob", 600)).hasMessageContaining("no ticket was sold");
    assertThatThrownBy(() -> revoke(ANN))
        .isInstanceOf(LogUnavailableException.class)
        .hasMessageFindingMatch("may still take effect|Nothing was changed");
    String pass = next(Renewed.class, connect("s1", ticket)).ticket();
    assertThat(answer("s2", pass)).isInstanceOf(Welcome.class);
  }

  @Test
  void anOriginThatMissedARevocationSellsNothingUntilItHasIt() throws Exception {
    start("origin1", "origin2", "s1");
    awaitSales();
    ticket("ann", 600);
    stop("origin2");
    revoke(ANN);
    stop("origin1", "registrar1", "registrar2", "s1");
    start("origin2");
    assertThatThrownBy(() -> ticket("ann", 600)).hasMessageContaining("no ticket was sold");

    start("registrar1", "registrar2");
    String ticket = ticketOnceTheLogRuns("ann", 600);
    start("s1");
    awaitAnswer("s1", ticket, Welcome.class);
  }

  @Test
  void anOriginThatHearsOnlyTheLogSellsTicketsThatFollowEachRevocation() throws Exception {
    start("origin1");
    List<String> tickets = new ArrayList<>(List.of(ticketOnceTheLogRuns("ann", 600)));
    for (int round = 0; round < 10; round++) {
      // Nobody tells the origin, or waits for it.
      new Revocation(List.of(ANN)).proposeTo(log).join().orThrow();
      tickets.add(ticket("ann", 600));
    }

    start("s1");
    awaitAnswer("s1", tickets.removeLast(), Welcome.class);
    tickets.forEach(ticket -> assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked"));
  }

  @Test
  void aRevocationEndsATicketWhoseOriginItMisses() throws Exception {
    start("origin2", "s1");
    awaitSales();
    String ticket = ticket("ann", 600);
    awaitAnswer("s1", ticket, Welcome.class);
    stop("origin2");

    revoke(ANN);

    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
  }

  @ParameterizedTest
  @CsvSource({"registrar3, false", "origin2, false", "origin2, true"})
  void aNodeThatMissedARevocationDoesNotVouchForASiteThatDid(String stale, boolean emptied)
      throws Exception {
    start("origin1", stale, "s1");
    awaitSales();
    String pass = next(Renewed.class, watch("s1", ticket("ann", 600))).ticket();
    stop(stale, "s1");
    await().ignoreExceptions().atMost(WAIT).until(() -> revoke(ANN).inDoubt().isEmpty());
    stop("origin1", "registrar1", "registrar2");
    if (emptied) {
      Folders.delete(folder.resolve("data/" + stale));
    }

    start(stale, "s1");
    assertSentOn("s1", pass, "up to date");

    start("registrar1", "registrar2");
    assertRevokedAndNeverAdmitted("s1", pass);
  }

  @Test
  void oneRegistrarDoesNotVouchForASiteThoughItHasRunAllAlong() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String ticket = ticket("ann", 600);
    awaitAnswer("s1", ticket, Welcome.class);
    // For all that registrar2 knows, the others are only cut off, and have committed a revocation.
    stop("origin1", "registrar1", "s1");

    start("s1");

    assertSentOn("s1", ticket, "up to date");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"origin1 s1", "registrar2 s1", "origin1 registrar2 s1", "registrar1 registrar2"})
  void nodesThatHaveLostTheirDisksAdmitNoRevokedTicket(String emptied) throws Exception {
    start("origin1", "registrar3", "s1");
    awaitSales();
    String ticket = ticket("ann", 600);
    awaitAnswer("s1", ticket, Welcome.class);
    await().atMost(WAIT).until(() -> indexAt("registrar3") >= indexAt("origin1"));
    stop("registrar3", "s1");
    await().ignoreExceptions().atMost(WAIT).until(() -> revoke(ANN).inDoubt().isEmpty());
    stop("origin1", "registrar1", "registrar2");
    for (String node : emptied.split(" ", -1)) {
      Folders.delete(folder.resolve("data/" + node));
    }

    start(emptied.split(" ", -1));
    start("registrar3");
    if (!nodes.containsKey("s1")) {
      start("s1");
    }

    assertSentOn("s1", ticket, "up to date");
  }

  @Test
  void anAnswerThatTookLongSetsNoOriginsClockBack() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String ticket = ticket("ann", 2);
    awaitAnswer("s1", ticket, Goodbye.class);
    stop("origin1");
    // To be paused while an answer arrives is the same as to get it slowly.
    AtomicInteger asked = new AtomicInteger();
    Node slow = new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    nodes.put("origin1", slow);
    String hourAgo =
        "{\"clocks\":{\"origin1\":{\"now_ms\":%d,\"age_ms\":0}}}"
            .formatted(System.currentTimeMillis() - Duration.ofHours(1).toMillis());
    slow.routes()
        .get(
            "/v1/clocks",
            Access.NODE,
            _ -> {
              if (asked.incrementAndGet() > 1) {
                throw new HttpError(503, "it has crashed");
              }
              return new Response(200, Map.of(), hourAgo.length(), out -> dribble(hourAgo, out));
            });
    slow.start();

    await().atMost(WAIT).until(() -> asked.get() > 2);
    assertRefused("s1", ticket, Reason.BAD_TICKET, "expired");
  }

  /** Takes over 2 s, and is never silent for long. */
  private static void dribble(String text, OutputStream out) throws IOException {
    for (byte each : text.getBytes(UTF_8)) {
      out.write(each);
      await().pollDelay(Duration.ofMillis(40)).until(() -> true);
    }
  }

  @Test
  void withEveryOriginDownASiteTakesTicketsAfterARestartButOnlyPassesAfterAReboot()
      throws Exception {
    start("origin1", "s1");
    awaitSales();
    String expired = ticket("bob", 2);
    String ticket = ticket("ann", 600);
    String pass = next(Renewed.class, watch("s1", ticket)).ticket();
    awaitAnswer("s1", expired, Goodbye.class);
    stop("origin1", "registrar1", "registrar2", "s1");

    start("registrar1", "registrar2", "s1");
    awaitAnswer("s1", ticket, Welcome.class);
    assertRefused("s1", expired, Reason.BAD_TICKET, "expired");

    stop("s1");
    Path saved = folder.resolve("data/s1/origin-clocks.json");
    Files.writeString(saved, Files.readString(saved).replace("\"boot\":\"", "\"boot\":\"0"));
    start("s1");
    awaitAnswer("s1", pass, Welcome.class);
    // By the site's own clock it is good, as an expired one is if that clock has lost time.
    assertSentOn("s1", ticket, "has not heard its origin's clock");

    start("origin1");
    awaitAnswer("s1", ticket, Welcome.class);
  }

  @Test
  void aSiteOnAnotherClustersFolderRevokesNobodyHere() throws Exception {
    String foreign =
        """
        {"viewers":{"%s":%d},"shows":{"%s":{"serial":9,"unpublished":true,"title":"encore"}},
        "keys":{"1-0123abcd":{"pass_secret":"%s","last_expiry_s":1}}}"""
            .formatted(ANN, Long.MAX_VALUE, show, "f".repeat(64));
    AtomicFiles.write(folder.resolve("data/s1/access.json"), foreign.getBytes(UTF_8));
    start("origin1");
    String ticket = ticketOnceTheLogRuns("ann", 600);
    String old =
        new TicketIssuer(keys, InstantSource.system()).issue("ann", show, WAIT.multipliedBy(9));

    start("s1");

    awaitAnswer("s1", ticket, Welcome.class);
    assertThat(answer("s1", old)).isInstanceOf(Welcome.class);
  }

  @Test
  void aSiteAdmitsNobodyUntilTheLogHasARevocationThatOnlyItHadBeforeTheUpgrade() throws Exception {
    String old = "{\"viewers\":{\"%s\":5},\"shows\":{},\"keys\":{}}".formatted(ANN);
    AtomicFiles.write(folder.resolve("data/s1/access.json"), old.getBytes(UTF_8));
    String ticket =
        new TicketIssuer(keys, InstantSource.system()).issue("ann", show, WAIT.multipliedBy(9));
    start("origin1", "s2");
    awaitAnswer("s2", ticket, Welcome.class);
    stop("registrar2");

    start("s1");
    assertSentOn("s1", ticket, "up to date");

    start("registrar2");
    assertRevokedAndNeverAdmitted("s1", ticket);
    awaitAnswer("s2", ticket, Goodbye.class);
    assertRefused("s2", ticket, Reason.BAD_TICKET, "revoked");
  }

  @Test
  void aSiteWhoseViewerPortIsOpenIsNotTakenForStopped() throws Exception {
    start("origin1");
    awaitSales();
    awaitInformed("origin1");
    try (ServerSocket _ =
        new ServerSocket(
            cluster.site("s1").viewerAddress().port(), 5, InetAddress.getLoopbackAddress())) {
      Delivery delivery = revoke(ANN);
      assertThat(delivery.inDoubt()).singleElement().asString().startsWith("s1 ");
      assertThat(delivery.down()).containsExactly("origin2", "s2");
    }
  }

  @Test
  void aSiteThatIsCutOffSaysThatRevocationsDoNotReachIt() throws Exception {
    start("origin1", "s1");
    awaitSales();
    awaitInformed("s1");
    stop("origin1", "registrar1", "registrar2");
    await()
        .atMost(WAIT)
        .until(
            () ->
                operator
                    .get("s1", NodeStatus.PATH, NodeStatus.class)
                    .warnings()
                    .toString()
                    .contains("learns of no revocation"));
  }

  @Test
  void aKeyIsInUseWhileAnOriginThatMissedTheNextOneSignsWithIt(@TempDir Path machine)
      throws Exception {
    new KeyMaker(cluster, InstantSource.system())
        .export(List.of(cluster.member("origin2")), machine.resolve("keys"));
    Files.copy(folder.resolve("cluster.yaml"), machine.resolve("cluster.yaml"));
    String old = new TicketIssuer(keys, InstantSource.system()).keyId();
    new TicketKeys(keys, InstantSource.system()).add(Duration.ZERO);
    start("origin1");
    Node behind = new Node(machine.resolve("cluster.yaml"), "origin2", Role.ORIGIN);
    nodes.put("origin2", behind);
    OriginServer.install(behind);
    behind.start();
    awaitInformed("origin1", "origin2");
    assertThat(new AccessClient(cluster, operator).survey().mayHaveTickets(old)).isTrue();

    stop("origin2");
    start("origin2");
    awaitInformed("origin2");
    assertThat(new AccessClient(cluster, operator).survey().mayHaveTickets(old)).isFalse();
  }

  @Test
  void anOriginWhoseClockIsAheadStillWaitsOutANewKeysDelay() throws Exception {
    TicketKeys slowOperator =
        new TicketKeys(keys, InstantSource.offset(InstantSource.system(), Duration.ofMinutes(-10)));
    String brief = slowOperator.add(Duration.ofSeconds(1));
    slowOperator.add(Duration.ofMinutes(5));
    start("origin1");
    awaitSales();
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(nodes.get("origin1").tickets().verify(ticket("ann", 600)).keyId())
                    .isEqualTo(brief));
  }

  @Test
  void aSiteThatHearsOnlyItsNeighborLearnsOfARevocation() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String ticket = ticket("ann", 600);
    awaitInformed("s1");
    revoke(ANN);
    stop("origin1", "registrar1", "registrar2");

    start("s2");

    assertRevokedAndNeverAdmitted("s2", ticket);
  }

  @Test
  void anUnpublishedShowGoesFromAnOriginThatWasDownAndCanComeBack() throws Exception {
    start("origin1", "s1");
    awaitSales();
    String ticket = ticket("ann", 600);
    TestViewer watching = watch("s1", ticket);
    start("s2");
    await().atMost(WAIT).until(() -> isWarm("s1"));
    await().atMost(WAIT).until(() -> isWarm("s2"));
    stop("origin1", "s2");
    assertThat(cachedFiles("s2")).isPositive();

    new CatalogueClient(log).commit(new CatalogueChange.Unpublish("encore", List.of()));
    assertThat(next(Goodbye.class, watching).reason()).isEqualTo(Reason.UNKNOWN_SHOW);
    start("origin1", "s2");
    await().ignoreExceptions().atMost(WAIT).until(() -> cachedFiles("s1") + cachedFiles("s2") == 0);
    assertThat(new OriginClient(cluster, operator).shows()).isEmpty();
    await().ignoreExceptions().atMost(WAIT).until(() -> packsIn("shows") == 0);
    assertRefused("s1", ticket, Reason.UNKNOWN_SHOW, "unpublished");

    await().atMost(WAIT).until(() -> !Files.exists(folder.resolve("shows/" + show)));
    Copy again =
        new Publisher(cluster.settings().shows())
            .store(new SyntheticShow("encore", 1, 6, 0.01), Av1Rule.ALWAYS, _ -> {});
    new OriginClient(cluster, operator).look("encore");
    new CatalogueClient(log).commit(new CatalogueChange.Sell(again, false));
    awaitAnswer("s1", ticketOnceTheLogRuns("bob", 600), Welcome.class);
    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
    assertThat(packsIn("shows")).isEqualTo(6 * 6);
  }

  @Test
  void aSiteThatLacksANewKeySendsViewersOnAndALeakedKeyEndsThem(@TempDir Path machine)
      throws Exception {
    new KeyMaker(cluster, InstantSource.system())
        .export(List.of(cluster.member("s2")), machine.resolve("keys"));
    Files.copy(folder.resolve("cluster.yaml"), machine.resolve("cluster.yaml"));
    start("origin1", "s1");
    nodes.put("s2", new Node(machine.resolve("cluster.yaml"), "s2", Role.EDGE));
    new EdgeServer(nodes.get("s2"), new Auction(), null);
    TestViewer watching = watch("s1", ticketOnceTheLogRuns("ann", 600));
    TicketKeys ticketKeys = new TicketKeys(keys, InstantSource.system());

    ticketKeys.add(Duration.ZERO);
    ticketKeys.dropIdle();

    assertThat(next(Goodbye.class, watching).cause()).contains("retired");
    await().atMost(WAIT).until(() -> answer("s1", ticket("bob", 600)) instanceof Welcome);
    TestViewer sentOn = connect("s2", ticket("bob", 600));
    assertThat(next(Neighbors.class, sentOn).sites().getFirst().address())
        .endsWith(cluster.site("s1").viewerAddress().toString());
    assertThat(next(Goodbye.class, sentOn).reason()).isEqualTo(Reason.FULL);
  }

  private Digest publishEncore() throws IOException {
    return new Publisher(cluster.settings().shows()).publish("encore", 1, 6, 0.01, _ -> {}).id();
  }

  private boolean isWarm(String site) throws IOException {
    return operator
            .post(site, "/v1/warm/" + show, Map.of(), JsonNode.class)
            .required("done")
            .asInt()
        == 6;
  }

  private long cachedFiles(String site) throws IOException {
    try (var files = Files.walk(folder.resolve("data/" + site + "/cache"))) {
      return files
          .filter(file -> Files.isRegularFile(file) && file.toString().contains(show.toString()))
          .count();
    }
  }

  private long packsIn(String name) throws IOException {
    try (var files = Files.walk(folder.resolve(name))) {
      return files.filter(file -> file.toString().endsWith(".pack")).count();
    }
  }

  private void start(String... ids) throws IOException {
    for (String id : ids) {
      Role role = cluster.member(id).role();
      Node node = new Node(folder.resolve("cluster.yaml"), id, role);
      nodes.put(id, node);
      switch (role) {
        case EDGE -> new EdgeServer(node, new Auction(), null);
        case ORIGIN -> {
          OriginServer.install(node);
          node.start();
        }
        case REGISTRAR, TRACES -> RegistrarServer.start(node);
      }
    }
  }

  private void stop(String... ids) {
    List.of(ids).forEach(id -> nodes.remove(id).close());
  }

  private void awaitInformed(String... ids) {
    for (String id : ids) {
      await()
          .atMost(WAIT)
          .until(
              () ->
                  operator
                      .get(id, "/v1/access/summary", JsonNode.class)
                      .get("informed")
                      .asBoolean());
    }
  }

  /** A site has no room until it has heard that no other machine holds its link. */
  private void awaitOpen(String site) {
    awaitInformed(site);
    await()
        .atMost(WAIT)
        .until(
            () ->
                operator.get(site, "/v1/status", JsonNode.class).at("/detail/link_rate").asDouble(0)
                    > 0);
  }

  private double indexAt(String id) {
    return nodes.get(id).metrics().get("lumen.control.index").gauge().value();
  }

  private Delivery revoke(String key) {
    long index = new Revocation(List.of(key)).proposeTo(log).join().orThrow().index();
    return new AccessClient(cluster, operator).confirm(log.lastEntry(), index, List.of());
  }

  private String ticket(String viewer, int lifeS) throws IOException {
    return new OriginClient(cluster, operator).tickets("encore", List.of(viewer), lifeS).getFirst();
  }

  private void awaitSales() {
    ticketOnceTheLogRuns("early", 2);
  }

  private String ticketOnceTheLogRuns(String viewer, int lifeS) {
    return await().ignoreExceptions().atMost(WAIT).until(() -> ticket(viewer, lifeS), _ -> true);
  }

  private TestViewer watch(String site, String ticket) {
    awaitOpen(site);
    TestViewer viewer = connect(site, ticket);
    next(Welcome.class, viewer);
    return viewer;
  }

  private TestViewer connect(String site, String ticket) {
    return connect(site, ticket, Set.of());
  }

  private TestViewer connect(String site, String ticket, Set<Ability> abilities) {
    Hello hello = new Hello(++counter, 2, Hello.Need.NEWCOMER, 5, PLAYHEAD, LINK).with(abilities);
    String url = "wss://" + cluster.site(site).viewerAddress() + ViewerCodec.target(ticket, hello);
    return new TestViewer(http, URI.create(url));
  }

  /** Fails at any answer before it but that the site cannot tell, or a welcome that is to end. */
  private void awaitAnswer(String site, String ticket, Class<? extends SiteMessage> type) {
    SiteMessage last =
        await()
            .atMost(WAIT)
            .until(() -> answer(site, ticket), it -> type.isInstance(it) || it instanceof Goodbye);
    assertThat(last).isInstanceOf(type);
  }

  /** For a site that is catching up, and may only send viewers on until it has. */
  private void assertRevokedAndNeverAdmitted(String site, String ticket) {
    SiteMessage first =
        await().atMost(WAIT).until(() -> answer(site, ticket), it -> !(it instanceof Neighbors));
    assertThat(first).as("the first answer that judges the ticket").isInstanceOf(Goodbye.class);
    assertRefused(site, ticket, Reason.BAD_TICKET, "revoked");
  }

  private void assertSentOn(String site, String ticket, String cause) {
    TestViewer viewer = connect(site, ticket);
    assertThat(next(SiteMessage.class, viewer)).isInstanceOf(Neighbors.class);
    assertThat(next(Goodbye.class, viewer).cause()).contains(cause);
  }

  private void assertRefused(String site, String ticket, Reason reason, String cause) {
    assertThat(answer(site, ticket))
        .isInstanceOfSatisfying(
            Goodbye.class,
            goodbye -> {
              assertThat(goodbye.cause()).contains(cause);
              assertThat(goodbye.reason()).isEqualTo(reason);
            });
  }

  private SiteMessage answer(String site, String ticket) {
    TestViewer viewer = connect(site, ticket);
    await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(WAIT)
        .until(() -> !viewer.received.isEmpty());
    viewer.socket.abort();
    return viewer.received.remove();
  }

  /** Bids while it waits, so that the site does not close the connection as idle. */
  private <T extends SiteMessage> T next(Class<T> type, TestViewer viewer) {
    return await()
        .pollInSameThread()
        .atMost(WAIT)
        .until(
            () -> {
              for (SiteMessage message; (message = viewer.received.poll()) != null; ) {
                if (type.isInstance(message)) {
                  return Optional.of(type.cast(message));
                }
                assertThat(message)
                    .as("before a %s", type.getSimpleName())
                    .isNotInstanceOf(Goodbye.class);
              }
              Bid bid = new Bid(++counter, false, PLAYHEAD, LINK, 5, Pose.FRONT, List.of());
              viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(bid)), true);
              return Optional.<T>empty();
            },
            Optional::isPresent)
        .orElseThrow();
  }
}
