package com.lumendome.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetPlacementTest {
  @Test
  void partsASitesEdgesAndDealsRoutedViewersToEveryMachine(@TempDir Path folder)
      throws IOException {
    String yaml =
        "{name: t, seed: 1, duration_s: 9, routed: true, bucket_servers: 1, generate: {viewers: 400, site_edges: 2}}";
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));

    FleetPlacement.Layout layout =
        new FleetPlacement(
                new Placement(List.of("d", "e", "f"), Map.of(), 7_100),
                List.of("a", "b", "c"),
                List.of())
            .of(scenario);

    assertThat(List.of("s1-1", "s1-2", "bucket1"))
        .map(node -> layout.places().get(node).cluster().host())
        .containsExactlyInAnyOrder("d", "e", "c");
    assertThat(layout.machines().crowds())
        .isEqualTo(Map.of("d", List.of(), "e", List.of(), "f", List.of()));
    assertThat(layout.places())
        .containsKeys(layout.machines().staged(scenario).nodes().toArray(String[]::new));
  }
}
