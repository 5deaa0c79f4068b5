package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatecomersTest {
  @TempDir Path folder;

  @Test
  void routedViewersStartOnTimeAtWhateverPointOfAShowingsSecondTheyCome() throws IOException {
    String yaml =
        """
        {name: test, seed: 4401, duration_s: 6, byte_scale: 0.05, routed: true,
         generate: {viewers: 40, sites: 3, show_seconds: 60, timing: scattered, history: 0,
                    premiere: {share: 0.9, at_s: 1}, join_over_s: 3, rtt_ms: [10, 60]}}
        """;
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));

    Simulation.Checked run =
        new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets())
            .check(folder.resolve("run"));

    assertThat(run.verdict().promises().values()).allMatch(it -> it.violations() == 0);
    assertThat(run.report().quality().stallS()).isZero();
  }

  @Test
  void aLateStartFromTheLobbyIsNoBreakOfOrder() throws IOException {
    String yaml =
        """
        {name: test, seed: 4401, duration_s: 7, origin_rtt_ms: 500,
         generate: {viewers: 12, show_seconds: 60, timing: scattered, history: 0,
                    premiere: {share: 0.9, at_s: 2}, join_over_s: 1}}
        """;
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));

    Simulation.Checked run =
        new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), new Assets())
            .check(folder.resolve("run"));

    assertThat(run.verdict().promises().get("order").examples()).isEmpty();
    assertThat(run.verdict().promises().get("base_deadline").violations()).isPositive();
  }
}
