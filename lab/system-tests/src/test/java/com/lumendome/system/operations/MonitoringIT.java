package com.lumendome.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.edge.viewings.archive.RecordedStall;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Pose;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.cluster.Prometheus;
import com.lumendome.transport.client.OperatorClient;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator can see of a running cluster and its viewers. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
  @TempDir static Path folder;
  private static LiveCluster cluster;
  private static ClusterFile file;
  private static OperatorClient operator;

  @BeforeAll
  static void start() throws Exception {
    cluster = LiveCluster.start(folder, 90);
    file = ClusterFile.read(folder.resolve("cluster.yaml"));
    operator = new OperatorClient(file, Duration.ofSeconds(30));
  }

  @AfterAll
  static void stop() {
    operator.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void everyMetricHasHelpAndThoseOfTheRulesExistBeforeAnyViewerComes() throws Exception {
    Set<String> names = new TreeSet<>();
    for (Member node : file.members()) {
      String text = metrics(node.id());
      assertHelp(text);
      names.addAll(matches("(?m)^(lumen_\\w+)", text));
      assertThat(text).contains("lumen_node_problem ", "lumen_node_uptime_s ");
    }
    assertThat(names)
        .contains(
            "lumen_site_regrant_in_site_ms_p99", "lumen_edge_cuts_total", "lumen_origin_shows")
        .containsAll(
            matches("(lumen_\\w+)", Files.readString(Prometheus.RULES)).stream()
                .filter(
                    name ->
                        !name.matches(
                            "lumen_part_(failing|silent)")) // Those are named by a failure.
                .toList());
  }

  @Test
  @Order(2)
  void aComplaintIsFoundAfterAFailoverAndIsGoneAfterADeleteThatOneSiteMissed() throws Exception {
    HeadsetPlayer ann = watching("ann");
    try (ann;
        HeadsetPlayer bob = watching("bob")) {
      List<HeadsetPlayer> both = List.of(ann, bob);
      play(
          both,
          () ->
              recordedAt("s1") == 2
                  && Math.min(ann.stats().positionUs(), bob.stats().positionUs()) > 2_000_000);
      // With no time to start in, each has had a stall.
      play(
          both,
          () ->
              Math.abs(stalledS() * 1e6 - ann.stats().stalledUs() - bob.stats().stalledUs())
                  < 5_000);
      assertHelp(metrics("s1"));
      await().until(() -> balancerHears("s1") == 200);
      lumen(0, "drain", "s1");
      await().until(() -> balancerHears("s1") == 503);
      play(both, () -> recordedAt("s2") == 2);
    }

    ViewingRecord record =
        await().until(() -> viewings("--viewer", "ann").getFirst(), it -> it.end().equals("left"));
    await().until(() -> viewings("--viewer", "bob").getFirst().end().equals("left"));
    assertThat(viewings("--show", "encore"))
        .extracting("viewer")
        .containsExactlyInAnyOrder("ann", "bob");
    assertThat(record.site()).isEqualTo("s2");
    assertThat(record.moves()).isPositive().isEqualTo(ann.stats().moves());
    assertThat(record.bsda()).isPositive().isEqualTo(ann.stats().stalledUs() / 1_000);
    assertThat((long) record.playedMs()).isCloseTo(ann.stats().positionUs() / 1_000, within(1L));
    assertThat(record.stalls().stream().mapToInt(RecordedStall::ms).sum()).isEqualTo(record.bsda());
    assertThat(record.played()).extracting("fromS").containsExactly(0);
    assertThat(record.bytes()).as("at least its base layer").isGreaterThan(5L * record.playedMs());
    assertThat(lumen(0, "viewings", "--viewer", "ann"))
        .containsPattern("LENGTH +CAUSE\\n.* s +[a-z]+");
    assertThat(lumen(0, "viewings"))
        .contains("encore (", " MB", "Endings: 2 left.", "The longest stalled")
        .doesNotContain("unknown", "before");
    assertThat(lumen(0, "viewings", "--since", "9d", "--until", "8d")).contains("No viewings");
    assertThat(lumen(2, "viewings", "--since", "last night")).contains("a time looks like");

    await().until(() -> onDisk("s1").contains("\"ann\"") && onDisk("s2").contains("\"ann\""));
    cluster.freeze("s1");
    lumen(0, "traces delete", "--viewer", "ann");
    cluster.kill("s1");
    await()
        .until(
            () -> viewings().stream().map(ViewingRecord::viewer).toList(), List.of("bob")::equals);
    for (String site : List.of("s1", "s2")) {
      await()
          .untilAsserted(
              () -> assertThat(onDisk(site)).contains("\"bob\"").doesNotContain("\"ann\""));
    }
  }

  @Test
  @Order(6)
  void prometheusTakesTheRulesAndFiresOneForAnOutage() throws Exception {
    Prometheus.assumeInstalled();
    Launched.start(
            new ProcessBuilder("promtool", "check", "rules", Prometheus.RULES.toString()), folder)
        .exitsWith(0);
    String down = "ALERTS{alertname='LumenNodeDown', alertstate='firing'}";
    String site = "s2";
    try (Prometheus prometheus = Prometheus.start(folder)) {
      await().until(() -> prometheus.instances("lumen_site_viewers").contains(site));
      await().until(() -> !prometheus.instances(down).contains(site));
      cluster.freeze("s2");
      await().until(() -> prometheus.instances(down).contains(site));
      await()
          .untilAsserted(
              () ->
                  assertThat(prometheus.get("rules").findValuesAsString("health"))
                      .isNotEmpty()
                      .containsOnly("ok"));
    }
  }

  @Test
  @Order(5)
  void oneFaultRaisesOneAlert() throws Exception {
    Prometheus.assumeInstalled();
    try (Prometheus prometheus = Prometheus.start(folder)) {
      await().until(() -> prometheus.instances("up{role='edge', site='s1'} == 1").contains("s1"));
      await().until(() -> prometheus.instances("up == 1").size() == file.members().size());

      cluster.freeze("traces1");
      await().until(() -> prometheus.instances("lumen_traces_linked_peers < 2").size() == 2);
      await()
          .until(() -> prometheus.instances("lumen_part_failing{part='traces1'} == 1").size() == 2);
      await().until(() -> ofNodes(prometheus), List.of("LumenNodeDown")::equals);
      cluster.kill("traces1");
      await().until(() -> ofNodes(prometheus), List::isEmpty);

      try (HeadsetPlayer ed = watching("ed")) {
        play(List.of(ed), () -> ed.stats().positionUs() > 0);
        cluster.freeze("registrar1");
        cluster.freeze("registrar2");
        long frozenAtUs = ed.stats().positionUs();
        play(List.of(ed), () -> ed.stats().positionUs() > frozenAtUs + 6_000_000);
      }
      await()
          .until(() -> prometheus.instances("lumen_part_failing{role='edge'} == 1").contains("s1"));
      await().until(() -> prometheus.instances("lumen_node_problem == 1").contains("registrar3"));
      await().until(() -> ofNodes(prometheus), List.of("LumenControlLogDown")::equals);
      cluster.kill("registrar1");
      cluster.kill("registrar2");
      await().until(() -> prometheus.instances("lumen_control_leads == 1").size() == 1);
    }
    await().until(() -> lumen(0, "viewings", "--viewer", "ed").contains(" seat ("));
  }

  /** Not those of the viewers that came before, nor of a machine that other tests keep busy. */
  private static List<String> ofNodes(Prometheus prometheus) throws IOException {
    return prometheus.alerts().stream()
        .filter(name -> !List.of("LumenViewersStall", "LumenSiteShortOfCpu").contains(name))
        .toList();
  }

  @Test
  @Order(4)
  void everyListComesAsJsonToo() {
    assertThat(json("shows").at("/0/title").asString()).isEqualTo("encore");
    assertThat(json("validate").at("/sites/1/site").asString()).isEqualTo("s2");
    assertThat(json("route", "encore").at("/sites").size()).isEqualTo(2);
    assertThat(
            json("showing schedule", "encore", "--in-s=900", "--name=late")
                .at("/0/showing")
                .asString())
        .isEqualTo("late");
    assertThat(json("showing list").at("/0/lobby_s").asInt()).isEqualTo(600);
    await().until(() -> json("warm").at("/0/title").asString().equals("encore"));
    assertThat(json("showing cancel", "late").at("/in_doubt").isArray()).isTrue();
    assertThat(json("revoke", "--viewer=nobody").at("/connections_ended").asInt(-1)).isZero();
    assertThat(json("control lost").isArray()).isTrue();
    assertThat(json("traces backup", "--out=" + folder.resolve("backup")).at("/deletes").asInt())
        .isOne();
    assertThat(json("traces export", "--out=" + folder.resolve("export")).at("/chunks").asInt())
        .isPositive();
    assertThat(json("plan", "encore", "--viewers=1").at("/origins_bytes").asLong()).isPositive();
  }

  private static JsonNode json(String command, String... arguments) {
    return Json.MAPPER.readTree(
        lumen(
            0,
            command,
            Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new)));
  }

  @Test
  @Order(3)
  void aViewingThatTheSiteEndsIsRecordedWithItsLastReport() {
    try (HeadsetPlayer cy = watching("cy");
        HeadsetPlayer di = watching("di")) {
      List<HeadsetPlayer> both = List.of(cy, di);
      play(both, () -> both.stream().allMatch(it -> it.stats().positionUs() > 2_000_000));
      try (HeadsetPlayer _ = watching("cy")) {
        play(both, () -> cy.state() == PlaybackState.STOPPED);
      }
      int reportsBefore = viewings("--viewer", "di").getFirst().sn();
      lumen(0, "revoke", "--viewer", "di");

      assertThat(ended("cy", "superseded").playedMs()).isEqualTo(cy.stats().positionUs() / 1_000);
      assertThat(ended("di", "bad_ticket").sn()).isGreaterThan(reportsBefore);
    }
  }

  private static int balancerHears(String site) throws Exception {
    SSLContext trust =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(cluster.authority().toFile())
                    .build())
            .context();
    try (HttpClient http = HttpClient.newBuilder().sslContext(trust).build()) {
      URI ready = URI.create("https://" + file.site(site).viewerAddress() + "/ready");
      return http.send(
              HttpRequest.newBuilder(ready).HEAD().build(), HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static ViewingRecord ended(String viewer, String how) {
    return await().until(() -> viewings("--viewer", viewer).getFirst(), it -> it.end().equals(how));
  }

  private static void assertHelp(String metrics) {
    assertThat(matches("(?m)^# HELP (\\w+) +\\S", metrics))
        .as("a new metric needs a line in metrics.properties")
        .containsAll(matches("(?m)^# TYPE (\\w+)", metrics));
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(it -> it.group(1)).toList();
  }

  /** Of the show, at both sites. It must be the sum of the sites' own. */
  private static double stalledS() throws IOException {
    String text = metrics("s1") + metrics("s2");
    double show = sum(matches("lumen_show_stalled_seconds_total\\{.*\"encore\"} (\\S+)", text));
    double sites = sum(matches("(?m)^lumen_site_experience_stalled_seconds_total (\\S+)", text));
    return Math.abs(show - sites) < 1e-6 ? show : Double.NaN;
  }

  private static double sum(List<String> numbers) {
    return numbers.stream().mapToDouble(Double::parseDouble).sum();
  }

  private static String metrics(String node) throws IOException {
    return new String(operator.call(node, "GET", "/metrics", new byte[0]), UTF_8);
  }

  private static String onDisk(String site) throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.list(file.dataFolder(site).resolve("viewings"))) {
      for (Path each : files.toList()) {
        text.append(Files.readString(each));
      }
    }
    return text.toString();
  }

  private static long recordedAt(String site) {
    return viewings().stream().filter(record -> record.site().equals(site)).count();
  }

  private static List<ViewingRecord> viewings(String... options) {
    return lumen(
            0,
            "viewings",
            Stream.concat(Stream.of("--json"), Stream.of(options)).toArray(String[]::new))
        .lines()
        .map(line -> Json.read(line.getBytes(UTF_8), ViewingRecord.class))
        .toList();
  }

  private static HeadsetPlayer watching(String viewer) {
    return new Viewing(lumen(0, "ticket", "encore", viewer), cluster.address("s1"))
        .trust(cluster.authority())
        .startAt(Duration.ZERO, Duration.ZERO)
        .open();
  }

  private static void play(List<HeadsetPlayer> players, Callable<Boolean> until) {
    await()
        .until(
            () -> {
              players.forEach(player -> player.look(Pose.FRONT));
              return until.call();
            });
  }

  private static ConditionFactory await() {
    return Awaitility.await().pollInSameThread().ignoreExceptions().atMost(Duration.ofMinutes(2));
  }

  private static String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), status, command, arguments);
  }
}
