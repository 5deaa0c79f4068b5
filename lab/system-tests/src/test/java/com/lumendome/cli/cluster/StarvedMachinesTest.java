package com.lumendome.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvedMachinesTest {
  @ParameterizedTest
  @CsvSource({
    "0.25, base_rate, 22, false",
    "0.25, base_rate, 23, true",
    "1, base_rate, 99, false",
    "0.25, booked_base_rate, 22, false",
    "0.25, booked_base_rate, 23, true"
  })
  void aShareMayNotFallBelowTheBaseLayers(
      double kept, String figure, double basePercent, boolean starves, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster.yaml");
    ClusterFile now = LocalCluster.create(file, 1);
    String link = "link_mbps: " + kept * now.site("s1").linkMbps();
    Files.writeString(file, Files.readString(file).replaceFirst("link_mbps: [0-9.]+", link));
    Map<String, Double> rates = new HashMap<>(Map.of("link_rate", 100.0, "base_rate", 0.0));
    rates.put(figure, basePercent);
    NodeStatus.MapUsed map = NodeStatus.MapUsed.of(now);
    NodeStatus edge =
        new NodeStatus(
            "s1", "edge", 1, 1, null, null, null, List.of(), "", "", map, null, null, rates);

    assertThat(StarvedMachines.among(Stream.of(edge), now, ClusterFile.read(file)))
        .isEqualTo(starves ? List.of("s1") : List.of());
  }
}
