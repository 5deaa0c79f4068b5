package com.lumendome.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.cluster.RestartRoute;
import com.lumendome.cli.cluster.StartChecks;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.DataFolder;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Privilege;
import com.lumendome.node.Node;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.peers.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code validate}, {@code restart} and {@code status} say of an edit that does not work. */
class RollOutTest {
  @TempDir Path folder;

  private Path file;
  private ClusterFile cluster;

  @BeforeEach
  void create() throws IOException {
    file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"viewers/s1.pem", "public/ticket-keys.json", "origin/ticket-signing.json"})
  void aKeyFileWithWhichANodeCannotStartIsNamed(String name) throws IOException {
    InProcess.lumen(file, 0, "validate");
    AtomicFiles.write(cluster.settings().keys().resolve(name), "damaged".getBytes(UTF_8));
    assertThat(InProcess.lumen(file, 2, "validate")).contains(name);
  }

  @Test
  void aLinkThatIsTooThinStopsTheRollOutAndTheRestart() throws IOException {
    try (Node site = new Node(file, "s1", Role.EDGE);
        OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      RestartRoute.addTo(site, file);
      site.start();
      set("link_mbps", "0.1");

      assertThat(InProcess.lumen(file, 2, "validate")).contains("at least 0.16");
      assertThatThrownBy(() -> client.call("s1", "POST", "/v1/restart", new byte[0]))
          .hasMessageContaining("at least 0.16");
    }
  }

  @Test
  void aFolderOfAnotherNodeStopsTheRollOutAndTheRestart() throws IOException {
    DataFolder.claim(cluster, "traces2").close();
    assertRestartIsRefused("id: traces1", "$0, data: data/traces2", "is the folder of traces2");
    assertThat(InProcess.lumen(file, 2, "validate")).contains("is the folder of traces2");
  }

  @Test
  void aGroupWithTwoNewStoresStopsTheRestart() throws IOException {
    assertRestartIsRefused("id: traces([23])", "id: new$1", "one store of a group at a time");
  }

  /** Asks the route's own check, since a restart that is granted would end this process. */
  private void assertRestartIsRefused(String pattern, String edited, String cause)
      throws IOException {
    try (Node store = new Node(file, "traces1", Role.TRACES)) {
      assertThat(store.dataFolder()).exists();
      StartChecks.checkRestart(store, cluster);
      AtomicFiles.write(file, Files.readString(file).replaceAll(pattern, edited).getBytes(UTF_8));
      assertThatThrownBy(() -> StartChecks.checkRestart(store, ClusterFile.read(file)))
          .hasMessageContaining(cause);
    }
  }

  @Test
  void statusFailsWhileASettingWaitsForARestart() throws IOException {
    List<Node> nodes = new ArrayList<>();
    try {
      for (Member member : cluster.members()) {
        nodes.add(new Node(file, member.id(), member.role()));
        nodes.getLast().start();
      }
      InProcess.lumen(file, 0, "status");
      set("cache_disk_mb", "77");
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(InProcess.lumen(file, 3, "status"))
                      .contains("not in force at these nodes: s1")
                      .doesNotContain("another cluster file"));
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void statusNamesTheNodesThatNewKeysHaveNotReached(@TempDir Path machine) throws IOException {
    Path machinesFile = Files.copy(file, machine.resolve("cluster.yaml"));
    Runnable copyKeys =
        () -> InProcess.lumen(file, 0, "keys export", "origin1", "--out", machine + "/keys");
    copyKeys.run();
    List<Node> nodes = new ArrayList<>();
    try {
      for (Member member : cluster.members()) {
        nodes.add(
            new Node(
                member.id().equals("origin1") ? machinesFile : file, member.id(), member.role()));
        nodes.getLast().start();
      }
      Membership origin = nodes.getFirst().membership();
      Path tokenFile = new Keys(cluster.settings().keys()).tokenFile(Privilege.TICKETS);
      String old = Files.readString(tokenFile).strip();
      assertThat(origin.privilegeOf(old)).contains(Privilege.TICKETS);

      InProcess.lumen(file, 0, "keys rotate-nodes");
      InProcess.lumen(file, 0, "keys rotate-operator", "--credential=tickets", "--keep-old");
      awaitStatus(
          3, "or another than this keys folder: origin1.", "this keys folder lists: origin1.");
      copyKeys.run();
      awaitStatus(0, "9 of 9");
      String fresh = Files.readString(tokenFile).strip();
      assertThat(List.of(old, fresh))
          .doesNotHaveDuplicates()
          .allMatch(it -> nodes.getFirst().membership().privilegeOf(it).isPresent());

      assertThat(InProcess.lumen(file, 0, "keys retire-operator", "--credential=tickets"))
          .contains("credentials: 1");
      awaitStatus(3, "this keys folder lists: origin1.");
      copyKeys.run();
      awaitStatus(0, "9 of 9");
      assertThat(nodes.getFirst().membership().privilegeOf(old)).isEmpty();
      assertThat(nodes.getFirst().membership().privilegeOf(fresh)).isPresent();

      InProcess.lumen(file, 0, "keys rotate-operator", "--keep-old");
      InProcess.lumen(file, 0, "keys rotate-operator", "--keep-old");
      awaitStatus(3, "9 of 9", "this keys folder lists: origin1.");
      InProcess.lumen(file, 0, "keys retire-operator");
      awaitStatus(3, "8 of 9", "UNKNOWN", "copy the keys");
      copyKeys.run();
      awaitStatus(0, "9 of 9");

      InProcess.lumen(file, 0, "keys rotate-tickets");
      awaitStatus(3, "9 of 9", "ticket key than this keys folder: origin1.");
      copyKeys.run();
      awaitStatus(0, "9 of 9");
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void viewingsDoesNotBlameTheSpellingWhileASiteIsSilent() {
    assertThat(InProcess.lumen(file, 3, "viewings", "--viewer=ann"))
        .contains("records are missing: s1")
        .doesNotContain("No viewings were found");
  }

  private void awaitStatus(int exitStatus, String... words) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(InProcess.lumen(file, exitStatus, "status")).contains(words));
  }

  private void set(String key, String value) throws IOException {
    String edited = Files.readString(file).replaceFirst(key + ": \\S+", key + ": " + value);
    AtomicFiles.write(file, edited.getBytes(UTF_8));
  }
}
