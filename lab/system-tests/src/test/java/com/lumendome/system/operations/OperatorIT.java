package com.lumendome.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.Lumen;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Tickets;
import com.lumendome.lab.crowd.CrowdFacts;
import com.lumendome.lab.report.Quality;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.NodeStatus;
import com.lumendome.system.cluster.Launched;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator's day with one cluster of real processes, from {@code init} to the end of {@code up}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("alone")
class OperatorIT {
  private static final int VIEWERS = 12;
  private static final int PLAY_S = 30;
  private static final int TICKET_LIFE_S = 14;

  /** Ten JVMs start at once, perhaps on two cores, and none has much to do. */
  private static final String QUICK_START = "-XX:TieredStopAtLevel=1";

  @TempDir static Path folder;
  private static Path file;
  private static int firstPort;
  private static Process up;
  private static OperatorClient operator;

  private record Result(int status, String output) {}

  @BeforeAll
  static void startCluster() throws IOException {
    file = folder.resolve("cluster.yaml");
    firstPort = LocalCluster.freePorts(LocalCluster.ports(3));
    succeed("init", folder, "--port", firstPort, "--byte-scale", "0.02");
    edit("ticket_life_s: 3600", "ticket_life_s: " + TICKET_LIFE_S);
    succeed("publish", file, "encore", "--seconds", PLAY_S + 5);
    up = spawn("up", "up", file);
    until(() -> log("up").contains("All 10 nodes are ready") || !up.isAlive());
    assertThat(up.isAlive()).as(log("up")).isTrue();
    operator = new OperatorClient(ClusterFile.read(file), Duration.ofSeconds(10));
  }

  @AfterAll
  static void stopCluster() {
    new Launched(up, folder.resolve("up.log")).close();
  }

  @Test
  @Order(1)
  void aShowIsListedWarmedAndSold() throws IOException {
    assertThat(succeed("status", file)).contains("10 of 10 nodes are ready");
    assertThat(succeed("shows", file)).containsPattern("encore +35 .* origin1,origin2");
    assertThat(succeed("warm", file, "encore", "s1")).contains("1 of 1 sites hold the show");
    assertThat(folder.resolve("data/s1/cache")).isNotEmptyDirectory();
    Tickets tickets = new Tickets(new Keys(folder.resolve("keys")), InstantSource.system());
    assertThat(
            succeed("ticket", file, "encore", "ann", "bob")
                .lines()
                .map(jwt -> tickets.verify(jwt).viewer()))
        .containsExactly("ann", "bob");
  }

  @Test
  @Order(2)
  void mistakesAreRefusedWithTheirCause() {
    assertRefused("exists already", "init", folder);
    assertRefused("has the show 'opener'", "ticket", file, "opener", "ann");
    assertRefused("a ticket lasts 2 to", "ticket", file, "encore", "ann", "--life-s", 0);
    assertRefused("has no site 'origin1'", "drain", file, "origin1");
    assertRefused("s1 has the role edge, not origin", "origin", file, "s1");
    assertRefused("a show lasts 1 to 86400 s", "publish", file, "long", "--seconds", 86_401);
    assertRefused("nothing.yaml: no such file", "up", folder.resolve("nothing.yaml"));
  }

  @Test
  @Order(3)
  void playGoesOnThroughNewKeysAndADrain() throws Exception {
    Process crowd =
        spawn("crowd", "crowd", scenario(), "--cluster", file, "--out", folder.resolve("played"));
    until(() -> detail("s1", "seated") == VIEWERS || !crowd.isAlive());
    assertThat(crowd.isAlive()).as(log("crowd")).isTrue();

    succeed("keys", "rotate-nodes", file);
    succeed("keys", "rotate-tickets", file, "--after-s", 3);
    AtomicLong editsBefore = new AtomicLong();
    until(
        () -> {
          editsBefore.set(editsTakenUp("s2"));
          return !succeed("keys", "retire-tickets", file).contains("none");
        });
    until(() -> editsTakenUp("s2") > editsBefore.get());
    // The neighbor can now admit only tickets that were renewed under the new key.
    assertThat(succeed("drain", file, "s1")).contains("s1 has no viewers");
    until(() -> detail("s2", "viewers") == VIEWERS);
    assertThat(lumen("status", file).output()).containsPattern("s1 +edge +NOT READY .* draining");
    succeed("drain", file, "s1", "--undo");

    assertThat(crowd.waitFor()).as(log("crowd")).isZero();
    assertThat(CrowdFacts.read(folder.resolve("played")).getFirst().failures()).isEmpty();
    RunFacts facts =
        new RunFacts(
            ScenarioReader.read(scenario()),
            "run",
            "lumen",
            "loopback",
            1,
            1,
            List.of(),
            Map.of(),
            null);
    Quality quality = Report.of(facts, Scores.read(folder.resolve("played")), null).quality();
    assertThat(quality.stallS()).isZero();
    assertThat(quality.viewerSeconds()).isGreaterThanOrEqualTo(VIEWERS * (PLAY_S - 3L));
    assertThat(log("up").lines())
        .allMatch(
            line ->
                line.contains(" INFO ")
                    || line.matches("(All 10|Dashboard: http|To watch in a browser).*"));
  }

  @Test
  @Order(4)
  void aDeadNodeIsRestarted() throws IOException {
    long pid = status("registrar2").pid();
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    until(() -> operator.isReady("registrar2") && status("registrar2").pid() != pid);
    assertThat(log("up")).contains("registrar2 ended with status 137");
  }

