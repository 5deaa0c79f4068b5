package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins that each have a folder of their own. */
class OwnFoldersTest {
  @Test
  void oneThatIsToldOfTheOthersNewVersionStopsSellingItsOwn(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    Path own = Files.createDirectory(folder.resolve("own"));
    new Publisher(cluster.settings().shows()).publish("encore", 1, 1, 0.01, _ -> {});
    TicketOffice.Order order = new TicketOffice.Order("encore", List.of("ann"), null);
    try (Node first = new Node(file, "origin1", Role.ORIGIN);
        Node second = new Node(file, "origin2", Role.ORIGIN);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(30))) {
      OriginServer.install(first);
      OriginServer.install(second, new FolderStorage(own));
      first.start();
      second.start();
      OriginClient origins = new OriginClient(cluster, operator);

      // A round of news may bring the word of one version in time, but hardly that of three.
      for (int seed = 2; seed <= 4; seed++) {
        AccessRules known = new AccessClient(cluster, operator).survey().rules();
        String id =
            new Publisher(own, () -> 0, () -> known, _ -> {})
                .publish("encore", seed, 1, 0.01, _ -> {})
                .id()
                .toString();
        origins.tellThoseThatLack(id, origins.holdings());

        assertThatThrownBy(
                () ->
                    operator.post(
                        "origin1", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class))
            .hasMessageContaining("lacks the title's newest version, " + id);
      }
    }
  }
}
