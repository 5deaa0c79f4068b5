package com.lumendome.tickets;

import static com.lumendome.control.history.LogPosition.GENERATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.state.MemoryLog;
import com.lumendome.tickets.AccessClient.Delivery;
import com.lumendome.tickets.AccessRoutes.Summary;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessClientTest {
  private static final Duration WAIT = Duration.ofSeconds(30);

  /** Time for the wrong thing to happen. The right outcome does not depend on it. */
  private static final Duration CHANCE = Duration.ofSeconds(1);

  @TempDir Path folder;

  @Test
  void aNodeIsNotCalledStoppedIfItStartedBeforeTheOthersHadTheChange() throws IOException {
    try (TestCluster cluster = new TestCluster(folder);
        Node late = new Node(cluster.path, "origin1", Role.ORIGIN)) {
      new NodeAccess(late, new MemoryLog());
      cluster
          .start("s1")
          .routes()
          .post(
              AccessRoutes.CONFIRM_PATH,
              Access.OPERATOR,
              _ -> {
                await().pollDelay(CHANCE).atMost(WAIT).until(() -> true);
                late.start();
                return Response.json(new AccessRoutes.Confirmation(0, null));
              });

      Delivery delivery = confirm(cluster);

      assertThat(delivery.down()).containsExactly("origin2", "s2");
      assertThat(delivery.inDoubt()).singleElement().asString().contains("origin1", "not reached");
    }
  }

  /** A bare node lacks the route, just as one of version 0.5.0 does. */
  @Test
  void aNodeThatRefusesToConfirmIsNamed() throws IOException {
    try (TestCluster cluster = new TestCluster(folder)) {
      cluster.start("s2");

      assertThat(confirm(cluster).inDoubt()).containsExactly("s2: no such path");
    }
  }

  @Test
  void noKeyIsFreeWhileTheOriginsHaveYetToFollowARebuiltLog() throws IOException {
    Summary idle = new Summary(true, 9, Map.of(), Set.of(), Instant.now(), "2-00000000", List.of());
    try (TestCluster cluster = new TestCluster(folder);
        OperatorClient operator = new OperatorClient(cluster.file, WAIT)) {
      for (String origin : List.of("origin1", "origin2")) {
        cluster
            .start(origin)
            .routes()
            .get(AccessRoutes.SUMMARY_PATH, Access.OPERATOR, _ -> Response.json(idle));
      }
      AccessClient origins = new AccessClient(cluster.file, operator);

      assertThat(origins.surveyAt(GENERATION - 1).mayHaveTickets("1-00000000")).isFalse();
      assertThat(origins.surveyAt(GENERATION).mayHaveTickets("1-00000000")).isTrue();
    }
  }

  private static Delivery confirm(TestCluster cluster) {
    try (OperatorClient operator = new OperatorClient(cluster.file, WAIT)) {
      return new AccessClient(cluster.file, operator).confirm(9, List.of());
    }
  }
}
