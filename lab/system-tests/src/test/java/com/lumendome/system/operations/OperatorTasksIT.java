package com.lumendome.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.Lumen;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.LastGoodCopy;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.media.Pose;
import com.lumendome.node.Node;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does to a running cluster, and what it then says. */
class OperatorTasksIT {
  private static final Duration WAIT = Duration.ofSeconds(90);

  @TempDir static Path folder;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LiveCluster.start(
            folder,
            60,
            text -> text.replace("neighbors: [s1]", "neighbors: [s1]\n    cache_disk_mb: 22"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void eachCredentialDoesItsOwnJobAndNoOther(@TempDir Path machines) throws IOException {
    Path monitor = machineWith("metrics-token", machines.resolve("monitor"));
    Path storefront = machineWith("tickets-token", machines.resolve("storefront"));

    InProcess.lumen(monitor, 0, "status");
    playing(InProcess.lumen(storefront, 0, "ticket", "encore", "eve")).close();
    assertThat(InProcess.lumen(storefront, 2, "revoke", "--viewer", "eve"))
        .contains("operator/token");
    Map<String, Privilege> needs =
        Map.of(
            "s1 GET /metrics",
            Privilege.METRICS,
            "s1 GET /v1/status",
            Privilege.METRICS,
            "origin1 GET /v1/shows",
            Privilege.TICKETS,
            "origin1 POST /v1/tickets",
            Privilege.TICKETS,
            "registrar1 POST /v1/control/propose?format=3",
            Privilege.OPERATOR,
            "registrar1 POST /v1/control/rebuild",
            Privilege.OPERATOR,
            "s1 DELETE /v1/drain",
            Privilege.OPERATOR,
            "traces1 GET /v1/traces",
            Privilege.OPERATOR,
            "traces1 POST /v1/traces/delete",
            Privilege.OPERATOR);
    for (Privilege held : Privilege.values()) {
      String token = token(held);
      needs.forEach(
          (request, needed) ->
              assertThat(refusal(token, request))
                  .as("%s with %s", request, held)
                  .isEqualTo(
                      held == Privilege.OPERATOR
                              || held == needed
                              || (held == Privilege.REPORTS && needed == Privilege.METRICS)
                          ? 0
                          : 403));
    }

    String old = token(Privilege.METRICS);
    lumen(0, "keys rotate-operator", "--credential", "metrics");
    await().atMost(WAIT).until(() -> refusal(old, "s1 GET /metrics") == 401);
    assertThat(refusal(token(Privilege.METRICS), "s1 GET /metrics")).isZero();
    assertThat(refusal(token(Privilege.OPERATOR), "s1 GET /metrics")).isZero();
  }

  @Test
  void statusNamesTheNodesWhoseFileDiffersInAnythingButCommentsAndFolders(@TempDir Path other)
      throws IOException {
    Path file = machineWith("token", other);
    Files.writeString(
        file, Files.readString(file).replace("data: data ", "data: elsewhere") + "# a comment\n");
    assertThat(InProcess.lumen(file, 0, "status"))
        .containsPattern(
            "s1 +edge +ready +\\S+ +"
                + Node.VERSION
                + " +"
                + ClusterFile.read(file).settingsDigest());

    Files.writeString(
        file, Files.readString(file).replace("ticket_life_s: 3600", "ticket_life_s: 60"));
    assertThat(InProcess.lumen(file, 3, "status"))
        .contains("another cluster file: origin1, origin2");
  }

  @Test
  void aTypoStopsNeitherStatusNorDrainNorRevoke() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    String good = Files.readString(file);
    AtomicFiles.write(file, good.replace("ticket_life_s", "ticket_lfie_s").getBytes(UTF_8));
    try {
      assertThat(lumen(2, "status"))
          .contains("unknown key 'ticket_lfie_s'", "10 of 10 nodes are ready");
      assertThat(lumen(0, "drain", "s2", "--undo"))
          .contains("ticket_lfie_s", "takes viewers again");
      assertThat(lumen(0, "revoke", "--viewer", "fay")).contains("Revoked");
      assertThat(lumen(2, "validate")).contains("ticket_lfie_s");
      try (OperatorClient client =
          new OperatorClient(new LastGoodCopy(file).read().orElseThrow(), WAIT)) {
        assertThatThrownBy(() -> client.call("s1", "POST", "/v1/restart", new byte[0]))
            .hasMessageContaining("ticket_lfie_s");
      }
    } finally {
      AtomicFiles.write(file, good.getBytes(UTF_8));
    }
    awaitAllWell(); // The nodes look at the file only once a second.
  }

  @Test
  void aDrainOutlastsACrashButNotARestartAndTheLogTellsTheStory() throws Exception {
    lumen(0, "drain", "s2");
    await().atMost(WAIT).until(() -> Files.exists(folder.resolve("data/s2/draining")));
    cluster.kill("s2");
    cluster.up().awaitOutput("still drained");
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(AssertionError.class)
        .until(() -> lumen(3, "status").matches("(?s).*s2 +edge +NOT READY[^\\n]*draining.*"));
    assertThat(lumen(3, "restart")).contains("nothing was restarted", "s2");

    assertThat(lumen(0, "restart", "origin1", "s2"))
        .containsSubsequence("origin1 is ready", "s2 is ready");

    awaitAllWell();
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(cluster.up().output())
                    .containsPattern("s2 .*draining 0 viewers, since the operator asks")
                    .containsPattern("s1 .*lost s2")
                    .containsPattern("s1 .*s2 answers again")
                    .contains("origin1 ended with status 0"));
  }

