package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoisyHostTest {
  private static final Assets ASSETS = new Assets();

  @TempDir Path folder;

  @Test
  void itTakesItsShareInShortPauses() {
    List<Fault.Pause> pauses = new Fault.NoisyHost(0, "s1", 1_000_000_000, 0.2).pauses(1);
    assertThat(pauses).allMatch(it -> it.forUs() >= 5_000 && it.forUs() <= 100_000);
    assertThat(pauses.stream().mapToLong(Fault.Pause::forUs).sum() / 1e9).isBetween(0.19, 0.21);
  }

  @Test
  void theReportTellsALateCrowdFromALateEdge() throws IOException {
    Report crowd = play("crowd");
    assertThat(crowd.quality().stallS()).isZero();
    assertThat(crowd.regrantMs().p99()).isGreaterThan(80);
    assertThat(crowd.regrantPartsMs().withoutCrowd().p99()).isLessThan(60);

    Report edge = play("s1");
    assertThat(edge.quality().stallS()).isZero();
    assertThat(edge.regrantPartsMs().crowdLate().max()).isZero();
    assertThat(edge.regrantPartsMs().withoutCrowd().p99()).isGreaterThan(80);
  }

  @Test
  void thoseWhoStayToTheEndLeaveInTurn() throws IOException {
    Scenario scenario = scenario("").leavingInTurn();
    assertThat(scenario.viewers().stream().map(scenario::leaveUs))
        .doesNotHaveDuplicates()
        .allMatch(atUs -> atUs >= 20_000_000 && atUs < 20_100_000);
  }

  private Report play(String target) throws IOException {
    String fault =
        "faults: [{at_s: 0, do: noisy_host, target: %s, share: 0.2, for_s: 20}]".formatted(target);
    SimulationSettings settings = new SimulationSettings(new LumenPolicy(), 1, 1);
    return new Simulation(scenario(fault), settings, ASSETS).measure();
  }

  private Scenario scenario(String keys) throws IOException {
    String yaml =
        """
        name: test
        seed: 5
        duration_s: 20
        generate: {viewers: 100, show_seconds: 60, timing: spread, join_over_s: 5, history: 0}
        """;
    return ScenarioReader.read(Files.writeString(folder.resolve("scenario.yaml"), yaml + keys));
  }
}
