package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A show that no origin has ever listed is unpublished, and then published with no node up. */
class UnseenCopyTest {
  private static final long PUBLISHER_CLOCK_MS = 1_000_000;

  @TempDir Path folder;

  @Test
  @KnownBug(journal = "clocks-order-unseen-copy", failsWith = "the copy that came last")
  void theNewCopyStaysThoughTheUnpublishersClockWasAhead() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    String id = publish(cluster);
    try (Node registrar = new Node(file, "registrar1", Role.REGISTRAR);
        Node origin = new Node(file, "origin1", Role.ORIGIN);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      AccessRules.Listing down = new AccessRules.Listing(PUBLISHER_CLOCK_MS + 600_000, true, "");
      SharedAccess.install(registrar).merge(AccessRules.ofShows(Map.of(id, down))).join();
      publish(cluster);
      registrar.start();
      OriginServer.install(origin);
      origin.start();

      assertThat(new OriginClient(cluster, operator).shows())
          .as("the copy that came last")
          .hasSize(1);
    }
  }

  private static String publish(ClusterFile cluster) throws IOException {
    return new Publisher(cluster.settings().shows(), () -> PUBLISHER_CLOCK_MS, _ -> {})
        .publish("encore", 1, 1, 0.01, _ -> {})
        .id()
        .toString();
  }
}
