package com.lumendome.edge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.origin.OriginServer;
import com.lumendome.routing.SiteChoice.State;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new cluster's site and origin, on real sockets, before and after its registrars start. */
class ReadinessTest {
  private static final Duration WAIT = Duration.ofSeconds(60);

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();
  private ClusterFile cluster;
  private OperatorClient operator;

  @BeforeEach
  void describe() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    Files.createDirectories(cluster.settings().shows());
    operator = new OperatorClient(cluster, WAIT);
  }

  @AfterEach
  void stop() {
    operator.close();
    nodes.forEach(Node::close);
  }

  @Test
  void aSiteThatCannotJudgeTicketsIsNotReadyAndIsClosedToTheRouter() throws IOException {
    startOrigin();
    new EdgeServer(node("s1"), new Auction(), null);
    await().atMost(WAIT).until(() -> status("s1").uptimeS() > 12);
    assertThat(status("s1").problem()).containsAnyOf("not caught up", "catching up");
    await().atMost(WAIT).until(this::routersView, State.CLOSED::equals);

    startRegistrars();
    await().atMost(WAIT).until(() -> operator.isReady("s1"));
    await().atMost(WAIT).until(this::routersView, State.OPEN::equals);
  }

  /** The registrars answer and the link is leased, so nothing else closes the site. */
  @Test
  void soIsOneThatIsNotReadyForAnyOtherReason() throws IOException {
    startRegistrars();
    startOrigin();
    Node site = node("s1");
    new EdgeServer(site, new Auction(), null);
    await().atMost(WAIT).until(() -> operator.isReady("s1") && routersView() == State.OPEN);

    site.parts().failsAndStopsNode("a part", "it is broken");
    assertThat(operator.isReady("s1")).isFalse();
    await()
        .atMost(WAIT)
        .during(Duration.ofSeconds(2))
        .until(this::routersView, State.CLOSED::equals);

    site.parts().works("a part");
    await().atMost(WAIT).until(this::routersView, State.OPEN::equals);
  }

  @Test
  void anOriginIsNotReadyUntilTheLogHasItsOldRevocations() throws IOException {
    Path data = Files.createDirectories(cluster.settings().data().resolve("origin1"));
    Files.writeString(
        data.resolve("access.json"),
        "{\"viewers\": {\"%s\": 1700000000000}, \"shows\": {}, \"keys\": {}}"
            .formatted(Digest.ZERO));
    Node origin = startOrigin();
    await()
        .atMost(WAIT)
        .untilAsserted(() -> assertThat(status("origin1").problem()).contains("revocations"));

    startRegistrars();
    await().atMost(WAIT).until(() -> operator.isReady("origin1"));
    assertThat(origin.metrics().get("lumen.access.entries").gauge().value()).isOne();
  }

  private State routersView() throws IOException {
    return operator
        .get(
            "origin1", FrontDoor.EXPLAIN_PATH + "?show=" + Digest.ZERO, FrontDoor.Explanation.class)
        .sites()
        .stream()
        .filter(choice -> choice.site().equals("s1"))
        .findFirst()
        .orElseThrow()
        .state();
  }

  private NodeStatus status(String id) throws IOException {
    return operator.get(id, NodeStatus.PATH, NodeStatus.class);
  }

  private Node startOrigin() throws IOException {
    Node origin = node("origin1");
    OriginServer.install(origin);
    origin.start();
    return origin;
  }

  private void startRegistrars() throws IOException {
    RegistrarServer.start(node("registrar1"));
    RegistrarServer.start(node("registrar2"));
  }

  private Node node(String id) {
    nodes.add(new Node(folder.resolve("cluster.yaml"), id, cluster.member(id).role()));
    return nodes.getLast();
  }
}
