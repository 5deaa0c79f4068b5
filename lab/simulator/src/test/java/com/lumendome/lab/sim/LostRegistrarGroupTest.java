package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of two groups is down, so every site is well, and none can seat half of the viewers. */
class LostRegistrarGroupTest {
  private static final String SCENARIO =
      """
      name: test
      seed: 1
      duration_s: 45
      steering: 'off'
      registrar_groups: 2
      generate: {viewers: 12, sites: 6, show_seconds: 60, timing: aligned, history: 0}
      faults:
        - {at_s: 5, do: crash, target: registrar4}
        - {at_s: 5, do: crash, target: registrar5}
      """;

  @Test
  void itsViewersSoonStopLookingForASiteThatCanSeatThem(@TempDir Path folder) throws IOException {
    Path run = folder.resolve("run");
    Simulation.Checked played =
        new Simulation(
                ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), SCENARIO)),
                new SimulationSettings(
                    new LumenPolicy(), 1, 1, SimulatedConditions.CALM, List.of()),
                new Assets())
            .check(run);

    List<Integer> moves =
        Story.linesByPlayer(run, "welcome").values().stream().map(it -> it.size() - 1).toList();
    System.out.println("Moves of each viewer: " + moves);
    assertThat(moves)
        .as("moves of each viewer")
        .anyMatch(count -> count > 0)
        .allMatch(count -> count <= 6);
    assertThat(played.report().quality().stallS()).isZero();
  }
}
