package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.system.cluster.InProcess;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * How a roll-out goes on, stops and resumes. Each node is a stand-in, whose file in the folder has
 * a line with the version for each of its restarts.
 */
class FleetRollOutTest {
  @TempDir Path folder;

  private final List<HttpServer> servers = new ArrayList<>();
  private final Set<String> unready = ConcurrentHashMap.newKeySet();
  private final Set<String> downUntilStarted = ConcurrentHashMap.newKeySet();
  private Path file;
  private ClusterFile cluster;

  @BeforeEach
  void start() throws IOException {
    file = folder.resolve("cluster.yaml");
    LocalCluster.create(file, 10);
    Files.writeString(file, Files.readString(file).replace("security: tls", "security: plain"));
    cluster = ClusterFile.read(file);
    for (Member node : cluster.members()) {
      Files.createFile(folder.resolve(node.id()));
      servers.add(
          HttpServer.create(
              node.address().resolve(), 0, NodeStatus.PATH, it -> answer(node.id(), it)));
      servers.getLast().start();
    }
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anUpgradeStopsAtAWrongVersionAndThenGoesOnWithTheRest() throws IOException {
    String spoiled = "[ $NODE = s5 ] && v=0.6.1 || v=" + Node.VERSION + "; " + startWith("$v");

    assertThat(InProcess.lumen(file, 3, "upgrade nodes", "--with", spoiled, "--json"))
        .contains("s5: it came back with version 0.6.1", "\"failed\":{\"s5\":", "[\"s2\",\"s5\"]");
    assertThat(restarted())
        .containsExactly(
            "registrar1",
            "registrar2",
            "registrar3",
            "traces1",
            "traces2",
            "traces3",
            "s1",
            "s2",
            "s5");

    assertThat(InProcess.lumen(file, 0, "upgrade nodes", "--with", startWith(Node.VERSION)))
        .contains("Every node runs");
    for (Member node : cluster.members()) {
      assertThat(restartsOf(node.id()))
          .hasSize(node.id().equals("s5") ? 2 : 1)
          .endsWith(Node.VERSION);
    }
  }

  @Test
  void aRestartStopsAtAFailedCommandAndSaysHowToGoOn() throws Exception {
    String failing =
        "[ $ROLE != traces ] || { echo no route to $HOST; exit 7; }; " + startWith("0.6.1");

    String said = InProcess.lumen(file, 3, "restart", "--with", failing);

    assertThat(said)
        .contains("traces1: its command exited with 7: no route to 127.0.0.1", "--since");
    assertThat(restarted()).containsExactly("registrar1", "registrar2", "registrar3");
    String aMinuteAgo = Instant.now().minusSeconds(60).toString();
    assertThat(InProcess.lumen(file, 0, "restart", "--since", aMinuteAgo, "--dry-run"))
        .containsPattern("Wave 1 of \\d+: traces1")
        .doesNotContain("registrar");
  }

  @Test
  void aSkippedMemberDoesNotCostItsGroupTheMajority() {
    unready.add("traces3");
    assertThat(InProcess.lumen(file, 3, "restart", "--with", startWith("0.6.1")))
        .contains("nothing was restarted", "traces3");

    assertThat(
            InProcess.lumen(
                file,
                3,
                "restart",
                "--with",
                startWith("0.6.1"),
                "--skip=traces3",
                "--timeout-s=5"))
        .contains("stopped before traces1", "not ready: traces3");
    assertThat(restarted()).containsExactly("registrar1", "registrar2", "registrar3");
  }

  @Test
  void aSiteIsNotRestartedWhileAllItsNeighborsAreDown() {
    unready.addAll(List.of("s2", "s10"));

    assertThat(
            InProcess.lumen(
                file, 3, "restart", "--with", startWith("0.6.1"), "--skip=s2,s10", "--timeout-s=5"))
        .contains("stopped before s1");
    assertThat(restarted()).doesNotContain("s1");
  }

  @Test
  void theOperatorsCommandStartsANamedNodeThatIsDown() {
    downUntilStarted.add("s3");

    assertThat(InProcess.lumen(file, 0, "restart", "s3", "--with", startWith("0.6.1")))
        .contains("s3 is ready");
    assertThat(restarted()).containsExactly("s3");
  }

  @Test
  void badOptionsRestartNothing() {
    InProcess.lumen(file, 2, "restart", "--at-once=0");
    InProcess.lumen(file, 2, "restart", "--skip=nobody");
    InProcess.lumen(file, 2, "upgrade nodes", "--skip=s1", "--finish", "--with", startWith("1"));
    assertThat(restarted()).isEmpty();
  }

  private String startWith(String version) {
    return "echo %s >> %s/$NODE".formatted(version, folder);
  }

  private List<String> restarted() {
    return cluster.members().stream()
        .map(Member::id)
        .filter(id -> folder.resolve(id).toFile().length() > 0)
        .toList();
  }

  private List<String> restartsOf(String id) throws IOException {
    return Files.readAllLines(folder.resolve(id));
  }

  private void answer(String id, HttpExchange exchange) throws IOException {
    List<String> restarts = restartsOf(id);
    if (restarts.isEmpty() && downUntilStarted.contains(id)) {
      exchange.close();
      return;
    }
    byte[] body =
        Json.write(
            new NodeStatus(
                id,
                "",
                restarts.size(),
                restarts.isEmpty() ? 1_000 : 0,
                unready.contains(id) ? "it is unwell" : null,
                null,
                null,
                List.of(),
                restarts.isEmpty() ? "0.6.1" : restarts.getLast(),
                "",
                NodeStatus.MapUsed.of(cluster),
                null,
                null,
                Map.of()));
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
