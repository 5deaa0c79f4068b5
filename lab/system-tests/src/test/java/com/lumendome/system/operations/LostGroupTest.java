package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Pose;
import com.lumendome.node.NodeStatus;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.seats.SeatMap;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A whole site on sockets, while a second group of registrars is added and the first is lost. */
class LostGroupTest {
  private static final String[] FIRST = {"registrar1", "registrar2", "registrar3"};
  private static final String[] SECOND = {"r0", "r1", "r2"};

  @TempDir Path folder;
  private final List<HeadsetPlayer> players = new ArrayList<>();

  @AfterEach
  void stop() {
    players.forEach(HeadsetPlayer::close);
  }

  @Test
  void aSiteGrantsOnlyUnderTheLogsGroupsAndThenWithoutTheFirst() throws IOException {
    try (InProcessCluster nodes = InProcessCluster.madeByInit(folder, 1)) {
      nodes.lumen(0, "publish", "encore", "--seconds=600");
      nodes.start(FIRST);
      nodes.start("origin1", "s1");
      addGroup(nodes);
      ClusterFile cluster = nodes.cluster();
      soon(() -> assertThat(status(cluster).path("problem").isString()).isFalse());
      for (int group : List.of(0, 1, 1)) {
        String viewer =
            IntStream.iterate(100 * players.size(), it -> it + 1)
                .mapToObj(it -> "v" + it)
                .filter(it -> SeatMap.of(cluster).groupOf(it) == group)
                .findFirst()
                .orElseThrow();
        String ticket = nodes.lumen(0, "ticket", "encore", viewer).lines().toList().getLast();
        players.add(
            new Viewing(ticket, cluster.viewerUrl(cluster.site("s1")))
                .trust(folder.resolve("keys/public/ca.pem"))
                .open());
        players.getLast().look(Pose.FRONT);
      }
      awaitSeated(cluster, 3);

      // The first group still answers under the old list, so only the log can stop the site.
      assertThat(nodes.lumen(3, "map apply")).contains("needs a restart of s1");
      awaitSeated(cluster, 0);

      for (String id : List.of("registrar1", "registrar2", "registrar3", "s1")) {
        nodes.stop(id);
        nodes.start(id);
      }
      nodes.start(SECOND);
      awaitSeated(cluster, 3);

      nodes.stop(FIRST);
      soon(
          () ->
              assertThat(status(cluster).path("warnings").toString())
                  .contains("some viewers get only base layer"));
      awaitSeated(cluster, 2);
      assertThat(status(cluster).path("problem").isString()).isFalse();
    }
  }

  private static void addGroup(InProcessCluster nodes) throws IOException {
    soon(() -> assertThat(nodes.node("s1").lastMapHeard().isWhole()).isTrue());
    int port = LocalCluster.freePorts(3);
    String group =
        IntStream.range(0, 3)
            .mapToObj(i -> "{id: r%d, address: '127.0.0.1:%d'}".formatted(i, port + i))
            .collect(Collectors.joining(", ", "\n  - members: [", "]\ntrace_groups:"));
    Files.writeString(
        nodes.file(), Files.readString(nodes.file()).replaceFirst("\n+trace_groups:", group));
    nodes.lumen(0, "keys issue");
  }

  private static void awaitSeated(ClusterFile cluster, int seated) {
    soon(
        () -> {
          JsonNode site = status(cluster).path("detail");
          assertThat(List.of(site.path("viewers").asInt(), site.path("seated").asInt()))
              .containsExactly(3, seated);
        });
  }

  private static JsonNode status(ClusterFile cluster) throws IOException {
    try (OperatorClient client = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      return client.get("s1", NodeStatus.PATH, JsonNode.class);
    }
  }
}