  @Test
  void aRefundEndsOneShowAndLeavesTheViewersOthers() throws InterruptedException {
    lumen(0, "publish", "refunded", "--seconds", "40");
    String kept = lumen(0, "ticket", "encore", "gus");
    try (HeadsetPlayer player = playing(lumen(0, "ticket", "refunded", "gus"))) {
      String said = lumen(0, "revoke", "--viewer", "gus", "--show", "refunded");
      await()
          .pollInSameThread()
          .atMost(WAIT)
          .untilAsserted(() -> assertThatThrownBy(player::frame).hasMessageContaining("revoked"));
      cluster
          .up()
          .awaitOutput(
              "revoked " + said.replaceAll("(?s).*Logs say (viewer \\w+).*", "$1") + " in show ");
    }
    playing(kept).close();
    playing(lumen(0, "ticket", "refunded", "gus")).close();
  }

  /** Each version takes 9 MB, and the disk cache of s2 holds 22. */
  @Test
  void warmingKnowsWhichVersionsHaveTicketsAndPushesNothingOutUnasked() {
    String sold =
        lumen(0, "publish", "gala", "--seconds", "10", "--seed", "1").lines().toList().getLast();
    lumen(0, "ticket", "gala", "hal");
    assertThat(lumen(0, "publish", "gala", "--seconds", "10", "--seed", "2"))
        .contains("earlier version " + sold);
    lumen(0, "publish", "late", "--seconds", "10");

    lumen(0, "warm", "gala", "s2");
    assertThat(lumen(3, "warm", "late", "s2")).contains("no room beside", "gala", "--replace");
    assertThat(lumen(0, "warm").lines().filter(line -> line.matches("s2 +gala +100% .*")))
        .hasSize(2)
        .anyMatch(line -> line.endsWith(sold));

    assertThat(lumen(0, "warm", "late", "s2", "--replace")).contains("s2 gives up show");
    assertThat(lumen(0, "warm")).containsPattern("s2 +late +100%");
  }

  @Test
  void aFileIsCheckedAndEveryMachinesKeysExportedWithNoNode(@TempDir Path draft)
      throws IOException {
    Path file = draft.resolve("cluster.yaml");
    assertThat(Lumen.commandLine().execute("init", draft.toString(), "--sites", "3")).isZero();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("neighbors: [s2, s3]", "neighbors: [s2]")
            .replace("127.0.0.1:7112", "10.0.0.3:7112"));
    assertThat(InProcess.lumen(file, 2, "validate"))
        .contains("certificate of s3 is not for 10.0.0.3");

    InProcess.lumen(file, 0, "keys rotate-nodes", "s3");
    assertThat(InProcess.lumen(file, 0, "validate"))
        .containsPattern("s1 +2000 +6501 +19 min .* at most 60% full\\n")
        .containsPattern("s3 .* at most 80% full; ONE-WAY: s1 does not");
    InProcess.lumen(file, 0, "keys export", "--out", draft + "/out");
    assertThat(draft.resolve("out/10.0.0.3/nodes").toFile().list()).containsExactly("s3.pem");
    assertThat(draft.resolve("out/10.0.0.3/origin")).doesNotExist();
    assertThat(draft.resolve("out/127.0.0.1/nodes").toFile().list()).hasSize(10);
  }

  private static void awaitAllWell() {
    await().atMost(WAIT).untilAsserted(() -> lumen(0, "status"));
  }

  private static Path machineWith(String token, Path machine) throws IOException {
    for (String file : List.of("cluster.yaml", "keys/public/ca.pem", "keys/operator/" + token)) {
      Files.createDirectories(machine.resolve(file).getParent());
      Files.copy(folder.resolve(file), machine.resolve(file));
    }
    return machine.resolve("cluster.yaml");
  }

  private static String token(Privilege privilege) throws IOException {
    return Files.readString(new Keys(folder.resolve("keys")).tokenFile(privilege)).strip();
  }

  /** 401, 403, or 0 if the credential is taken. A request with no body then fails for that. */
  private static int refusal(String token, String request) {
    String[] words = request.split(" ", -1);
    try (OperatorClient client =
        new OperatorClient(
            ClusterFile.read(folder.resolve("cluster.yaml")),
            token,
            new Keys(folder.resolve("keys")).authorities(),
            WAIT)) {
      client.call(words[0], words[1], words[2], new byte[0]);
      return 0;
    } catch (HttpError e) {
      return e.status() == 400 ? 0 : e.status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HeadsetPlayer playing(String ticket) {
    HeadsetPlayer player =
        new Viewing(ticket, cluster.address("s1")).trust(cluster.authority()).open();
    player.look(Pose.FRONT);
    await().pollInSameThread().atMost(WAIT).until(() -> player.frame().isPresent());
    return player;
  }

  private static String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), status, command, arguments);
  }
}
