package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.routing.HeardSite;
import com.lumendome.sample.Watch;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.MapText;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each node has its own folder, with its own keys and a cluster file that lists only s1. */
@Timeout(400)
class MapIT {
  @TempDir Path folder;
  private final Map<String, Launched> running = new HashMap<>();

  private ClusterFile layout;
  private Path file;
  private String firstText;

  @BeforeEach
  void startWithOneSite() throws IOException {
    int port = LocalCluster.freePorts(LocalCluster.ports(3));
    InProcess.lumen(folder, 0, "init", "--port=" + port, "--sites=3", "--byte-scale=0.01");
    file = folder.resolve("cluster.yaml");
    layout = ClusterFile.read(file);

    setSites(file, "{<s1>, link_mbps: 10000}");
    firstText = Files.readString(file);
    lumen(0, "publish", "encore", "--seconds=300");
    for (Member node : ClusterFile.read(file).members()) {
      start(node.id());
    }
    awaitStatus(0, "9 of 9");
  }

  @AfterEach
  void stop() {
    List.copyOf(running.keySet()).forEach(this::crash);
  }

  @Test
  void theFleetChangesUnderAViewerWithNoFileCopied() throws Exception {
    Path colleague = Files.writeString(folder.resolve("colleague.yaml"), firstText);
    InProcess.lumen(colleague, 0, "map pull");
    Launched ann = watch("ann", "s1");
    setSites(
        file,
        "{<s1>, link_mbps: 8000, neighbors: [s2]}, {<s2>, link_mbps: 10000, neighbors: [s1]}");
    assertThat(lumen(0, "map apply"))
        .contains("s1: link_mbps 10000.0 -> 8000.0", "s2: added", "Map 2 is in force at 9 of 10");
    start("s2");
    awaitStatus(0, "10 of 10");
    try (OperatorClient operator = new OperatorClient(layout, Duration.ofSeconds(10))) {
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(operator.get("origin1", HeardSite.PATH, HeardSite[].class))
                      .extracting(HeardSite::id)
                      .containsExactlyInAnyOrder("s1", "s2"));
    }
    crash("s1");
    awaitSharpAt("s2", ann);

    setSites(colleague, "{<s1>, link_mbps: 5000}");
    assertThat(InProcess.lumen(colleague, 2, "map apply")).contains("which has map 2 by now");
    assertThat(InProcess.lumen(colleague, 3, "status"))
        .containsPattern("s2 +edge +ready")
        .contains("going by the cluster's map 2");
    InProcess.lumen(colleague, 0, "map pull");
    assertThat(ClusterFile.read(colleague)).isEqualTo(ClusterFile.read(file));

    setSites(file, "{<s1>, link_mbps: 8000}");
    assertThat(lumen(2, "map apply")).contains("drain and stop them first: s2");
    setSites(file, "{<s2>, link_mbps: 1}");
    assertThat(lumen(2, "map apply")).contains("no viewer could be served");
    setSites(file, "{id: s1, link_mbps: 8000, edges: [{<s1>}, {<s3>}]}, {<s2>, link_mbps: 10000}");
    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(layout.member("s1").address().resolve());
      assertThat(lumen(2, "map apply")).contains("could overfill").endsWith("s1");
    }

    setSites(file, "{id: s2, link_mbps: 10000, region: north, edges: [{<s2>}, {<s3>}]}");
    assertThat(lumen(0, "map apply")).contains("s1: removed", "s3: added", "Map 3 is in force");
    start("s3");
    awaitStatus(0, "of the link of s2");
    crash("s2");
    awaitSharpAt("s3", ann);

    // Its file does not list it, and no node that it could ask is left.
    List.of("registrar1", "registrar2", "registrar3", "origin1", "origin2").forEach(this::crash);
    start("s2");
    awaitStatus(3, "Map 3 .* traces3, s2, s3");
  }

  @Test
  void aFileThatIsCopiedByHandChangesNoMapAndIsNamed() throws IOException {
    setSites(folder.resolve("s1/cluster.yaml"), "{<s1>, link_mbps: 7000}");
    awaitStatus(3, "s1 .*IGNORES AN EDIT: .* only after 'lumen map apply'");
    setSites(file, "{<s1>, link_mbps: 7000}");
    assertThat(lumen(3, "status"))
        .contains("from which the file differs; see 'lumen map apply'")
        .containsOnlyOnce("Map ")
        .containsPattern("Map 1 .* registrar1.* s1");

    lumen(0, "map apply");

    awaitStatus(0, "Map 2 .* s1");
  }

  private void setSites(Path in, String sites) throws IOException {
    MapText.setSites(in, layout, sites);
  }

  /** Sites run under {@code up}, as the systemd unit has it. */
  private void start(String id) throws IOException {
    Path machine = folder.resolve(id);
    if (Files.notExists(machine)) {
      lumen(0, "keys export", id, "--out=" + machine.resolve("keys"));
      Files.writeString(machine.resolve("cluster.yaml"), firstText);
      Files.createSymbolicLink(machine.resolve("shows"), folder.resolve("shows"));
    }
    Role role = layout.member(id).role();
    running.put(
        id, Launched.lumen(machine, role == Role.EDGE ? "up" : role.command(), "cluster.yaml", id));
  }

  private void crash(String id) {
    Launched node = running.remove(id);
    node.process().children().forEach(ProcessHandle::destroyForcibly);
    node.close();
  }

  private Launched watch(String viewer, String site) throws IOException, InterruptedException {
    String ticket = lumen(0, "ticket", "encore", viewer);
    List<String> command =
        Launched.java(
            Watch.class,
            ticket,
            layout.viewerUrl(layout.site(site)),
            folder.resolve("keys/public/ca.pem"));
    Launched player = Launched.start(new ProcessBuilder(command), folder);
    running.put(viewer, player);
    player.awaitOutput("segment 1:");
    return player;
  }

  private void awaitSharpAt(String site, Launched player) {
    awaitStatus(3, site + " +edge +ready .*viewers 1");
    int seen = player.output().length();
    // More segments than a player holds sharp tiles for.
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(
            () ->
                assertThat(player.output().substring(seen).lines())
                    .filteredOn(line -> line.matches(".*level [1-5] ahead.*"))
                    .hasSizeGreaterThan(5));
  }

  private void awaitStatus(int status, String pattern) {
    await()
        .atMost(Duration.ofSeconds(90))
        .pollInterval(Duration.ofMillis(500))
        .untilAsserted(() -> assertThat(lumen(status, "status")).containsPattern(pattern));
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
