package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Outcome;
import com.lumendome.host.files.RestartWitness;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.TicketKeys;
import com.lumendome.lab.run.os.Children;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.control.ControlServer;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.system.cluster.Launched;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The control log in registrars' processes, and on their real disks. */
@Timeout(180)
class ControlLogIT {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;
  private final Children children = new Children();
  private final Map<String, Process> registrars = new HashMap<>();
  private ClusterFile cluster;
  private Node origin;
  private ControlLog log;

  @BeforeEach
  void foundWithTwoMembers() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    origin = new Node(folder.resolve("cluster.yaml"), "origin1", Role.ORIGIN);
    log = ControlServer.follow(origin);
    origin.start();
    start("registrar1", "registrar2");
    revoke("ann");
  }

  @AfterEach
  void stopAll() {
    children.close();
    origin.close();
  }

  @Test
  void aMemberThatIsRestoredFromABackupWaitsForTheOneThatHasTheRevocation() throws Exception {
    kill("registrar1");
    Path backup = folder.resolve("backup");
    FileUtils.copyDirectory(cluster.dataFolder("registrar1").toFile(), backup.toFile());
    start("registrar1", "registrar3");
    awaitStatus("registrar3 +registrar +ready");
    kill("registrar3");
    revoke("bob");
    kill("registrar1", "registrar2");
    FileUtils.copyDirectory(backup.toFile(), cluster.dataFolder("registrar1").toFile());

    start("registrar1", "registrar3");
    awaitStatus(
        "(?s)registrar1 [^\n]*NOT READY[^\n]*waits for registrar2\\. To.*log has no leader");
    assertThat(propose("cat")).isInstanceOf(Outcome.NotCommitted.class);

    start("registrar2");
    revoke("dan");
    assertThat(log.part(AccessState.KIND).revocations()).isEqualTo(3);
  }

  @Test
  void afterTwoDisksAreLostACommandRebuildsTheLogFromAFollower() throws Exception {
    String id = log.clusterId();
    kill("registrar1", "registrar2");
    FileUtils.deleteDirectory(cluster.dataFolder("registrar1").toFile());
    FileUtils.deleteDirectory(cluster.dataFolder("registrar2").toFile());
    FileUtils.touch(cluster.dataFolder("s2").resolve("control/log").toFile());
    start("registrar1", "registrar2", "registrar3");
    awaitStatus("(?s)(registrar[123] +registrar [^\n]*for s2[^\n]*lumen control rebuild.*){3}");

    assertThat(lumen("control", "rebuild", "cluster.yaml").exitsWith(3)).contains("--skip-silent");
    assertThat(lumen("control", "rebuild", "cluster.yaml", "--skip-silent").exitsWith(0))
        .contains("from origin1");
    revoke("bob");
    assertThat(log.part(AccessState.KIND).revocations()).isEqualTo(2);
    awaitStatus("log of cluster " + id + " is at index 10995");
  }

  @Test
  void aMemberTrustsItsDiskThoughAFileWasWrittenBesideItsLog() throws Exception {
    awaitStatus("registrar2 +registrar +ready");
    Path file = cluster.dataFolder("registrar2").resolve("control");
    Files.createFile(file.resolveSibling("access.json.merged"));

    kill("registrar2");
    start("registrar2");
    revoke("bob");
  }

  @Test
  void afterARebuildTheKeysThatCouldHaveSignedAreKeptForTheLongestAdvance() throws Exception {
    start("registrar3");
    awaitStatus("registrar3 +registrar +ready");
    lumen("control", "rebuild", "cluster.yaml", "--from", "origin1", "--skip-silent").exitsWith(0);
    assertThatAnOriginKeepsItsKeys();
  }

  @Test
  void theSameAfterAStartFromDisksThatMayBeImages() throws Exception {
    start("registrar3");
    awaitStatus("(?s)(registrar[123] +registrar +ready.*){3}");
    kill("registrar1", "registrar2", "registrar3");
    for (String id : registrars.keySet()) {
      reboot(id);
    }
    start("registrar1", "registrar2", "registrar3");
    assertThatAnOriginKeepsItsKeys();
  }

  @Test
  void afterAPowerCutTwoMembersCarryOutTheCommandThatStatusNames() throws Exception {
    start("registrar3");
    awaitStatus("(?s)(registrar[123] +registrar +ready.*){3}");
    kill("registrar1", "registrar2", "registrar3");
    for (String id : registrars.keySet()) {
      reboot(id);
    }
    start("registrar2", "registrar3");
    awaitStatus("waits for registrar1\\. [^\n]*'lumen control rebuild --skip-silent'");

    lumen("control", "rebuild", "cluster.yaml", "--skip-silent").exitsWith(0);
    revoke("bob");
    start("registrar1");
    awaitStatus("(?s)(registrar[123] +registrar +ready.*){3}");
    assertThat(log.part(AccessState.KIND).revocations()).isEqualTo(2);
    assertThat(lumen("control", "lost", "cluster.yaml").exitsWith(0)).contains("No lost change");
  }

  /** For a member that is stopped. */
  private void reboot(String id) throws IOException {
    new RestartWitness(cluster.dataFolder(id).resolve("control")).forget();
  }

  private void assertThatAnOriginKeepsItsKeys() throws IOException {
    String key = new TicketIssuer(origin.keys(), InstantSource.system()).keyId();
    String waiting = new TicketKeys(origin.keys(), InstantSource.system()).add(Duration.ofHours(1));
    long aYearOnS = Instant.now().plus(Duration.ofDays(373)).getEpochSecond();

    start("origin2");
    try (OperatorClient operator = new OperatorClient(cluster, PATIENCE)) {
      await()
          .atMost(PATIENCE)
          .until(
              new AccessClient(cluster, operator)::survey,
              it -> Math.min(it.keptUntilS(key), it.keptUntilS(waiting)) >= aYearOnS);
      assertThat(new AccessClient(cluster, operator).survey().signing())
          .containsEntry("origin2", key);
    }
  }

  @Test
  void aCancelNamesTheSiteThatHasNotConfirmedIt() throws Exception {
    cancelWhileSilent("s1");
  }

  @Test
  void andTheOriginThatCouldVouchForAStartingSite() throws Exception {
    cancelWhileSilent("origin2");
  }

  private void cancelWhileSilent(String node) throws Exception {
    origin.close();
    start("origin1");
    awaitStatus("origin1 +origin +ready");
    lumen("publish", "cluster.yaml", "encore", "--seconds", 2).exitsWith(0);
    lumen("showing", "schedule", "cluster.yaml", "encore", "--name", "gala", "--in-s", 500)
        .exitsWith(0);

    try (ServerSocket silent = new ServerSocket()) {
      silent.bind(cluster.member(node).address().resolve());
      assertThat(lumen("showing", "cancel", "cluster.yaml", "gala").exitsWith(3))
          .contains("gala is cancelled", "not confirmed by " + node);
    }
  }

  private Outcome propose(String viewer) {
    return new AccessChange.Revocation(List.of(RevocationKey.of(viewer))).proposeTo(log).join();
  }

  private void revoke(String viewer) {
    await().atMost(PATIENCE).until(() -> propose(viewer) instanceof Outcome.Committed);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> log.read().join() > 0);
  }

  private void awaitStatus(String pattern) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(lumen("status", "cluster.yaml").exitsWith(3)).containsPattern(pattern));
  }

  private Launched lumen(Object... arguments) throws IOException {
    return Launched.lumen(folder, arguments);
  }

  private void start(String... ids) {
    for (String id : ids) {
      List<String> command = NodeLauncher.command(cluster, folder.resolve("cluster.yaml"), id);
      registrars.put(
          id,
          children.start(
              new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT)));
    }
  }

  private void kill(String... ids) throws InterruptedException {
    for (String id : ids) {
      registrars.get(id).destroyForcibly().waitFor();
    }
  }
}