  @Test
  @Order(5)
  void aBadEditIsIgnoredAndASiteIsAddedWithNoRestart() throws IOException {
    List<ProcessHandle> before = up.children().toList();
    edit("neighbors: [s2]", "neighbors: [s2, s3]");
    until(() -> status("s2").ignoredEdit() != null);
    assertThat(status("s2").ignoredEdit())
        .containsPattern("cluster.yaml:\\d+: neighbor 's3' is not a site");

    edit(
        "sites:\n",
        "sites:\n  - {id: s3, address: '127.0.0.1:%d', viewer_address: '127.0.0.1:%d', link_mbps: 100}\n"
            .formatted(firstPort + 12, firstPort + 13));
    assertThat(succeed("keys", "issue", file)).contains("New certificates: s3");
    until(() -> lumen("status", file).output().contains("11 of 11 nodes are ready"));
    assertThat(succeed("warm", file, "encore", "s3")).contains("1 of 1 sites hold the show");
    until(() -> status("s2").ignoredEdit() == null);
    assertThat(before).allMatch(ProcessHandle::isAlive);
  }

  @Test
  @Order(6)
  void aSecondUpFindsItsFolderOrItsPortsTakenAndEnds() throws Exception {
    assertSecondUpEnds(file, "registrar1 is already running");

    Path twin = folder.resolve("twin.yaml");
    Files.writeString(twin, Files.readString(file).replace("data: data", "data: other-data"));
    assertSecondUpEnds(twin, "cannot listen on");
  }

  private static void assertSecondUpEnds(Path clusterFile, String cause) throws Exception {
    Process second = spawn("second", "up", clusterFile, "registrar1");
    assertThat(second.waitFor(40, TimeUnit.SECONDS)).isTrue();
    assertThat(second.exitValue()).isEqualTo(ExitStatus.FAILED);
    assertThat(log("second")).contains(cause, "registrar1 did not start").doesNotContain("\tat ");
  }

  /** The systemd unit restarts on any other status. */
  @Test
  @Order(6)
  void aKeyThatANodeRefusesIsBadInputToUpToo(@TempDir Path other) throws Exception {
    succeed("init", other, "--port", firstPort);
    Path key = Path.of("keys/nodes/registrar1.pem");
    Files.write(other.resolve(key), Files.readAllBytes(folder.resolve(key)));

    Process refused = spawn("refused", "up", other.resolve("cluster.yaml"), "registrar1");

    assertThat(refused.waitFor(40, TimeUnit.SECONDS)).isTrue();
    assertThat(refused.exitValue()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(log("refused")).contains("another cluster's", "registrar1 did not start");
  }

  @Test
  @Order(7)
  void evenAKilledUpLeavesNoNodeBehind() {
    List<ProcessHandle> nodes = up.children().toList();
    assertThat(nodes).hasSize(11);
    up.toHandle().destroyForcibly();
    // An orphan that has ended but is not yet reaped has no command.
    until(
        () ->
            nodes.stream().noneMatch(node -> node.isAlive() && node.info().command().isPresent()));
    assertThat(lumen("status", file))
        .matches(
            result -> result.status() == ExitStatus.FAILED && result.output().contains("0 of 11"));
  }

  private static Path scenario() throws IOException {
    Files.writeString(folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,0,0\n60000,170,0\n");
    StringBuilder viewers =
        new StringBuilder("viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace\n");
    for (int i = 0; i < VIEWERS; i++) {
      viewers.append("v%d,s1,encore,0,0,%d,50,20,head.csv\n".formatted(i, PLAY_S));
    }
    Files.writeString(folder.resolve("viewers.csv"), viewers);
    return Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: operator
        seed: 1
        duration_s: %d
        byte_scale: 0.02
        shows: [{id: encore, seconds: %d, seed: 1}]
        sites:
          - {id: s1, link_mbps: 10000, neighbors: [s2]}
          - {id: s2, link_mbps: 10000, neighbors: [s1]}
        viewers: viewers.csv
        """
            .formatted(PLAY_S, PLAY_S + 5));
  }

  private static long editsTakenUp(String node) throws IOException {
    return log("up")
        .lines()
        .filter(line -> line.matches(node + " .*now using the edited.*"))
        .count();
  }

  private static NodeStatus status(String node) throws IOException {
    return operator.get(node, NodeStatus.PATH, NodeStatus.class);
  }

  private static int detail(String node, String figure) throws IOException {
    return Json.MAPPER.valueToTree(status(node).detail()).path(figure).asInt();
  }

  private static void edit(String before, String after) throws IOException {
    AtomicFiles.write(file, Files.readString(file).replace(before, after).getBytes(UTF_8));
  }

  private static void until(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(300)).atMost(Duration.ofSeconds(50)).until(condition);
  }

  private static String log(String name) throws IOException {
    return Files.readString(folder.resolve(name + ".log"));
  }

  private static Process spawn(String logName, Object... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(NodeLauncher.java(List.of(QUICK_START), List.of(words(arguments))));
    builder.environment().put("LUMEN_JAVA_OPTS", QUICK_START);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve(logName + ".log").toFile())
        .start();
  }

  private static void assertRefused(String cause, Object... arguments) {
    Result result = lumen(arguments);
    assertThat(result.output()).startsWith("lumen: ").contains(cause).hasLineCount(1);
    assertThat(result.status()).isEqualTo(ExitStatus.BAD_INPUT);
  }

  private static String succeed(Object... arguments) {
    Result result = lumen(arguments);
    assertThat(result.status()).as(result.output()).isZero();
    return result.output();
  }

  /** Runs a short command in this process, which saves starting a JVM for each. */
  private static Result lumen(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = Lumen.commandLine().setOut(writer).setErr(writer).execute(words(arguments));
    return new Result(status, output.toString());
  }

  private static String[] words(Object... arguments) {
    return Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
  }
}
