package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve empty edges, three of them one site, with 20 Mbps of origin for each. */
class MirrorStoriesTest {

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyEdgeGetsEveryBaseLayerAndTheOriginsSendEachAboutOnce(
      boolean stated, @TempDir Path folder) throws IOException {
    String yaml =
        """
      {name: test, seed: 1, duration_s: 90, origin_rtt_ms: 50, origin_mbps: 120, origin_mbps_stated: %b,
       generate: {site_viewers: [1, 0, 0, 0, 0, 0, 0, 0, 0, 0], site_edges: [1, 3, 1, 1, 1, 1, 1, 1, 1, 1],
                  regions: 3, site_link_mbps: [1000], shows: 4, show_seconds: 300, history: 0},
       faults: [{at_s: 0, do: crash, target: s10}, {at_s: 5, do: restart, target: s10}]}
      """
            .formatted(stated);
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
    World world =
        new World(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets(), null);

    world.engine().runUntil(scenario.durationUs());

    assertThat(world.edges().values())
        .hasSize(12)
        .extracting(edge -> edge.cache().machine().mirrorState())
        .containsOnly(new MirrorState(4, 4, false));

    assertThat(world.originLoad().copies()).isLessThan(1.2);
  }
}
