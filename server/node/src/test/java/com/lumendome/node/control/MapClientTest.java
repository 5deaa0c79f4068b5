package com.lumendome.node.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.MapEdition;
import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.state.map.MapClient;
import com.lumendome.state.map.MapQuestions;
import com.lumendome.state.map.MapState;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapClientTest {
  @Test
  void aStartingNodeDoesNotGoByOneRegistrarThatLags(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        Node lagging = new Node(cluster.path, "registrar1", Role.REGISTRAR);
        Node current = new Node(cluster.path, "registrar3", Role.REGISTRAR)) {
      serveMap(lagging, 1, Duration.ZERO);
      serveMap(current, 2, Duration.ofMillis(200));

      // On a slow machine the first answers may come after the node has stopped waiting.
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(List.of(versionAtStart(cluster), versionAtStart(cluster)))
                      .containsOnly(2));
    }
  }

  @Test
  void aMapIsGivenUpOnlyIfAReadOfTheLogLacksIt(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        Node lagging = new Node(cluster.path, "registrar1", Role.REGISTRAR);
        OperatorClient client = new OperatorClient(cluster.file, Duration.ofSeconds(30))) {
      MapEdition second = new MapEdition("c", 2, 2, "");
      MapEdition third = new MapEdition("c", 3, 3, "");
      lagging
          .routes()
          .get(
              MapQuestions.CURRENT,
              Access.NODE_OR_METRICS,
              _ -> Response.json(new MapState.Editions(second, second, List.of())));
      serveMap(lagging, 1, Duration.ZERO);

      assertThat(MapClient.latest(client, cluster.file, 0, second)).isEqualTo(second);
      assertThat(MapClient.latest(client, cluster.file, 0, third)).isEqualTo(second);
    }
  }

  private static int versionAtStart(TestCluster cluster) {
    return MapClient.atStart(cluster.file, "s1", cluster.path).version();
  }

  private static void serveMap(Node node, int version, Duration delay) throws IOException {
    MapEdition map = new MapEdition("c", version, version, MapEdition.pack(node.cluster()));
    node.routes()
        .get(
            MapQuestions.PATH,
            Access.NODE_OR_METRICS,
            _ -> {
              Thread.sleep(delay);
              return Response.json(new MapState.Editions(map, map, List.of()));
            });
    node.start();
  }
}
