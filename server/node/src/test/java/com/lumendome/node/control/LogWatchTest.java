package com.lumendome.node.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.replica.LogHealth;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.TestCluster;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node says while the control log's thread or disk hangs. */
class LogWatchTest {
  private static final LogHealth LEADS = new LogHealth(7, true, true, null, false, false, null);

  @TempDir Path folder;
  @AutoClose private TestCluster cluster;
  @AutoClose private Node node;
  @AutoClose private LogWatch watch;
  private CompletableFuture<LogHealth> answer = completedFuture(LEADS);
  private CompletableFuture<Boolean> write = completedFuture(true);

  private void start(String id) throws Exception {
    cluster = new TestCluster(folder);
    node = new Node(cluster.path, id, cluster.file.member(id).role());
    watch = new LogWatch(node, LEADS, () -> answer, () -> write);
    node.start();
    assertThat(statusAfterAWhile().problem()).isNull();
  }

  private NodeStatus statusAfterAWhile() throws IOException {
    for (int look = 0; look < 2 * LogWatch.PATIENCE_LOOKS; look++) {
      watch.look();
    }
    try (OperatorClient client = new OperatorClient(cluster.file, Duration.ofSeconds(30))) {
      return client.get(node.id(), NodeStatus.PATH, NodeStatus.class);
    }
  }

  @Test
  void aLeaderWhoseThreadHangsIsNotReadyAndDoesNotClaimToLead() throws Exception {
    start("registrar1");
    answer = new CompletableFuture<>();
    for (int look = 0; look <= LogWatch.LEADER_LOOKS; look++) {
      watch.look();
    }
    assertThat(node.metrics().get("lumen.control.leads").gauge().value()).isZero();
    assertThat(statusAfterAWhile().problem()).contains("does not answer");
    answer.complete(LEADS);
    assertThat(statusAfterAWhile().problem()).isNull();
    assertThat(node.metrics().get("lumen.control.leads").gauge().value()).isOne();
  }

  @Test
  void anIdleMemberFindsOutThatItsDiskHangsOrFails() throws Exception {
    start("registrar1");
    write = new CompletableFuture<>();
    assertThat(statusAfterAWhile().problem()).contains("a write hangs");
    write.complete(true);
    assertThat(statusAfterAWhile().problem()).isNull();
    write = failedFuture(new IOException("Read-only file system"));
    assertThat(statusAfterAWhile().problem()).contains("Read-only file system");
  }

  @Test
  void aFollowerWhoseDiskHangsOnlyWarns() throws Exception {
    start("s1");
    write = new CompletableFuture<>();
    NodeStatus status = statusAfterAWhile();
    assertThat(status.problem()).isNull();
    assertThat(status.warnings()).containsExactly("the control log's disk fails: a write hangs");
  }

  @Test
  void aTraceStoreIsReadyWithoutTheLogButNotWhileItRejectsIt() throws Exception {
    start("traces1");
    answer = completedFuture(new LogHealth(7, false, false, "no leader", true, false, null));
    assertThat(statusAfterAWhile().problem()).isNull();
    assertThat(statusAfterAWhile().warnsOfLog()).isTrue();

    answer = completedFuture(new LogHealth(7, false, false, "it has parted", true, true, null));
    assertThat(statusAfterAWhile().problem()).contains("it has parted");
  }
}
