package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that delivers in batches looks fast within each, however little it carries. */
class BatchedLinkTest {
  private static final Assets ASSETS = new Assets();

  @ParameterizedTest(name = "{0} Mbps, every {1} ms")
  @CsvSource({"1.8, 102.4", "1.9, 80", "2.2, 150", "2, 50", "3, 102.4"})
  void aSlowOneThatAllowsTheBaseLayerNeverStallsBetweenTwoSites(
      double mbps, double batchMs, @TempDir Path folder) throws IOException {
    Simulation.Checked run = play(mbps, batchMs, folder);

    assertThat(missed(run)).isZero();
    assertThat(run.report().slowLinkQuality().stallS()).isZero();
  }

  /** Two sites that send for good miss over 40. Past the bound it fails for another reason. */
  @ParameterizedTest(name = "{0} Mbps")
  @ValueSource(doubles = {1.7, 2})
  @KnownBug(journal = "batched-slow-link-stalls-early", failsWith = "missed deadlines")
  void norInItsFirstSeconds(double mbps, @TempDir Path folder) throws IOException {
    long missed = missed(play(mbps, 102.4, folder));

    assertThat(missed).isLessThan(15);
    assertThat(missed).as("missed deadlines").isZero();
  }

  @Test
  @KnownBug(journal = "batched-slow-link-stalls-early", failsWith = "missed deadlines")
  void norInMidPlayIfItWakesForEverySecondBeacon(@TempDir Path folder) throws IOException {
    assertThat(missed(play(2.2, 204.8, folder))).as("missed deadlines").isZero();
  }

  private static long missed(Simulation.Checked run) {
    return run.verdict().promises().get("base_deadline").violations();
  }

  private static Simulation.Checked play(double mbps, double batchMs, Path folder)
      throws IOException {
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
    return new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS)
        .check(folder.resolve("run"));
  }
}
