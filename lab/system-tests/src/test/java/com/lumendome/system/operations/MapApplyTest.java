package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.KeptMap;
import com.lumendome.config.MapBasis;
import com.lumendome.config.MapEdition;
import com.lumendome.config.MapInFile;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.state.map.KnownMap;
import com.lumendome.state.map.MapClient;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.cluster.MapText;
import com.lumendome.testing.KnownBug;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.SiteDisks;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The nodes run on a file of their own, so they learn of the operator's edits only from the log.
 */
class MapApplyTest {
  private static final String LONE = "{<s1>, link_mbps: 8000}";
  private static final String TWO_SITES = LONE + ", {<s2>, link_mbps: 8000}";
  private static final String PAIR = "{id: s1, link_mbps: 8000, edges: [{<s1>}, {<s2>}]}";

  @TempDir Path folder;
  private final Map<String, Node> nodes = new HashMap<>();
  private ClusterFile layout;
  private Path operators;
  private Path machines;

  @BeforeEach
  void create() throws IOException {
    operators = InProcessCluster.madeByInit(folder, 2).file();
    layout = ClusterFile.read(operators);
    machines = Files.copy(operators, folder.resolve("machines.yaml"));
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void aRunningMachineKeepsItsSiteAndASilentOneTheSitesLink() throws IOException {
    runOn(PAIR, "s1");

    assertThat(apply(2, PAIR.replace("{id: s1", "{id: oslo"), "--stopped=s2"))
        .contains("a site of another id")
        .endsWith("s1");
    for (String silent : List.of("s2", "origin1")) {
      try (ServerSocket paused = new ServerSocket()) {
        paused.bind(layout.member(silent).address().resolve());
        assertThat(apply(2, PAIR.replace("8000", "8000, capacity: 4000")))
            .contains("could overfill")
            .endsWith(silent);
      }
    }
    apply(0, LONE.replace("8000", "2000"));
  }

  @Test
  void aSilentSiteIsRemovedOnlyOnTheOperatorsWord() throws IOException {
    runOn(TWO_SITES);
    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(layout.member("s2").address().resolve());

      assertThat(apply(2, LONE)).contains("--stopped").endsWith("s2");
      apply(0, LONE, "--stopped=s2");
    }
  }

