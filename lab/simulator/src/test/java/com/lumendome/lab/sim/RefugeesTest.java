package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefugeesTest {
  @TempDir Path folder;

  @Test
  void sitesWhoseLinksAreSoldOutStillSendALostRegionsViewersTheTilesThatTheyKeep()
      throws IOException {
    String yaml =
        """
        {name: test, seed: 4413, duration_s: 10, origin_rtt_ms: 50, origin_mbps: 60,
         cache: {disk_mb: 20000000, warm: true, mirrored: true, kept: true, pool_seconds: 64},
         generate: {site_viewers: [25, 25, 25, 25, 25, 25], site_link_mbps: [400], regions: 3,
                    shows: 200, show_seconds: 256, timing: scattered, history: 0},
         faults: [{at_s: 4, do: crash, target: r2}]}
        """;
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));

    Report report =
        new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets())
            .measure();

    assertThat(report.failover().moved()).isEqualTo(50);
    assertThat(report.timeline())
        .filteredOn(point -> point.atS() >= 8)
        .isNotEmpty()
        .allSatisfy(point -> assertThat(point.baseShare()).isLessThan(0.03));
  }
}
