package com.lumendome.edge.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainTest {
  @Test
  void anUndoneDrainIsSyncedBeforeItIsConfirmed(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    try (Node node = new Node(file, "s1", Role.EDGE);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(30));
        Recording syncs = new Recording()) {
      new EdgeServer(node, new Auction(), null);
      operator.call("s1", "POST", "/v1/drain", new byte[0]);
      syncs.enable("jdk.FileForce").withoutThreshold();
      syncs.start();

      operator.call("s1", "DELETE", "/v1/drain", new byte[0]);

      syncs.dump(folder.resolve("syncs.jfr"));
      assertThat(RecordingFile.readAllEvents(folder.resolve("syncs.jfr")))
          .extracting(sync -> sync.getString("path"))
          .contains(node.dataFolder().toString());
    }
  }
}
