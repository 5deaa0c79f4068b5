package com.lumendome.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Role;
import com.lumendome.control.wire.StrayNodes;
import com.lumendome.node.Node;
import com.lumendome.node.TestCluster;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.tickets.AccessClient.Delivery;
import com.lumendome.tickets.AccessRoutes.Commit;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each revocation ends as many connections as its index, so that a count shows whose it is. */
class CouriersTest {
  private static final int REVOCATIONS = 300;

  private final MemoryLog log = new MemoryLog();
  private final AtomicInteger requests = new AtomicInteger();
  private TestCluster cluster;
  private OperatorClient client;
  private Couriers couriers;

  @BeforeEach
  void revoke(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    client = new OperatorClient(cluster.file, AccessClient.SILENCE);
    couriers = new Couriers(cluster.file, client);
    while (log.index() < REVOCATIONS) {
      new AccessChange.Revocation(List.of("ann")).proposeTo(log).join().orThrow();
    }
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void revocationsShareRequestsAndEachHasItsOwnCount() throws IOException {
    try (Node _ = site(() -> await().pollDelay(Duration.ofMillis(100)).until(() -> true))) {
      assertEachHasItsCount();
      assertThat(requests).hasValueLessThan(REVOCATIONS / 5);
    }
  }

  @Test
  void soHasEachAtASiteOfTheLastRelease() throws IOException {
    cluster
        .start("s1")
        .routes()
        .post(
            AccessRoutes.CONFIRM_PATH,
            Access.OPERATOR,
            request ->
                Response.json(
                    new AccessRoutes.Confirmation(
                        (int) request.json(Commit.class).index(), null, null)));

    assertEachHasItsCount();
  }

  @Test
  void onlyTheFirstWaitForASilentSiteWhichCountsAgainOnceItAnswers() throws IOException {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try (Node _ = site(resumed::join)) {
      assertThat(confirm(1).inDoubt()).singleElement().asString().contains("s1", "timed out");

      assertThat(LongStream.range(2, 20).mapToObj(this::confirm))
          .allMatch(it -> it.inDoubt().size() == 1);
      assertThat(requests).as("the site has had no request for each").hasValueLessThan(5);

      resumed.complete(true);
      await().atMost(Duration.ofSeconds(30)).until(() -> confirm(20).inDoubt().isEmpty());
    }
  }

  @Test
  void aNodeThatRunsOffTheMapLeavesADoubt() throws IOException {
    cluster
        .start("registrar2")
        .routes()
        .post(
            StrayNodes.CALL.path(),
            Access.OPERATOR,
            _ -> Response.json(new StrayNodes(List.of("s9"))));

    assertThat(confirm(1).inDoubt()).singleElement().asString().contains("not on the map", "s9");
  }

  private void assertEachHasItsCount() {
    List<Integer> indexes = Stream.iterate(1, it -> it + 1).limit(REVOCATIONS).toList();
    List<Delivery> all =
        indexes.stream()
            .gather(Gatherers.mapConcurrent(REVOCATIONS, (Integer index) -> confirm(index)))
            .toList();

    assertThat(all).map(Delivery::connectionsEnded).isEqualTo(indexes);
    assertThat(all).allMatch(it -> it.inDoubt().isEmpty() && it.down().contains("s2"));
  }

  private Delivery confirm(long index) {
    return couriers.confirm(log.ancestry().nameOf(index), index);
  }

  private Node site(Runnable beforeEachAnswer) throws IOException {
    Node node = new Node(cluster.path, "s1", Role.EDGE);
    new NodeAccess(node, log)
        .routes()
        .endConnectionsWith(
            commits -> {
              requests.incrementAndGet();
              beforeEachAnswer.run();
              return commits.stream().map(it -> (int) it.index()).toList();
            });
    node.start();
    return node;
  }
}
