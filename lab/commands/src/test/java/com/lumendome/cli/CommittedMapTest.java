package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.tickets.AccessChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster's map has origin2 and s2, which the operator's old file lacks. */
class CommittedMapTest {
  private static final String UNREAD = "the cluster's map cannot be read";

  @TempDir Path folder;
  private final Map<String, Node> nodes = new HashMap<>();
  private Path current;
  private Path old;
  private ClusterFile cluster;

  @BeforeEach
  void applyAMap() throws IOException {
    current = folder.resolve("cluster.yaml");
    int port = LocalCluster.freePorts(LocalCluster.ports(2));
    InProcess.lumen(folder, 0, "init", "--port=" + port, "--sites=2", "--byte-scale=0.01");
    cluster = ClusterFile.read(current);
    old = Files.writeString(folder.resolve("old.yaml"), withoutTheSeconds());
    start("registrar1", "registrar2");
    soon(() -> InProcess.lumen(current, 0, "map apply"));
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void withoutTheLogNoCommandSpeaksForEveryNode() throws IOException {
    start("traces1", "traces2", "traces3", "s1", "s2");
    soon(() -> InProcess.lumen(old, 0, "viewings"));
    soon(() -> assertThat(nodes.get("s1").lastMapHeard().version()).isOne());
    stop("registrar1", "registrar2");

    assertThat(InProcess.lumen(old, 3, "viewings")).contains(UNREAD).doesNotContain("has left");
    assertThat(InProcess.lumen(old, 3, "traces delete", "--viewer", "ann"))
        .contains(UNREAD, "Later uploads under that name will be refused")
        .doesNotContain("has left");
    assertThat(InProcess.lumen(old, 3, "keys retire-tickets")).contains("nothing was retired");
    assertThat(InProcess.lumen(old, 3, "traces forget", "--group", "a,b,c"))
        .contains("nothing was forgotten", UNREAD);
  }

  @Test
  void withoutTheLogASiteGivesTheMap() throws IOException {
    start("s1");
    stop("registrar1", "registrar2");

    assertThat(InProcess.lumen(old, 3, "status")).containsPattern("s2 +edge +DOWN");
    String out = "--out=" + folder.resolve("export");
    assertThat(InProcess.lumen(old, 0, "keys export", out)).contains("origin2", "s2");
    stop("s1");
    assertThat(InProcess.lumen(old, 0, "keys export", out)).contains("going by the file");
  }

  @Test
  void withoutTheLogRebuiltStoresAreRestoredOnlyOnTheOperatorsWord() throws IOException {
    String[] stores = {"traces1", "traces2", "traces3"};
    String backup = folder.resolve("backup").toString();
    start(stores);
    start("s1", "s2");
    soon(() -> InProcess.lumen(current, 0, "viewings"));
    InProcess.lumen(current, 0, "traces backup", "--out", backup);
    stop("registrar1", "registrar2");
    stop(stores);
    for (String store : stores) {
      PathUtils.deleteDirectory(cluster.dataFolder(store));
    }
    start(stores);

    soon(
        () ->
            assertThat(InProcess.lumen(old, 3, "traces restore", backup))
                .contains("nothing was restored", UNREAD));
    soon(() -> InProcess.lumen(old, 0, "traces restore", backup, "--despite-silent-sites"));
  }

  @Test
  void anEditThatWasNotAppliedHidesNoNodeFromARevocation() throws IOException {
    Path draft = Files.writeString(folder.resolve("draft.yaml"), withoutTheSeconds());

    assertThat(InProcess.lumen(draft, 3, "revoke", "--viewer", "ann"))
        .contains("Revoked the tickets", "were not asked: origin2, s2");
    assertThat(InProcess.lumen(old, 0, "revoke", "--viewer", "ann"))
        .contains("not reached: origin1, origin2, s1, s2");
  }

  @Test
  void theRegistrarsAloneNameARemovedSite() throws IOException {
    start("traces1", "traces2", "traces3");
    try (ControlClient log = new ControlClient(cluster)) {
      new AccessChange.SiteDisk("s7", true).proposeTo(log).join().orThrow();
    }

    soon(
        () ->
            assertThat(InProcess.lumen(current, 3, "traces delete", "--viewer", "ann"))
                .contains("the site s7 has left"));
  }

  private String withoutTheSeconds() throws IOException {
    return Files.readString(current)
        .replaceFirst("  - id: s2\n(    .*\n?)+", "")
        .replaceFirst(".*id: origin2.*\n", "")
        .replace("[s2]", "[]");
  }

  private static void soon(ThrowingRunnable holds) {
    await().atMost(Duration.ofSeconds(60)).untilAsserted(holds);
  }

  private void start(String... ids) throws IOException {
    for (String id : ids) {
      nodes.put(id, InProcess.start(current, id, cluster.member(id).role()));
    }
  }

  private void stop(String... ids) {
    Stream.of(ids).map(nodes::remove).forEach(Node::close);
  }
}
