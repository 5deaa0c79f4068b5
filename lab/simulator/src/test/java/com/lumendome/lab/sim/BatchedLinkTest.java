package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A link that delivers in batches looks fast within each, however little it carries. */
class BatchedLinkTest {
  private static final Assets ASSETS = new Assets();

  @ParameterizedTest(name = "{0} Mbps, every {1} ms")
  @CsvSource({"1.8, 102.4", "2, 102.4", "2, 50", "2.2, 204.8", "3, 102.4"})
  void aSlowOneThatAllowsTheBaseLayerNeverStallsBetweenTwoSites(
      double mbps, double batchMs, @TempDir Path folder) throws IOException {
    String yaml =
        """
        name: test
        seed: 1
        duration_s: 20
        generate: {site_viewers: [18, 6], site_link_mbps: [400], rtt_ms: [20, 110], link_mbps: [%s],
          batch_ms: %s, timing: spread, history: 0, show_seconds: 40}
        """
            .formatted(mbps, batchMs);
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));

    Simulation.Checked run =
        new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS)
            .check(folder.resolve("run"));

    assertThat(run.verdict().promises().get("base_deadline").violations()).isZero();
    assertThat(run.report().slowLinkQuality().stallS()).isZero();
  }
}
