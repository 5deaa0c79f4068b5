package com.lumendome.tickets;

import static com.lumendome.control.history.LogPosition.GENERATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlView;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Generation;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.state.MemoryLog;
import com.lumendome.tickets.AccessClient.Delivery;
import com.lumendome.tickets.AccessRoutes.Summary;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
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
                return Response.json(new AccessRoutes.Confirmation(0, null, null));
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
  void aNodeThatHasComeAsFarOnALostBranchConfirmsNothing() throws IOException {
    LogWorld world = LogWorld.founded(1);
    world.run(500);
    Map<String, SimulatedDisk> backup = world.backUp(LogWorld.ALL);
    world.restartAllFrom(backup);
    LongStream.range(0, 20).forEach(world::commit);
    ControlView lost = world.log("r1").state;
    world.restartAllFrom(backup);
    long index = world.commit(1);
    world.run(500);
    Ancestry.EntryName entry = world.log("r1").lastEntry();
    assertThat(lost.index()).isGreaterThan(entry.index());

    try (TestCluster cluster = new TestCluster(folder);
        Node left = new Node(cluster.path, "s1", Role.EDGE);
        Node following = new Node(cluster.path, "s2", Role.EDGE);
        OperatorClient operator = new OperatorClient(cluster.file, WAIT)) {
      new NodeAccess(left, frozenAt(lost));
      new NodeAccess(following, frozenAt(world.log("r1").state));
      left.start();
      following.start();

      assertThat(
              new AccessClient(cluster.file, operator).confirm(entry, index, List.of()).inDoubt())
          .singleElement()
          .asString()
          .contains("s1", "has parted");
    }
  }

  /** The copy of a node that was paused, and has yet to notice that its source is gone. */
  private static ControlLog frozenAt(ControlView copy) {
    MemoryLog rest = new MemoryLog();
    return (ControlLog)
        Proxy.newProxyInstance(
            ControlLog.class.getClassLoader(),
            new Class<?>[] {ControlLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "await" -> CompletableFuture.completedFuture(copy.index());
                  case "ancestry" -> copy.ancestry();
                  default -> method.invoke(rest, arguments);
                });
  }

  @Test
  void noKeyIsFreeWhileTheOriginsHaveYetToFollowARebuiltLog() throws IOException {
    Generation theirs = new Generation(1, 7);
    Summary idle =
        new Summary(
            true,
            GENERATION + 9,
            Map.of(),
            Set.of(),
            Instant.now(),
            "2-00000000",
            List.of(),
            theirs);
    try (TestCluster cluster = new TestCluster(folder);
        OperatorClient operator = new OperatorClient(cluster.file, WAIT)) {
      for (String origin : List.of("origin1", "origin2")) {
        cluster
            .start(origin)
            .routes()
            .get(AccessRoutes.SUMMARY_PATH, Access.OPERATOR, _ -> Response.json(idle));
      }
      AccessClient origins = new AccessClient(cluster.file, operator);

      assertThat(origins.surveyIn(Optional.of(theirs)).mayHaveTickets("1-00000000")).isFalse();
      assertThat(List.of(new Generation(2, 8), new Generation(1, 8), new Generation(0, 0)))
          .allMatch(log -> origins.surveyIn(Optional.of(log)).mayHaveTickets("1-00000000"));
      assertThat(origins.surveyIn(Optional.empty()).mayHaveTickets("1-00000000")).isTrue();
    }
  }

  private static Delivery confirm(TestCluster cluster) {
    try (OperatorClient operator = new OperatorClient(cluster.file, WAIT)) {
      return new AccessClient(cluster.file, operator)
          .confirm(new Ancestry.EntryName(Ancestry.NO_EPOCH, 9), 9, List.of());
    }
  }
}
