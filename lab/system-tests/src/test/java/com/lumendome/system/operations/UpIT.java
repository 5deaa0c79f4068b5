package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.DataFolder;
import com.lumendome.keys.LocalCluster;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.transport.client.OperatorClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpIT {
  @Test
  void anEditFromWhileTheClusterWasDownIsInForceWhenItIsReady(@TempDir Path folder)
      throws Exception {
    LiveCluster.start(folder, 2, 1, UnaryOperator.identity()).close();
    Path file = folder.resolve("cluster.yaml");
    String before = ClusterFile.read(file).member("s1").address().toString();
    String after = Address.loopback(LocalCluster.freePorts(1)).toString();
    Files.writeString(file, Files.readString(file).replace(before, after));

    try (LiveCluster cluster = new LiveCluster(folder, Launched.lumen(folder, "up", file))) {
      cluster.up().awaitOutput("nodes are ready");

      assertThat(InProcess.lumen(file, 0, "status")).containsPattern("Map 2 .* s1");
    }
  }

  @Test
  void aDrainedSiteAndATypoCostNeitherTheDashboardNorTheNodes(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile cluster = LocalCluster.create(file, 1);
    try (DataFolder data = DataFolder.claim(cluster, "s1")) {
      Files.createFile(data.path().resolve("draining"));
    }
    try (Launched up = Launched.lumen(folder, "up", file);
        OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(10))) {
      await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .until(
              () ->
                  cluster.members().stream()
                          .allMatch(node -> node.id().equals("s1") || operator.isReady(node.id()))
                      && operator.call("s1", "GET", "/health", new byte[0]).length > 0);
      Files.writeString(file, Files.readString(file).replace("ticket_life_s", "ticket_live_s"));

      up.awaitOutput("Dashboard: http");
      assertThat(up.output()).containsPattern("Not ready yet: .*s1");

      operator.call("s1", "DELETE", "/v1/drain", new byte[0]);
      up.awaitOutput("nodes are ready");
      up.awaitOutput("ticket_live_s");
      assertThat(up.output()).doesNotContain("There is no dashboard");
      assertThat(up.process().isAlive()).isTrue();
    }
  }
}
