package com.lumendome.edge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.edge.server.port.TestViewer;
import com.lumendome.edge.server.shows.Warmer;
import com.lumendome.edge.viewings.ViewingRecord;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.files.Folders;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.keys.KeyMaker;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.TicketIssuer;
import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.keys.Tls;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessClient.Delivery;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessState;
import com.lumendome.node.tickets.Receipt;
import com.lumendome.node.tickets.ReceiptLog;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.Publisher;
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
import com.lumendome.testing.KnownBug;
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
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes, revocations and unpublishing, among whole nodes over TLS on loopback. */
class AccessTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static final Playhead PLAYHEAD = new Playhead(0, 0, 0, 0);
  private static final LinkReport LINK = new LinkReport(1_000_000, 20, 0);

  private static final String SECRET = "(\"pass_secret\":\")[0-9a-f]{64}";

  @TempDir Path folder;

  private final Map<String, Node> nodes = new HashMap<>();
  private ClusterFile cluster;
  private Keys keys;
  private Digest show;
  private OperatorClient operator;
  private HttpClient http;
  private int counter;

  @BeforeEach
  void publish() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    keys = new Keys(cluster.settings().keys());
    show = publishEncore();
    operator = new OperatorClient(cluster, WAIT);
    http = HttpClient.newBuilder().sslContext(Tls.jdkClient(keys)).build();
  }

  @AfterEach
  void stopAll() {
    http.shutdownNow();
    operator.close();
    nodes.values().forEach(Node::close);
  }

  @Test
  void aPassOutlivesItsTicketTheOriginsAndItsSite() throws Exception {
    start("origin1", "s1");
    String ticket = ticket("ann", 4);
    String pass = next(Renewed.class, connect("s1", ticket)).ticket();
    stop("origin1");
    start("s2");
    await().atMost(WAIT).until(() -> answer("s1", ticket) instanceof Goodbye);

    assertRefused("s2", ticket, Reason.BAD_TICKET, "expired");
    assertThat(answer("s2", pass)).isInstanceOf(Welcome.class);
    stop("s1", "s2");
    // These hold nothing, so the secret of the pass can come only from the site's own disk.
    for (String registrar : List.of("registrar1", "registrar2")) {
      AtomicFiles.write(savedFile(registrar), Json.write(AccessRules.NONE));
    }
    start("registrar1", "s2");
    assertSentOn("s2", pass, "up to date");
    stop("s2");
    start("registrar2", "s2");
    assertThat(answer("s2", pass)).isInstanceOf(Welcome.class);
  }

  @Test
  void aRevocationOfEveryShowPassesOneOfASingleShowWhoseClockWasAhead() throws Exception {
    start("origin1", "s1");
    String refunded = ticket("ann", 600);
    new AccessClient(cluster, operator)
        .send(
            serial -> AccessRules.ofViewerInShows("ann", Set.of(show.toString()), serial),
            anHourAheadMs());
    assertRefused("s1", refunded, Reason.BAD_TICKET, "revoked");
    String boughtAgain = ticket("ann", 600);
    assertThat(answer("s1", boughtAgain)).isInstanceOf(Welcome.class);

    revoke("ann", 5);

    assertRefused("s1", boughtAgain, Reason.BAD_TICKET, "revoked");
  }

  @Test
  void aRefusedTicketLeavesOneRecordUnlessItIsMadeUp() throws Exception {
    start("origin1", "s1");
    String revoked = ticket("ann", 600);
    revoke("ann", 1_000);
    String bobs = ticket("bob", 600);
    String madeUp =
        bobs.substring(0, bobs.lastIndexOf('.')) + revoked.substring(revoked.lastIndexOf('.'));

    assertRefused("s1", revoked, Reason.BAD_TICKET, "revoked");
    assertRefused("s1", revoked, Reason.BAD_TICKET, "revoked");
    assertRefused("s1", madeUp, Reason.BAD_TICKET, "signature");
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
  void aRevocationEndsAViewingAndSurvivesOnAnyOneNode() throws Exception {
    start("origin1", "registrar1", "s1");
    String before = ticket("ann", 600);
    TestViewer watching = connect("s1", before);
    next(Welcome.class, watching);

    long serial = anHourAheadMs();
    assertThat(revoke("ann", serial))
        .isEqualTo(
            new Delivery(
                3, 1, List.of("origin2", "s2"), List.of(), List.of(), true, false, serial));
    assertThat(next(Goodbye.class, watching).cause()).contains("revoked");
    String between = ticket("ann", 600);
    assertThat(answer("s1", between)).isInstanceOf(Welcome.class);
    revoke("ann", 5); // from a machine whose clock is behind

    stop("origin1", "s1", "registrar1");
    start("s2");
    assertThat(next(Goodbye.class, connect("s2", between)).cause()).contains("heard no other node");
    start("registrar1");
    await().atMost(WAIT).until(() -> answer("s2", between) instanceof Goodbye);
    assertRefused("s2", between, Reason.BAD_TICKET, "revoked");
    stop("registrar1");
    Folders.delete(folder.resolve("data/origin1"));
    Files.writeString(folder.resolve("data/s1/access.json"), "{\"viewers\": {");
    start("s1");
    assertRefused("s1", before, Reason.BAD_TICKET, "revoked");
    start("origin1");
    assertRefused("s1", before, Reason.BAD_TICKET, "revoked");
    String after = ticket("ann", 600);
    // Until it has heard the origin, whose clock it lacks, the site sends viewers on.
    await().atMost(Duration.ofSeconds(6)).until(() -> !(answer("s1", after) instanceof Neighbors));
    assertThat(answer("s1", after)).isInstanceOf(Welcome.class);
    stop("s1");
    start("s1");
    assertThat(answer("s1", after)).isInstanceOf(Welcome.class);
  }

  @ParameterizedTest
  @CsvSource({"registrar1, false", "origin2, false", "origin2, true"})
  void aNodeThatMissedARevocationDoesNotVouchForASiteThatDid(String stale, boolean emptied)
      throws Exception {
    start("origin1", stale, "s1");
    String ticket = ticket("ann", 600);
    String pass = next(Renewed.class, connect("s1", ticket)).ticket();
    stop(stale, "s1");
    start("registrar2", "registrar3");
    assertThat(revoke("ann", System.currentTimeMillis()).lasting()).isTrue();
    stop("origin1", "registrar2", "registrar3");

    if (emptied) {
      Folders.delete(folder.resolve("data/" + stale));
    }
    start(stale, "s1");
    assertSentOn("s1", pass, "up to date");

    start("registrar2", "registrar3");
    await()
        .atMost(WAIT)
        .untilAsserted(() -> assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked"));
  }

  @Test
  void aTicketFromAnOriginThatMissedARevocationWorksUntilTheNextOne() throws Exception {
    start("origin1", "s1");
    revoke("ann", System.currentTimeMillis());
    stop("origin1", "s1");
    start("origin2");
    String ticket = ticket("ann", 600);

    start("origin1", "s1");
    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);

    revoke("ann", 5); // from a machine whose clock is behind
    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
  }

  @Test
  @KnownBug(journal = "ticket-after-revoke-is-dead", failsWith = "the ticket has been revoked")
  void aTicketFromAnOriginThatMissedARevocationWorksThoughItsClockIsBehind() throws Exception {
    start("origin1", "s1");
    revoke("ann", anHourAheadMs());
    stop("origin1", "s1");
    start("origin2");
    String ticket = ticket("ann", 600);

    start("origin1", "s1");
    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @Test
  void aDatedTicketWorksThoughItsOriginRestartedBeforeAnySiteHeardIt() throws Exception {
    start("origin1", "s1");
    revoke("ann", System.currentTimeMillis());
    stop("origin1", "s1");
    start("origin2", "registrar3");
    String ticket = ticket("ann", 600);
    await().atMost(WAIT).until(() -> saved("registrar3").contains("run-start/"));
    stop("origin2");

    start("origin1", "origin2", "registrar1", "registrar2", "s1");

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @Test
  void aDatedTicketEndsThoughTheRevocationMissesItsOriginAndComesFromASlowClock() throws Exception {
    start("origin2", "s1");
    await().atMost(WAIT).until(() -> saved("s1").contains("run-start/"));
    stop("s1");
    String ticket = ticket("ann", 600);
    stop("origin2");
    start("origin1", "registrar1", "registrar2", "registrar3", "s1");

    revoke("ann", System.currentTimeMillis() - Duration.ofHours(1).toMillis());

    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
  }

  @Test
  void soDoesOneWhoseOriginNobodyHeardWhateverItsClockSaid() throws Exception {
    start("origin2");
    long soldMs = System.currentTimeMillis();
    String ticket = ticket("ann", 600);
    stop("origin2");
    start("origin1", "registrar1", "registrar2", "s1");

    // To all but that origin, a revocation after the sale looks so if its clock was ahead.
    AccessRules revocation = AccessRules.ofViewer("ann", soldMs - Duration.ofHours(1).toMillis());
    operator.post("s1", SharedAccess.OPERATOR_PATH, revocation, Object.class);
    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
    stop("s1");
    start("origin2", "s1");

    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
  }

  @Test
  @KnownBug(journal = "fast-origin-ticket-outlives-revoke", failsWith = "the revoked ticket")
  void andOneWhoseWitnessesWereAllAheadOfTheRevocationsClocks() throws Exception {
    start("origin2", "s1");
    await().atMost(WAIT).until(() -> isWarm("s1") && saved("s1").contains("run-start/"));
    String ticket = ticket("ann", 600);
    stop("origin2");

    // The site's clock and the operator's have been set back an hour since.
    long serial = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    operator.post(
        "s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", serial), Object.class);

    assertThat(answer("s1", ticket))
        .as("the answer to the revoked ticket")
        .isNotInstanceOf(Welcome.class);
  }

  @Test
  void anOriginAndASiteThatHaveBothLostTheirDisksAdmitNoRevokedTicket() throws Exception {
    start("origin1", "registrar1", "registrar2", "s1");
    String ticket = ticket("ann", 600);
    revoke("ann", System.currentTimeMillis());
    stop("origin1", "registrar1", "registrar2", "s1");
    Folders.delete(folder.resolve("data/origin1"));
    Folders.delete(folder.resolve("data/s1"));

    start("origin1", "s1");
    assertThat(answer("s1", ticket("bob", 600))).isInstanceOf(Welcome.class);
    assertSentOn("s1", ticket, "up to date");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegistrarThatLostItsDiskMakesNoMajority(boolean restartsAgain) throws Exception {
    startAllAndStop("registrar1", "s1");
    String ticket = ticket("ann", 600);
    revoke("ann", System.currentTimeMillis());
    stop("origin1", "registrar2", "registrar3");
    Folders.delete(folder.resolve("data/registrar2"));

    start("registrar1", "registrar2");
    if (restartsAgain) {
      await().atMost(WAIT).until(() -> saved("registrar2").contains(show.toString()));
      stop("registrar2");
      start("registrar2");
    }
    start("s1");

    assertSentOn("s1", ticket, "up to date");
  }

  @ParameterizedTest
  @ValueSource(strings = {"registrar2 registrar3", "registrar1 registrar2 registrar3"})
  void norDoesAWholeGroupOfWhichMostAreNew(String fresh) throws Exception {
    startAllAndStop();
    String ticket = ticket("ann", 600);
    String pass = next(Renewed.class, connect("s1", ticket)).ticket();
    stop("registrar1", "s1");
    assertThat(revoke("ann", System.currentTimeMillis()).lasting()).isTrue();
    stop("origin1", "registrar2", "registrar3");
    for (String registrar : fresh.split(" ", -1)) {
      Folders.delete(folder.resolve("data/" + registrar));
    }

    start("registrar1", "registrar2", "registrar3", "s1");
    assertSentOn("s1", pass, "up to date");

    start("origin1", "origin2");
    await()
        .atMost(WAIT)
        .untilAsserted(() -> assertRefused("s1", pass, Reason.BAD_TICKET, "revoked"));
    await().atMost(WAIT).until(() -> saved("registrar2").contains("\"partial\":false"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegistrarThatWasOutOfTheFirstGroupForAWhileMakesNoMajority(boolean runsMeanwhile)
      throws Exception {
    startAllAndStop();
    await().atMost(WAIT).until(() -> isWarm("s1"));
    String ticket = ticket("ann", 600);
    stop("origin1", "registrar1", "registrar2", "registrar3", "s1");
    List<Member> others =
        IntStream.rangeClosed(4, 6)
            .mapToObj(n -> new Member("registrar" + n, Role.REGISTRAR, Address.loopback(n)))
            .toList();
    // For all that the site knows, the other group has saved a revocation meanwhile.
    new ClusterFile(
            cluster.settings(),
            cluster.origins(),
            List.of(others, cluster.registrarGroups().getFirst()),
            cluster.traceGroups(),
            cluster.sites())
        .write(folder.resolve("cluster.yaml"));
    FirstRegistrars.adopt(ClusterFile.read(folder.resolve("cluster.yaml")));
    if (runsMeanwhile) {
      start("registrar1", "registrar2");
    }
    cluster.write(folder.resolve("cluster.yaml"));
    FirstRegistrars.adopt(cluster);
    if (!runsMeanwhile) {
      start("registrar1", "registrar2");
    }

    start("s1");

    assertSentOn("s1", ticket, "up to date");
  }

  @Test
  void anAnswerThatTookLongSetsNoOriginsClockBack() throws Exception {
    start("origin1", "s1");
    String ticket = ticket("ann", 2);
    await().atMost(WAIT).until(() -> answer("s1", ticket) instanceof Goodbye);
    stop("origin1");
    // To be paused while an answer arrives is the same as to get it slowly.
    AtomicInteger asked = new AtomicInteger();
    Node slow = new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    nodes.put("origin1", slow);
    String hourAgo =
        "{\"tag\":\"\",\"informed\":false,\"clocks\":{\"origin1\":{\"now_ms\":%d,\"age_ms\":0}}}"
            .formatted(System.currentTimeMillis() - Duration.ofHours(1).toMillis());
    slow.routes()
        .get(
            "/v1/access/state",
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
      await().pollDelay(Duration.ofMillis(30)).until(() -> true);
    }
  }

  @Test
  void aTicketPlaysAfterAStopOfTheWholeClusterWithEveryOriginStillDown() throws Exception {
    startAllAndStop();
    await().atMost(WAIT).until(() -> isWarm("s1"));
    String ticket = ticket("ann", 600);
    stop("origin1", "registrar1", "registrar2", "registrar3", "s1");

    start("registrar1", "registrar2", "s1");

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "registrar1", "s1 registrar1"})
  void aTicketThatHasExpiredDoesNotThoughSomeClocksLostAnHour(String behind) throws Exception {
    assertSentOn("s1", expiredTicketAfterClocksLostAnHour(behind), "expired");
  }

  @Test
  void norThoughAllClocksDid() throws Exception {
    String ticket = expiredTicketAfterClocksLostAnHour("s1 registrar1 registrar2");
    SiteMessage answer = answer("s1", ticket);
    assertThat(answer).as("the answer to the expired ticket").isNotInstanceOf(Welcome.class);
  }

  @Test
  void norThoughAllClocksStoodStillThroughAStopOfAnHour() throws Exception {
    assertNotAdmittedAfterClocksStoodStill(UnaryOperator.identity());
  }

  @Test
  @KnownBug(journal = "all-clocks-behind-admit-expired-ticket", failsWith = "the expired ticket")
  void norIfTheMachinesRebootedInThatStop() throws Exception {
    assertNotAdmittedAfterClocksStoodStill(saved -> saved.replace("\"boot\":\"", "\"boot\":\"0"));
  }

  private void assertNotAdmittedAfterClocksStoodStill(UnaryOperator<String> edit)
      throws IOException {
    long stoppedMs = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    String ticket =
        expiredTicketAfterClocksLostAnHour(
            "s1 registrar1 registrar2",
            saved ->
                edit.apply(saved)
                    .replaceFirst("(passed_ms\":\\{\"origin1\":)[0-9]+", "$1" + stoppedMs));
    SiteMessage answer = answer("s1", ticket);
    assertThat(answer).as("the answer to the expired ticket").isNotInstanceOf(Welcome.class);
  }

  private String expiredTicketAfterClocksLostAnHour(String behind) throws IOException {
    return expiredTicketAfterClocksLostAnHour(behind, UnaryOperator.identity());
  }

  private String expiredTicketAfterClocksLostAnHour(String behind, UnaryOperator<String> edit)
      throws IOException {
    startAllAndStop();
    String ticket = ticket("ann", 2);
    await().atMost(WAIT).until(() -> answer("s1", ticket) instanceof Goodbye);
    stop("origin1", "registrar1", "registrar2", "registrar3", "s1");
    // To lose an hour is the same as to recall the origin's clock an hour behind.
    for (String node : behind.split(" ", -1)) {
      Files.writeString(
          savedFile(node),
          edit.apply(saved(node)).replaceFirst("\"origin1\":-?[0-9]+", "\"origin1\":-3600000"));
    }

    start("registrar1", "registrar2", "s1");
    return ticket;
  }

  @Test
  void oneRegistrarDoesNotVouchForASiteThoughItHasRunAllAlong() throws Exception {
    startAllAndStop();
    String ticket = ticket("ann", 600);
    // For all that registrar3 knows, these are only cut off, and have saved a revocation.
    stop("origin1", "registrar1", "registrar2", "s1");

    start("s1");

    assertSentOn("s1", ticket, "up to date");
  }

  @Test
  void aTicketFromAnOriginThatIsCutOffWithOneRegistrarFollowsARevocation() throws Exception {
    startAllAndStop("registrar1", "registrar2");
    long revokedAtMs = System.currentTimeMillis();
    Tickets reader = new Tickets(keys, InstantSource.system());
    String ticket =
        await()
            .atMost(WAIT)
            .until(() -> ticket("ann", 600), sold -> reader.verify(sold).sold() != null);

    operator.post(
        "s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", revokedAtMs), Object.class);

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @Test
  void soDoesOneFromAnOriginThatHearsEveryRegistrarAndNoSite() throws Exception {
    startAllAndStop();
    undatedTicket();
    await().atMost(WAIT).until(() -> saved("s1").contains("run-start/"));
    stop("s1");
    long revokedAtMs = System.currentTimeMillis();
    Tickets reader = new Tickets(keys, InstantSource.system());
    String ticket =
        await()
            .pollDelay(Duration.ofSeconds(1))
            .atMost(WAIT)
            .until(() -> ticket("ann", 600), sold -> reader.verify(sold).sold() != null);
    start("s1");

    operator.post(
        "s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", revokedAtMs), Object.class);

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSaleWithAReceiptFollowsThatRevocationAndNoLaterOneOnAnyClock(boolean originIsAlone)
      throws Exception {
    startAllAndStop();
    String before = undatedTicket();
    if (originIsAlone) {
      stop("origin1", "registrar1", "registrar2", "registrar3", "s1");
      start("origin1");
    }
    Receipt receipt = new Receipt("ann", anHourAheadMs());
    ReceiptLog.of(cluster).add(receipt);
    String after = ticket("ann", 600);
    revoke("ann", 5);
    if (originIsAlone) {
      start("registrar1", "registrar2", "s1");
    }
    assertRefused("s1", after, Reason.BAD_TICKET, "revoked");

    Receipt next = new Receipt("ann", receipt.serial() + Duration.ofHours(1).toMillis());
    ReceiptLog.of(cluster).add(next);
    String last = ticket("ann", 600);
    operator.post(
        "s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", next.serial()), Object.class);

    assertThat(answer("s1", last)).isInstanceOf(Welcome.class);
    assertRefused("s1", before, Reason.BAD_TICKET, "revoked");
  }

  @Test
  @KnownBug(
      journal = "majority-side-origin-sells-dead-ticket",
      failsWith = "the ticket has been revoked")
  void aTicketFromAnOriginThatIsCutOffWithMostRegistrarsFollowsARevocation() throws Exception {
    startAllAndStop();
    long revokedAtMs = System.currentTimeMillis();
    String ticket = undatedTicket();

    operator.post(
        "s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", revokedAtMs), Object.class);

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @Test
  void emptiedNodesAndARegistrarThatHasRunAllAlongAreNoNewCluster() throws Exception {
    startAllAndStop();
    String ticket = ticket("ann", 600);
    // For all that registrar3 knows, these have saved a revocation while it was cut off.
    stop("origin1", "registrar1", "registrar2", "s1");
    for (String node : List.of("origin1", "registrar2", "s1")) {
      Folders.delete(folder.resolve("data/" + node));
    }

    start("origin1", "registrar2", "s1");

    assertSentOn("s1", ticket, "up to date");
  }

  @Test
  void aNewClusterCatchesUpThoughOneRegistrarHasNeverRun() throws Exception {
    start("registrar1", "registrar2", "origin1", "s1");

    for (String node : nodes.keySet()) {
      await().atMost(WAIT).until(() -> saved(node).contains("\"partial\":false"));
    }
  }

  /** Lets origin1, s1 and the registrars catch up and save that, and then stops some. */
  private void startAllAndStop(String... stopped) throws IOException {
    start("registrar1", "registrar2", "registrar3", "origin1", "s1");
    for (String node : nodes.keySet()) {
      await()
          .ignoreExceptions()
          .atMost(WAIT)
          .untilAsserted(
              () ->
                  assertThat(saved(node))
                      .contains("\"partial\":false", "\"origin1\":", show.toString()));
    }
    stop(stopped);
  }

  private String saved(String node) throws IOException {
    return Files.exists(savedFile(node)) ? Files.readString(savedFile(node)) : "";
  }

  private Path savedFile(String node) {
    return folder.resolve("data/" + node + "/access.json");
  }

  private void assertSentOn(String site, String ticket, String cause) {
    TestViewer viewer = connect(site, ticket);
    assertThat(next(SiteMessage.class, viewer)).isInstanceOf(Neighbors.class);
    assertThat(next(Goodbye.class, viewer).cause()).contains(cause);
  }

  @Test
  void aRuleThatOneDiskHasChangedSpreadsToNobody() throws Exception {
    start("origin1", "s1", "s2");
    String pass = next(Renewed.class, connect("s1", ticket("ann", 600))).ticket();
    await().atMost(WAIT).until(() -> saved("s2").matches(".*" + SECRET + ".*"));
    stop("s2");
    Files.writeString(savedFile("s2"), saved("s2").replaceFirst(SECRET, "$1" + "f".repeat(64)));

    start("s2");

    assertThat(answer("s2", pass)).isInstanceOf(Welcome.class);
    assertThat(answer("s1", pass)).isInstanceOf(Welcome.class);
  }

  @Test
  @KnownBug(journal = "foreign-rules-are-merged", failsWith = "the ticket has been revoked")
  void aSiteOnAnotherClustersFolderRevokesNobodyHere() throws Exception {
    AccessRules foreign =
        AccessRules.ofViewer("ann", anHourAheadMs())
            .merge(
                AccessRules.ofKeys(
                    Map.of("1-0123abcd", new AccessRules.KeyUse("f".repeat(64), 1))));
    AtomicFiles.write(savedFile("s1"), Json.write(foreign));
    start("origin1");
    String ticket = ticket("ann", 600);

    start("s1");

    assertThat(answer("s1", ticket)).isInstanceOf(Welcome.class);
  }

  @Test
  void aSiteWhoseViewerPortIsOpenIsNotTakenForStopped() throws Exception {
    start("origin1");
    try (ServerSocket _ =
        new ServerSocket(
            cluster.site("s1").viewerAddress().port(), 5, InetAddress.getLoopbackAddress())) {
      Delivery delivery = revoke("ann", 1_000);
      assertThat(delivery.inDoubt()).singleElement().asString().startsWith("s1 ");
      assertThat(delivery.down()).containsExactly("origin2", "s2");
    }
  }

  @Test
  void aSiteThatIsCutOffSaysThatRevocationsDoNotReachIt() throws Exception {
    start("origin1", "s1");
    assertThat(answer("s1", ticket("ann", 600))).isInstanceOf(Welcome.class);
    stop("origin1");
    await()
        .atMost(WAIT)
        .until(
            () ->
                operator
                    .get("s1", NodeStatus.PATH, NodeStatus.class)
                    .warnings()
                    .toString()
                    .contains("revoked now play on"));
  }

  @Test
  void theLastOf100000RevocationsWorksAndOnlyTheNewsTravels() throws Exception {
    Map<String, Long> revoked = new HashMap<>();
    for (int i = 1; i < 100_000; i++) {
      revoked.put(AccessRules.viewerKey("v" + i), 1L);
    }
    AtomicFiles.write(
        folder.resolve("data/origin1/access.json"),
        Json.write(new AccessRules(revoked, Map.of(), Map.of())));
    start("origin1", "origin2", "s1");
    String ticket = ticket("ann", 600);
    await().atMost(WAIT).until(() -> answer("s1", ticket) instanceof Welcome);
    AccessState before = askOrigin("");
    assertThat(Objects.requireNonNull(before.rules()).viewers()).hasSize(99_999);

    assertThat(revoke("ann", 1_000).inDoubt()).isEmpty();

    assertRefused("s1", ticket, Reason.BAD_TICKET, "revoked");
    assertThat(Objects.requireNonNull(askOrigin(before.tag()).rules()).viewers().size()).isOne();
    assertThat(revoke("bob", 1_000).inDoubt())
        .hasSize(3)
        .allMatch(cause -> cause.contains("at most 100000"));
  }

  private AccessState askOrigin(String have) {
    return Json.read(
        nodes.get("s1").client().get("origin1", "/v1/access/state?have=" + have, 30_000).join(),
        AccessState.class);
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
    assertThat(new AccessClient(cluster, operator).survey().mayHaveTickets(old)).isTrue();

    stop("origin2");
    start("origin2");
    assertThat(new AccessClient(cluster, operator).survey().mayHaveTickets(old)).isFalse();
  }

  @Test
  void anOriginWhoseClockIsAheadStillWaitsOutANewKeysDelay() throws Exception {
    TicketKeys slowOperator =
        new TicketKeys(keys, InstantSource.offset(InstantSource.system(), Duration.ofMinutes(-10)));
    String brief = slowOperator.add(Duration.ofSeconds(1));
    slowOperator.add(Duration.ofMinutes(5));
    start("origin1");
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(nodes.get("origin1").tickets().verify(ticket("ann", 600)).keyId())
                    .isEqualTo(brief));
  }

  @Test
  void aSiteThatTheOperatorCannotReachHearsFromItsNeighbor() throws Exception {
    start("registrar1", "registrar2", "origin1", "s1", "s2");
    TestViewer watching = connect("s2", undatedTicket());
    next(Welcome.class, watching);
    stop("origin1", "registrar1", "registrar2");

    operator.post("s1", SharedAccess.OPERATOR_PATH, AccessRules.ofViewer("ann", 1), Object.class);

    assertThat(next(Goodbye.class, watching).cause()).contains("revoked");
  }

  @Test
  void anUnpublishedShowGoesFromAnOriginThatWasDownAndCanComeBack() throws Exception {
    start("origin1", "s1");
    String ticket = ticket("ann", 600);
    TestViewer watching = connect("s1", ticket);
    next(Welcome.class, watching);
    start("s2");
    await().atMost(WAIT).until(() -> isWarm("s1"));
    await().atMost(WAIT).until(() -> isWarm("s2"));
    stop("origin1", "s2");
    assertThat(cachedFiles("s2")).isPositive();

    new AccessClient(cluster, operator)
        .send(
            serial ->
                AccessRules.ofShows(
                    Map.of(show.toString(), new AccessRules.Listing(serial, true, "encore"))),
            1);
    assertThat(next(Goodbye.class, watching).reason()).isEqualTo(Reason.UNKNOWN_SHOW);
    start("origin1", "s2");
    await().ignoreExceptions().atMost(WAIT).until(() -> cachedFiles("s1") + cachedFiles("s2") == 0);
    assertThat(new OriginClient(cluster, operator).shows()).isEmpty();
    await().ignoreExceptions().atMost(WAIT).until(() -> packsIn("shows") == 0);
    assertRefused("s1", ticket, Reason.UNKNOWN_SHOW, "unpublished");

    await()
        .atMost(WAIT)
        .until(() -> Files.exists(folder.resolve("shows/.unpublished/" + show + ".1")));
    publishEncore();
    assertThat(answer("s1", ticket("bob", 600))).isInstanceOf(Welcome.class);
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
    TestViewer watching = connect("s1", ticket("ann", 600));
    next(Welcome.class, watching);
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

  /** A bare node has no route for the access rules, just as a site of version 0.2 has none. */
  @Test
  void besideAnOldSiteViewersGetTicketsThatItTakesAndAPassOnlyIfOriginsFail() throws Exception {
    Node old = new Node(folder.resolve("cluster.yaml"), "s2", Role.EDGE);
    nodes.put("s2", old);
    old.start();
    start("origin1", "s1");
    String renewed = next(Renewed.class, connect("s1", ticket("ann", 4))).ticket();
    assertThat(old.tickets().verify(renewed).viewer()).isEqualTo("ann");

    TestViewer bob = connect("s1", ticket("bob", 8));
    next(Welcome.class, bob);
    stop("origin1");
    String pass = next(Renewed.class, bob).ticket();
    start("origin1");
    assertThat(old.tickets().verify(next(Renewed.class, bob).ticket()).viewer()).isEqualTo("bob");

    assertThat(revoke("bob", 1).inDoubt()).containsExactly("s2: its version is too old for this");
    assertThat(old.client().post("origin1", "/v1/tickets/renew", pass.getBytes(UTF_8), 9_000))
        .failsWithin(WAIT)
        .withThrowableThat()
        .withMessageContaining("revoked");
  }

  private Digest publishEncore() throws IOException {
    return new Publisher(cluster.settings().shows()).publish("encore", 1, 6, 0.01, _ -> {}).id();
  }

  private boolean isWarm(String site) throws IOException {
    return operator.post(site, "/v1/warm/" + show, Map.of(), Warmer.Progress.class).done() == 6;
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
        case ORIGIN -> OriginServer.install(node);
        case REGISTRAR, TRACES -> SharedAccess.installIfSpare(node);
      }
      if (role != Role.EDGE) {
        node.start();
      }
    }
  }

  private void stop(String... ids) {
    List.of(ids).forEach(id -> nodes.remove(id).close());
  }

  /** Above every date of a sale, so that only this serial itself can raise a later one. */
  private static long anHourAheadMs() {
    return System.currentTimeMillis() + Duration.ofHours(1).toMillis();
  }

  private Delivery revoke(String viewer, long clockMs) {
    return new AccessClient(cluster, operator)
        .send(serial -> AccessRules.ofViewer(viewer, serial), clockMs);
  }

  private String ticket(String viewer, int lifeS) throws IOException {
    return new OriginClient(cluster, operator).tickets("encore", List.of(viewer), lifeS).getFirst();
  }

  /** For ann, from an origin that hears most registrars and a site. */
  private String undatedTicket() {
    Tickets reader = new Tickets(keys, InstantSource.system());
    // Until a site has answered, it asks one at random in each round, which may be down.
    return await()
        .atMost(WAIT.multipliedBy(3))
        .until(() -> ticket("ann", 600), sold -> reader.verify(sold).sold() == null);
  }

  private TestViewer connect(String site, String ticket) {
    Hello hello = new Hello(++counter, 2, Hello.Need.NEWCOMER, 5, PLAYHEAD, LINK);
    String url = "wss://" + cluster.site(site).viewerAddress() + ViewerCodec.target(ticket, hello);
    return new TestViewer(http, URI.create(url));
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
              }
              Bid bid = new Bid(++counter, false, PLAYHEAD, LINK, 5, Pose.FRONT, List.of());
              viewer.socket.sendBinary(ByteBuffer.wrap(ViewerCodec.encode(bid)), true);
              return Optional.<T>empty();
            },
            Optional::isPresent)
        .orElseThrow();
  }
}
