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

/**
 * The origins have 20 Mbps for each site, and s5 outlives the crash with every show on its disk.
 */
class LostRegionFillTest {
  private static final String SCENARIO =
      """
      name: test
      seed: 1
      duration_s: 14
      steering: "off"
      origin_mbps: 80
      origin_rtt_ms: 50
      cache: {disk_mb: 2000000, warm: true}
      generate: {site_viewers: [100, 0, 0, 0, 50, 0, 0, 0], regions: 4, site_link_mbps: [1000],
                 shows: 8, show_seconds: 7200, timing: scattered, history: 0, slow_share: 0.2}
      faults: [{at_s: 5, do: crash, target: r1}]
      """;

  /** Half of the sites of scenarios/narrow/lost-region.yaml, and a tenth of all else. */
  private static final String MANY_SHOWS =
      """
      {name: test, seed: 1, duration_s: 12, routed: true, origin_rtt_ms: 50, origin_mbps: 24,
       cache: {memory_mb: 256, disk_mb: 14000000, warm: true},
       generate: {viewers: 1000, sites: 12, regions: 4, site_link_mbps: [2000], shows: 100,
                  show_seconds: 7200, timing: scattered, history: 0, join_over_s: 3,
                  slow_share: 0.2, rtt_ms: [10, 60], detour_ms: 1},
       faults: [{at_s: 6, do: crash, target: r2}]}
      """;

  @Test
  void viewersWhoseCatalogsAloneWouldFillTheOriginsResumeInTime(@TempDir Path folder)
      throws IOException {
    Report report = play(MANY_SHOWS, folder);

    assertThat(report.quality().stallS()).as("stalled").isZero();
    assertThat(report.failover().resumeMs().max()).as("slowest resume").isLessThan(3_000);
  }

  @Test
  void onDemandViewersWhoLoseTheirRegionDoNotStall(@TempDir Path folder) throws IOException {
    Report report = play(SCENARIO, folder);
    assertThat(report.quality().stallS()).as("stalled").isZero();
    assertThat(report.origins())
        .isNotNull()
        .satisfies(origins -> assertThat(origins.copies()).isLessThan(1.5));
  }

  private static Report play(String yaml, Path folder) throws IOException {
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
    SimulationSettings settings = new SimulationSettings(new LumenPolicy(), 1, 1);
    return new Simulation(scenario, settings, new Assets()).measure();
  }
}
