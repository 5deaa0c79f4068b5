package com.lumendome.system.runs;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.data.Percentage.withPercentage;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.report.ViewerFigures;
import com.lumendome.lab.run.JudgedRun;
import com.lumendome.lab.run.NetworkMode;
import com.lumendome.lab.run.RunPlan;
import com.lumendome.lab.run.Runner;
import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.os.Children;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** {@code lumen run} and {@code lumen demo}, on real processes. */
class RunIT {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"loopback", "kernel", "far", "packet"})
  @Tag("alone")
  void viewersOutliveTheirSite(String network) throws Exception {
    write(CrashScenarios.ONE_OF_EACH_ROLE_FAILS);

    assertThat(run(network).exitsWith(0)).contains("Every promise held.");

    JsonNode report = json("report.json");
    assertThat(report.at("/network").asString()).isEqualTo(network);
    assertThat(report.at("/quality/mean_db").asDouble()).isGreaterThan(33);
    assertItsViewersFailedOver("s1");
    assertThat(report.at("/failover/resume_ms/p50").asDouble())
        .as("a reset would have given the crash away at once")
        .isGreaterThan(430 - 200); // The silence that a player allows, less the gap between beats.
    assertThat(report.at("/promises").values())
        .hasSize(7)
        .allSatisfy(promise -> assertThat(promise.at("/checked").asLong()).isPositive());
    assertThat(report.at("/sites/s2/peak_viewers").asInt()).isEqualTo(6);
    assertThat(report.at("/sites/s1/cpu_cores").asDouble()).isPositive();
    assertThat(json("backend.json").at("/traces1/cpu_cores").asDouble()).isPositive();
    JsonNode link = json("links.json").at("/sites/s2");
    assertThat(link.at("/received_bytes").asLong())
        .isCloseTo(link.at("/payload_bytes").asLong(), withPercentage(3));
    assertThat(folder.resolve("out/data")).doesNotExist();
    assertThat(lumen(folder, "check", "out").exitsWith(0)).contains("Every promise held.");
    assertSitesKnowWhatTheScorerSaw();
  }

  private void assertSitesKnowWhatTheScorerSaw() throws IOException {
    Map<String, ViewingRecord> records =
        Files.readAllLines(folder.resolve("out/viewings.jsonl")).stream()
            .map(line -> Json.MAPPER.readValue(line, ViewingRecord.class))
            .filter(record -> record.sid() != null)
            .collect(Collectors.toMap(ViewingRecord::viewer, record -> record));
    List<ViewerFigures> viewers = Scores.read(folder.resolve("out")).viewers();
    assertThat(viewers).hasSize(6).extracting(ViewerFigures::viewer).isSubsetOf(records.keySet());
    for (ViewerFigures scored : viewers) {
      ViewingRecord record = records.get(scored.viewer());
      assertThat(record.qualityDb()).as("%s", record).isCloseTo(scored.frameMeanDb(), within(0.3));
      assertThat(record.bsda() / 1e3).as("%s", record).isCloseTo(scored.stallS(), within(0.1));
    }
  }

  @ParameterizedTest
  @CsvSource({"loopback, viewers, out", "kernel, all, in", "kernel, cluster, out"})
  @Tag("alone")
  void viewersLeaveASiteThatIsCutOff(String network, String from, String direction)
      throws Exception {
    scenario(
        "- {at_s: 5, do: isolate, target: s1, for_s: 60, from: %s, direction: %s}"
            .formatted(from, direction));

    run(network).exitsWith(0);

    assertThat(json("report.json").at("/sites/s2/peak_viewers").asInt()).isEqualTo(6);
  }

  @Test
  @Tag("alone")
  void aFullSiteSteersViewersToItsNeighborAndTakesThemBackWhenThatDies() throws Exception {
    write(CrashScenarios.A_FULL_SITES_HOST_DIES.replace("duration_s: 11", "duration_s: 30"));
    RunPlan plan =
        new RunPlan(folder.resolve("scenario.yaml"), "lumen", List.of(), 1, false, 1, null);

    JudgedRun run =
        new Runner(plan, NetworkMode.LOOPBACK, folder.resolve("out"), new OnceGuestsAreSeated("s1"))
            .run();

    assertThat(run.summary()).contains("moves by steering", "Every promise held.");

    JsonNode report = json("report.json");
    assertThat(report.at("/sites/s2/guest_quality/viewer_seconds").asInt()).isPositive();
    assertThat(report.at("/steering/never_grantable").asInt()).isZero();
    int guests = report.at("/steering/moves").asInt() - 2 * report.at("/steering/home").asInt();
    assertThat(guests).isPositive();
    assertItsViewersFailedOver("s2");
    assertThat(report.at("/steering/viewers_at_end/s1").asInt()).isEqualTo(9);
    assertThat(report.at("/steering/quality/worst5_db")).isEqualTo(report.at("/quality/worst5_db"));
  }

  @Test
  @Tag("alone")
  void alsoWhenItDiesAmidTheirMoves() throws Exception {
    write(
        CrashScenarios.A_FULL_SITES_HOST_DIES
            .replace("duration_s: 11", "duration_s: 20")
            .replace("at_s: 7", "at_s: 1"));
    RunPlan plan =
        new RunPlan(folder.resolve("scenario.yaml"), "lumen", List.of(), 1, false, 1, null);

    JudgedRun run =
        new Runner(plan, NetworkMode.LOOPBACK, folder.resolve("out"), new AmidGuestsMoves()).run();

    assertThat(run.summary()).contains("Every promise held.");
    CrashedSite host = CrashedSite.read(folder.resolve("out"), "s2");
    assertThat(host.perhaps()).as("with those who were moving").isGreaterThan(host.surely());
    assertItsViewersFailedOver("s2");
    assertThat(json("report.json").at("/steering/viewers_at_end/s1").asInt()).isEqualTo(9);
  }

  @Test
  @Tag("alone")
  void aRunWithSlowClocksPlaysASiteAtRealSizeBesideSmallOnes() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/faketime")), "Skipped: no faketime");
    write(CrashScenarios.ONE_SITE_AT_REAL_SIZE);

    try (Launched runner = run("kernel", "--slowdown=2")) {
      runner.awaitOutput("viewers ready");
      Instant beforePlay = Instant.now();
      assertThat(runner.exitsWith(0)).contains("clocks slowed 2 times", "Every promise held.");
      assertThat(Duration.between(beforePlay, Instant.now())).isGreaterThan(Duration.ofSeconds(16));
    }

    JsonNode report = json("report.json");
    assertItsViewersFailedOver("s2");
    assertThat(report.at("/sites/s1/sent_gbps").asDouble()).isBetween(0.005, 0.021);
    assertThat(report.at("/sites/s3/sent_gbps").asDouble()).isBetween(0.0005, 0.0021);
  }

  @Test
  @Tag("alone")
  void onlyThePacketNetworkAppliesALinkTraceAndTcpFeelsIt() throws Exception {
    Files.writeString(folder.resolve("link.csv"), "t_ms,mbps\n0,4\n");
    Files.writeString(
        folder.resolve("scenario.yaml"),
        """
        name: test
        seed: 1
        duration_s: 6
        generate: {viewers: 4, site_link_mbps: [200], history: 0, rtt_ms: [100], link_trace: [link.csv]}
        """);

    assertThat(run("kernel").exitsWith(2)).contains("the kernel network cannot produce");
    run("packet").exitsWith(0);

    JsonNode report = json("report.json");
    assertThat(report.at("/ready_ms/p50").asDouble())
        .as("three round trips, and a base layer at 4 Mbps")
        .isGreaterThan(300 + 315);
    assertThat(report.at("/sites/s1/sent_gbps").asDouble()).isBetween(0.005, 0.018);
    assertThat(report.at("/sites/s1/wire/peak_share").asDouble()).isPositive();
    assertThat(report.at("/failover/needless").asInt()).isZero();
  }

  @Test
  void aBrokenPromiseGivesStatus1() throws Exception {
    scenario();

    // A twentieth of the link cannot carry the base layer of the viewers that the sites admit.
    assertThat(run("loopback", "--link-scale=0.05").exitsWith(1)).contains("base_deadline: broken");
  }

  @ParameterizedTest
  @CsvSource({"loopback, TERM", "loopback, KILL", "kernel, TERM", "kernel, KILL"})
  void nothingIsLeftBehind(String network, String signal) throws Exception {
    scenario("- {at_s: 0.5, do: pause, target: s1, for_s: 60}");
    try (Launched runner = run(network)) {
      runner.awaitOutput("pause s1");
      List<ProcessHandle> started = runner.process().descendants().toList();

      Children.signal(runner.process(), signal);

      assertThat(started).hasSizeGreaterThan(10);
      assertAllEnd(started);
    }
  }

  @Test
  void aNodeThatDiesUnaskedFailsTheRun() throws Exception {
    scenario();
    try (Launched runner = run("loopback")) {
      runner.awaitOutput("viewers ready");
      List<ProcessHandle> started = runner.process().descendants().toList();

      started.stream()
          .filter(node -> node.info().commandLine().orElse("").endsWith(" registrar2"))
          .forEach(ProcessHandle::destroyForcibly);

      assertThat(runner.exitsWith(3)).contains("registrar2 ended with status 137");
      assertAllEnd(started);
    }
  }

  @Test
  void badInputIsRefusedBeforeAnythingStarts() throws Exception {
    scenario("- {at_s: 5, do: isolate, target: s1, for_s: 1}");
    assertThat(run("loopback").exitsWith(2)).contains("cannot cut s1 off from the cluster");
    scenario("- {at_s: 5, do: explode, target: s1}");
    assertThat(run("loopback").exitsWith(2)).contains("scenario.yaml:7: 'explode' is not");
    scenario();
    assertThat(run("loopback", "--policy=oracle").exitsWith(2)).contains("knows the future");
    assertThat(run("loopback", "--link-scale=0").exitsWith(2)).contains("--link-scale");
    assertThat(run("loopback", "--slowdown=0.5").exitsWith(2)).contains("from 1 to 100");
    assertThat(run("loopback", "--slowdown=2").exitsWith(2)).contains("needs the kernel network");
    assertThat(folder.resolve("out")).doesNotExist();

    Path precious = Files.createDirectories(folder.resolve("out/keys")).resolve("mine");
    Files.writeString(precious, "mine");
    assertThat(run("loopback").exitsWith(2)).contains("already has 'keys'");
    assertThat(precious).hasContent("mine");
  }

  private void scenario(String... faults) throws IOException {
    write(CrashScenarios.TWO_SITES + String.join("\n", faults));
  }

  private void write(String scenario) throws IOException {
    Files.writeString(folder.resolve("scenario.yaml"), scenario);
  }

  private void assertItsViewersFailedOver(String site) throws IOException {
    CrashedSite.read(folder.resolve("out"), site)
        .assertItsViewersNumber(json("report.json").at("/failover/moved").asInt());
  }

  private Launched run(String network, String option) throws IOException {
    if (!network.equals("loopback")) {
      OwnNamespace.obstacle().ifPresent(why -> abort("Skipped: no network namespaces: " + why));
    }
    return lumen(folder, "run", "scenario.yaml", "--out=out", "--network=" + network, option);
  }

  private Launched run(String network) throws IOException {
    return run(network, "--policy=lumen");
  }

  private JsonNode json(String name) {
    return ReportJson.MAPPER.readTree(folder.resolve("out").resolve(name));
  }

  /** An orphan that nobody has reaped yet has no command any more. */
  private static void assertAllEnd(List<ProcessHandle> processes) throws InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofSeconds(30));
    for (ProcessHandle process : processes) {
      while (process.isAlive() && process.info().command().isPresent()) {
        assertThat(Instant.now()).as(process.info().toString()).isBefore(deadline);
        Thread.sleep(20);
      }
    }
  }
}
