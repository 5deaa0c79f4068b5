package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many sites route a rush at once, each from news that is a second old. */
class RoutedRushTest {
  @TempDir Path folder;

  @Test
  void steeringHasLittleLeftToDoAndThePictureIsAsGood() throws IOException {
    Report nearest = play(false);
    Report routed = play(true);

    assertThat(routed.steering().moves()).isLessThan(nearest.steering().moves() / 5);
    assertThat(routed.quality().view().worst5Db())
        .isGreaterThan(nearest.quality().view().worst5Db() - 0.3);
  }

  private Report play(boolean routed) throws IOException {
    String scenario =
        """
      name: rush
      seed: 5103
      duration_s: 12
      byte_scale: 0.02
      routed: %s
      generate: {viewers: 400, sites: 12, site_link_mbps: [500], shows: 1, show_seconds: 20, history: 0, join_over_s: 4, detour_ms: 15}
      """
            .formatted(routed);
    Path file = Files.writeString(folder.resolve("rush.yaml"), scenario);
    SimulationSettings settings = new SimulationSettings(new LumenPolicy(), 1, 1);
    return new Simulation(ScenarioReader.read(file), settings, new Assets()).measure();
  }
}
