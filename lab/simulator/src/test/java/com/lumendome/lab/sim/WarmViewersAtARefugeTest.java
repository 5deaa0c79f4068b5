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
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site takes in three times its own audience, whose shows must come from a full bucket. */
class WarmViewersAtARefugeTest {
  private static final Assets ASSETS = new Assets();

  private static final String CALM =
      """
      name: test
      seed: 6
      duration_s: 24
      origin_rtt_ms: 50
      origin_mbps: 50
      origin_mbps_stated: false
      steering: "off"
      cache: {memory_mb: 2048, disk_mb: 30000000, warm: true, mirrored: true}
      generate: {site_viewers: [30, 90], site_link_mbps: [4000], shows: 300, show_seconds: 600,
                 timing: scattered, history: 0}
      """;

  @TempDir Path folder;

  @Test
  void itsOwnViewersKeepThePictureThatItsDiskHolds() throws IOException {
    double calmDb = ownWorst5Db(CALM);
    double crowdedDb = ownWorst5Db(CALM + "faults: [{at_s: 6, do: crash, target: s2}]");

    assertThat(crowdedDb).isGreaterThan(calmDb - 2);
  }

  private double ownWorst5Db(String yaml) throws IOException {
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
    Report report =
        new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS).measure();
    Report.Site refuge = Objects.requireNonNull(report.sites().get("s1"));
    return Objects.requireNonNull(refuge.quality()).view().worst5Db();
  }
}
