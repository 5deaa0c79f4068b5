package com.lumendome.node.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.Tally;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.client.LocalFolders;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log over real sockets, TLS and files. */
class ControlServerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  @TempDir Path folder;

  /** The real parts refuse it, but only after it has been committed. */
  private static Outcome proposeNonsense(Proposer log) {
    return log.propose(Tally.KIND, new byte[Proposer.MAX_CHANGE_BYTES]).join();
  }

  private static ControlLog start(TestCluster cluster, String id, List<Node> nodes)
      throws IOException {
    Node node = new Node(cluster.path, id, cluster.file.member(id).role());
    nodes.add(node);
    ControlLog log =
        id.startsWith("registrar")
            ? ControlServer.holdIfInFirstGroup(node).orElseThrow()
            : ControlServer.follow(node);
    node.start();
    return log;
  }

  private static void assertRefused(
      TestCluster cluster, String token, String node, LogCall<?, ?> call, int status) {
    Keys keys = new Keys(cluster.file.settings().keys());
    try (OperatorClient client =
        new OperatorClient(cluster.file, token, keys.authorities(), PATIENCE)) {
      assertThatThrownBy(
              () -> client.call(node, "POST", call.path(), new byte[0]),
              "%s at %s",
              call.name(),
              node)
          .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(status));
    }
  }

  @Test
  void twoMembersFoundALogThatALateSiteFollowsAndOnlyTheOperatorChanges() throws Exception {
    List<Node> nodes = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(folder);
        ControlClient operator = new ControlClient(cluster.file)) {
      ControlLog origin = start(cluster, "origin1", nodes);
      start(cluster, "registrar1", nodes);
      start(cluster, "registrar2", nodes);
      await().atMost(PATIENCE).until(origin::caughtUp);
      for (int i = 0; i < 6; i++) {
        await().atMost(PATIENCE).until(() -> proposeNonsense(operator) instanceof Outcome.Refused);
      }
      long index = origin.index();

      ControlLog site = start(cluster, "s1", nodes);
      ControlLog third = start(cluster, "registrar3", nodes);
      await().atMost(PATIENCE).until(() -> site.caughtUp() && third.caughtUp());
      assertThat(site.index()).isGreaterThanOrEqualTo(index);
      assertThat(site.clusterId()).hasSize(16).isEqualTo(third.clusterId());

      assertThatThrownBy(
              () ->
                  nodes
                      .get(3)
                      .client()
                      .post("registrar1", LogCall.RAFT.path(), new byte[0], 30_000)
                      .join())
          .cause()
          .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(403));
      Keys keys = nodes.getFirst().keys();
      String seller = keys.token(Privilege.TICKETS).orElseThrow();
      String operatorToken = keys.tokenFor(Privilege.OPERATOR);
      for (LogCall<?, ?> call :
          List.of(LogCall.PROPOSE, LogCall.READ, LogCall.REBUILD, LogCall.STANDING)) {
        assertRefused(cluster, seller, "registrar1", call, 403);
        assertRefused(cluster, "none", "registrar1", call, 401);
      }
      for (String token : List.of(operatorToken, seller, "none")) {
        for (LogCall<?, ?> call : List.of(LogCall.RAFT, LogCall.HALT, LogCall.ADOPT)) {
          assertRefused(cluster, token, "registrar1", call, 403);
        }
        for (String node : List.of("registrar1", "origin1", "s1")) {
          assertRefused(cluster, token, node, LogCall.FEED, 403);
          assertRefused(cluster, token, node, LogCall.PIECE, 403);
        }
      }

      try (Node twin = new Node(cluster.path, "registrar1", Role.REGISTRAR)) {
        assertThat(ControlServer.holdIfInFirstGroup(twin)).as("a second process's share").isEmpty();
      }

      nodes.get(1).close();
      nodes.get(2).close();
      assertThatThrownBy(() -> proposeNonsense(operator).orThrow())
          .isInstanceOf(LogUnavailableException.class)
          .hasMessageContaining("Nothing was changed");
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void aStoppedSiteWithACopyKeepsTheMembersFromFoundingASecondLog() throws Exception {
    List<Node> nodes = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(folder);
        ControlClient operator = new ControlClient(cluster.file)) {
      FileUtils.touch(cluster.file.dataFolder("s1").resolve("control/log").toFile());
      start(cluster, "registrar1", nodes);
      start(cluster, "registrar2", nodes);
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(proposeNonsense(operator))
                      .asString()
                      .contains("waits for s1. To start"));
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void onlyANodeOfThisMachineIsAnsweredForByItsFolder() throws IOException {
    LogPosition some = new LogPosition("c", 1, 5, 5);
    Map<String, LogStanding> empty = Map.of("registrar2", LogStanding.EMPTY);
    Map<String, LogStanding> withCopy =
        Map.of(
            "registrar2",
            new LogStanding(some, List.of(), false, 1, "", null, null, null, null, null));
    try (TestCluster cluster = new TestCluster(folder)) {
      LocalFolders near = new LocalFolders(cluster.file);
      assertThat(near.isBlank("s1", empty)).isTrue();
      assertThat(near.isBlank("s1", withCopy)).as("from a container").isFalse();
      Files.writeString(
          cluster.path, Files.readString(cluster.path).replace("127.0.0.1", "203.0.113.1"));
      LocalFolders afar = new LocalFolders(ClusterFile.read(cluster.path));
      assertThat(afar.isBlank("s1", empty)).isFalse();

      // A member with another address turns out to share this disk.
      FileUtils.touch(cluster.file.dataFolder("registrar2").resolve("control/log").toFile());
      assertThat(afar.isBlank("s1", empty)).isTrue();
      assertThat(afar.isBlank("s1", withCopy)).isFalse();
      assertThat(afar.isBlank("traces1", withCopy)).isTrue();
    }
  }
}