  @Test
  void aMachineThatIsTakenForStoppedIsFencedInEveryGroupBeforeItsShareIsGivenAway()
      throws IOException {
    addGroup(operators);
    Files.copy(operators, machines, StandardCopyOption.REPLACE_EXISTING);
    InProcess.lumen(operators, 0, "keys issue");
    layout = ClusterFile.read(operators);
    runOn(PAIR, "s1", "r0");
    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(layout.member("s2").address().resolve());

      assertThat(apply(3, LONE, "--stopped=s2")).contains("give no seats", "r0, r1, r2");
      assertThat(apply(3, LONE)).as("a repeat without the option").contains("give no seats");
      assertThat(shareOf("s1")).isEqualTo(0.5);

      start(machines, "r1");
      apply(0, LONE, "--stopped=s2");
      soon(() -> assertThat(shareOf("s1")).isEqualTo(1));
    }
  }

  @Test
  void aRevocationIsInDoubtWhileASiteRunsOffTheMap() throws IOException {
    // It has read its file before any registrar could tell it of the map.
    nodes.put("s2", new Node(Files.copy(machines, folder.resolve("former.yaml")), "s2", Role.EDGE));
    runOn(LONE);
    InProcess.lumen(operators, 0, "revoke", "--viewer=ann");
    NodeAccess.install(nodes.get("s2"));
    nodes.get("s2").start();

    soon(
        () ->
            assertThat(InProcess.lumen(operators, 3, "revoke", "--viewer=ann"))
                .contains("not on the map", "s2"));
  }

  @Test
  void aDryRunGivesItsChangesAsJson() throws IOException {
    runOn(LONE);

    assertThat(apply(0, LONE.replace("8000", "7000"), "--dry-run", "--json").lines())
        .contains(
            "{\"changes\":[\"s1: link_mbps 8000.0 -> 7000.0\"],\"dry_run\":true,\"problems\":[]}");
    assertThat(apply(0, LONE, "--dry-run", "--json")).contains("\"changes\":[]");
  }

  @Test
  void neitherTheFoundingFileNorACopyThatACommandSawUndoesALaterEdit() throws IOException {
    runOn(LONE);
    Path copy = Files.copy(machines, folder.resolve("copy.yaml"));
    InProcess.lumen(copy, 3, "status");
    InProcessCluster.soon(() -> assertThat(folder.resolve(".machines.yaml.map")).exists());
    apply(0, TWO_SITES);

    for (Path file : List.of(copy, machines)) {
      MapText.setSites(file, layout, LONE.replace("8000", "7000"));
      assertThat(InProcess.lumen(file, 2, "map apply")).contains("map pull", "--overwrite");
    }
  }

  @Test
  void aTemplateIsAppliedAgainAndAgainAndLeftAsItIs() throws IOException {
    runOn(LONE);
    for (String sites : List.of(TWO_SITES, TWO_SITES, LONE, TWO_SITES)) {
      Path filledIn =
          Files.copy(machines, Files.createTempDirectory(folder, "job").resolve("c.yaml"));
      MapText.setSites(filledIn, layout, sites);
      Files.createSymbolicLink(filledIn.resolveSibling("keys"), folder.resolve("keys"));
      String text = Files.readString(filledIn);

      InProcess.lumen(filledIn, 0, "map apply");

      assertThat(filledIn).hasContent(text);
    }
    assertThat(statusOf("registrar1").map().version()).isEqualTo(4);
    assertThat(apply(2, LONE.replace("8000", "7000"))).contains("map pull", "--overwrite");
    apply(0, LONE.replace("8000", "7000"), "--overwrite");
  }

  @Test
  void aFurtherGroupOfRegistrarsIsKnownOnlyByTheMap() throws IOException {
    runOn(LONE);
    addGroup(operators);
    InProcess.lumen(operators, 0, "keys issue");
    assertThatThrownBy(() -> MapClient.atStart(ClusterFile.read(operators), "r0", operators))
        .hasMessageContaining("lumen map apply");

    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(layout.member("s1").address().resolve());
      assertThat(InProcess.lumen(operators, 2, "map apply"))
          .contains("seat them twice")
          .endsWith("s1");
    }

    assertThat(InProcess.lumen(operators, 3, "map apply"))
        .contains("r0: added", "registrar_groups needs a restart of registrar1");

    stopAll();
    start(machines, "registrar1", "registrar2");
    assertThat(MapClient.forNode(ClusterFile.read(machines), "r0", machines).registrarIds())
        .hasSize(2);
  }

  @Test
  void anEditOfAFolderAloneIsCommitted() throws IOException {
    runOn(LONE);
    apply(0, TWO_SITES);

    assertThat(apply(0, TWO_SITES.replace("<s2>", "<s2>, data: disk")))
        .contains("s2: data none -> disk");

    assertThat(MapClient.forNode(ClusterFile.read(machines), "s2", machines).dataFolder("s2"))
        .isEqualTo(folder.resolve("disk"));
  }

  @Test
  void aVersionThatARestoreHasGivenOutAgainIsNotTakenForTheFiles() throws IOException {
    runOn(LONE);
    MapText.setSites(operators, layout, TWO_SITES);
    MapEdition logs = KnownMap.committed(layout, machines).edition();
    String lost = MapEdition.pack(new MapInFile(operators).asWritten());
    new MapBasis(operators).set(new MapEdition(logs.cluster(), logs.index(), 1, lost));

    assertThat(apply(2, TWO_SITES.replace("8000", "7000"))).contains("an edit of another map");

    assertThat(InProcess.lumen(operators, 0, "map pull")).contains("s2: removed");
    apply(0, LONE.replace("8000", "7000"));
  }

  /** The restored log has yet to reach the lost map's index, or has its own map there. */
  @ParameterizedTest
  @CsvSource({"traces1, 1000, 3", "traces1, 0, 1", "s1, 1000, 3", "s1, 0, 1"})
  void aNodeGivesUpAMapThatARestoreHasLost(String id, int indexesAhead, int version)
      throws IOException {
    runOn(LONE);
    Node registrar = nodes.get("registrar1");
    soon(() -> assertThat(registrar.lastMapHeard().version()).isEqualTo(1));
    MapEdition logs = registrar.lastMapHeard();
    MapText.setSites(operators, layout, LONE.replace("8000", "5000"));
    String lost = MapEdition.pack(new MapInFile(operators).asWritten());
    KeptMap kept = KeptMap.of(layout, id);
    kept.write(new MapEdition(logs.cluster(), logs.index() + indexesAhead, version, lost));

    start(machines, id);

    soon(
        () ->
            assertThat(statusOf(id).map().digest())
                .isEqualTo(statusOf("registrar1").map().digest()));
    soon(() -> assertThat(kept.read()).isEqualTo(logs));
    apply(0, LONE.replace("8000", "7000"));
    assertThat(statusOf(id).map().version()).isEqualTo(2);
  }

  @Test
  void aVersionThatTheLogHasNotReachedIsNoLaterMap() throws IOException {
    runOn(LONE);
    Path ahead = Files.copy(operators, folder.resolve("ahead.yaml"));
    Files.writeString(ahead, "map_version: 9\n" + Files.readString(ahead));
    // This one follows no log.
    nodes.put("registrar3", new Node(ahead, "registrar3", Role.REGISTRAR));
    nodes.get("registrar3").start();

    assertThat(apply(3, LONE.replace("8000", "7000")))
        .contains("these nodes run on another map: registrar3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMovedSitesRecordsAreMissedUnlessItsFolderCameAlong(boolean cameAlong) throws IOException {
    runOn(LONE, "s1");
    stopOnceItHasRun();

    apply(0, loneAt(layout.site("s2"), cameAlong ? "s1" : "new"));

    InProcess.lumen(operators, 3, "viewings");
    start(operators, "s1");
    if (!cameAlong) {
      String disk = diskLeftBehind();
      assertThat(disk).startsWith("s1@" + layout.member("s1").address());
      InProcess.lumen(operators, 0, "viewings", "--forget-site", disk);
    }
    soon(() -> assertThat(statusOf("s1").uptimeS()).isGreaterThan(2));
    assertThat(toldUsedSites()).containsExactly("s1");
  }

  @Test
  @KnownBug(journal = "swapped-disk-keeps-records", failsWith = "the disk that was taken out")
  void soAreThoseOnADiskThatWasSwappedInItsPlace() throws IOException {
    runOn(LONE, "s1");
    stopOnceItHasRun();

    Files.move(layout.dataFolder("s1"), folder.resolve("shelf"));
    start(machines, "s1");

    soon(() -> assertThat(statusOf("s1").uptimeS()).isGreaterThan(2));
    assertThat(toldUsedSites()).as("the disk that was taken out").hasSize(2);
  }

  @Test
  void soAreThoseOfOneThatACopiedFileHasMovedUntilItIsBack() throws IOException {
    runOn(LONE, "s1");
    stopOnceItHasRun();

    MapText.setSites(operators, layout, loneAt(layout.site("s1"), "new"));
    start(operators, "s1");
    String first = diskLeftBehind();
    assertThat(first).startsWith("s1@" + layout.member("s1").address());

    nodes.remove("s1").close();
    start(machines, "s1");
    soon(() -> assertThat(usedSites()).hasSize(2).doesNotContain(first));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyWhereASiteRunsCountsWhateverMapsCameBetween(boolean isBackHome) throws IOException {
    runOn(TWO_SITES, "s1");
    stopOnceItHasRun();
    String moved = loneAt(layout.site("s2"), "new");

    apply(0, isBackHome ? moved : LONE.replace("s1", "s2"));
    apply(0, isBackHome ? LONE : moved);
    start(operators, "s1");

    if (isBackHome) {
      soon(() -> assertThat(statusOf("s1").uptimeS()).isGreaterThan(2));
      assertThat(toldUsedSites()).containsExactly("s1");
    } else {
      assertThat(diskLeftBehind()).startsWith("s1@" + layout.member("s1").address());
    }
  }

  @Test
  void aForgottenSiteMayReturnOnAnotherFolder() throws IOException {
    runOn(TWO_SITES, "s1");
    stopOnceItHasRun();
    apply(0, LONE.replace("s1", "s2"));
    InProcess.lumen(operators, 0, "viewings", "--forget-site", "s1");

    apply(0, loneAt(layout.site("s1"), "new"));
    start(operators, "s1");

    soon(() -> assertThat(usedSites()).containsExactly("s1"));
  }

  @Test
  void aMachineThatHasSharedItsLinkTakesNoneOfItOnAnOldDiskAlone() throws IOException {
    runOn(LONE, "s1");
    soon(() -> assertThat(shareOf("s1")).isOne());
    nodes.remove("s1").close();
    apply(0, PAIR.replace("8000", "8000, capacity: 4000"));
    stopAll();

    start(machines, "s1");
    soon(() -> assertThat(statusOf("s1").uptimeS()).isGreaterThan(4));
    assertThat(shareOf("s1")).isZero();

    start(machines, "registrar1", "registrar2");
    soon(() -> assertThat(shareOf("s1")).isEqualTo(0.5));
  }

  @Test
  void aMachineHasItsShareAfterARestartBesideADeadSibling() throws IOException {
    runOn(PAIR, "s1", "s2");
    soon(() -> assertThat(shareOf("s1")).isEqualTo(0.5));
    nodes.remove("s2").close();
    nodes.remove("s1").close();

    start(machines, "s1");

    soon(() -> assertThat(shareOf("s1")).isEqualTo(0.5));
    apply(0, LONE);
    soon(() -> assertThat(shareOf("s1")).isOne());
  }

  @Test
  void validateSaysHowManyViewersASiteServesAfterLosingAMachine() throws IOException {
    String real = Files.readString(operators).replaceAll("(?m)^byte_scale:.*$", "");
    Files.writeString(operators, real);
    MapText.setSites(operators, layout, PAIR.replace("8000", "40"));

    assertThat(InProcess.lumen(operators, 0, "validate")).containsPattern("s1 +8 +12 ");
  }

  @Test
  void aNodeThatWasDownAsksForTheFirstMap() throws IOException {
    runOn(LONE);

    assertThat(MapClient.atStart(ClusterFile.read(machines), "s1", machines).version()).isOne();
  }

  @Test
  void aNewSiteThatHearsNobodyAsksAgain() throws Exception {
    runOn(LONE);
    Supplier<MapEdition> start =
        () -> MapClient.atStart(ClusterFile.read(machines), "s2", machines);
    assertThatThrownBy(start::get).isInstanceOf(BadInputException.class);
    apply(0, TWO_SITES);
    stopAll();

    CompletableFuture<MapEdition> started;
    try (ServerSocket origin = new ServerSocket()) {
      origin.bind(layout.member("origin1").address().resolve());
      origin.setSoTimeout(30_000);
      started = CompletableFuture.supplyAsync(start, Thread::startVirtualThread);
      origin.accept().close();
      origin.accept().close();
    }
    start(machines, "registrar1", "registrar2");

    assertThat(started.get(60, TimeUnit.SECONDS).version()).isEqualTo(2);
  }

  @Test
  void aMachineFromACopiedFileDoesNotStartUntilTheMapHasIt() throws IOException {
    runOn(LONE, "s1");
    stopOnceItHasRun();
    MapText.setSites(machines, layout, PAIR);

    assertThatThrownBy(() -> start(machines, "s2")).hasMessageContaining("lumen map apply");

    apply(0, PAIR, "--stopped=s1");
    start(machines, "s2");
    soon(
        () ->
            assertThat(String.valueOf(statusOf("s2").problem()))
                .doesNotContain("part of the link"));
  }

  private static void addGroup(Path file) throws IOException {
    int port = LocalCluster.freePorts(3);
    String group =
        IntStream.range(0, 3)
            .mapToObj(i -> "{id: r%d, address: '127.0.0.1:%d'}".formatted(i, port + i))
            .collect(Collectors.joining(", ", "\n  - members: [", "]\ntrace_groups:"));
    Files.writeString(file, Files.readString(file).replaceFirst("\n+trace_groups:", group));
  }

  private void stopOnceItHasRun() {
    soon(() -> assertThat(usedSites()).containsExactly("s1"));
    nodes.remove("s1").close();
  }

  private static String loneAt(SiteSpec place, String folder) {
    return "{id: s1, address: '%s', viewer_address: '%s', link_mbps: 8000, cache_memory_mb: 64, data: data/%s}"
        .formatted(place.member().address(), place.viewerAddress(), folder);
  }

  /** Waits until the log has one, and checks that a command names it. */
  private String diskLeftBehind() {
    soon(() -> assertThat(usedSites()).hasSize(2));
    String disk = usedSites().stream().filter(SiteDisks::isPlace).findAny().orElseThrow();
    assertThat(InProcess.lumen(operators, 3, "viewings")).contains("--forget-site " + disk);
    return disk;
  }

  /** The log's first answer, since a slow machine may let a question time out. */
  private Set<String> toldUsedSites() {
    return await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(this::usedSites, _ -> true);
  }

  private Set<String> usedSites() {
    return KnownMap.newest(layout, machines).usedSites().orElseThrow();
  }

  private double shareOf(String id) throws IOException {
    return Json.MAPPER.valueToTree(statusOf(id).detail()).path("link").path("share").asDouble();
  }

  private NodeStatus statusOf(String id) throws IOException {
    try (OperatorClient client =
        new OperatorClient(nodes.get(id).cluster(), Duration.ofSeconds(30))) {
      return client.get(id, NodeStatus.PATH, NodeStatus.class);
    }
  }

  /** These sites become map 1. */
  private void runOn(String sites, String... edges) throws IOException {
    MapText.setSites(machines, layout, sites);
    start(machines, "registrar1", "registrar2");
    start(machines, edges);
    soon(() -> apply(0, sites));
  }

  private String apply(int status, String sites, String... options) throws IOException {
    MapText.setSites(operators, layout, sites);
    return InProcess.lumen(operators, status, "map apply", options);
  }

  private void start(Path file, String... ids) throws IOException {
    for (String id : ids) {
      nodes.put(id, InProcess.start(file, id, layout.member(id).role()));
    }
  }
}
