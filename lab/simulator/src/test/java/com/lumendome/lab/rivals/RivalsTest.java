package com.lumendome.lab.rivals;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change elsewhere that weakens a rival would flatter every comparison, so each has a floor. */
class RivalsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "sphere, 32.9",
    "flare, 36.5",
    "dragonfly-long, 35.2",
    "dragonfly, 36.5",
    "round, 36.5",
    "equal, 37.3"
  })
  void keepsThePromisesAndItsQuality(String policy, double leastMeanDb) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("show.yaml"),
            "{name: show, seed: 2, duration_s: 20, generate: {viewers: 20, timing: spread}}");
    SimulationSettings settings = new SimulationSettings(Policies.builtIn().forRun(policy), 1, 1);
    Simulation.Checked result =
        new Simulation(ScenarioReader.read(file), settings, new Assets())
            .check(folder.resolve("run"));

    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().quality().stallS()).isZero();
    assertThat(result.report().quality().view().meanDb()).isGreaterThan(leastMeanDb);
  }
}
