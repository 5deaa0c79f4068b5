package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What holds for a site holds for all its machines together, however many they are. */
class WholeSiteStoriesTest {
  private static final Assets ASSETS = new Assets();

  @TempDir Path folder;

  @Test
  void steeringEvensTheMachinesOutAndFreesNoPlace() throws IOException {
    Map<String, Integer> viewers =
        play(
            """
        sites:
          - {id: oslo, link_mbps: 100, neighbors: [bergen], edges: 3, detour_ms: {bergen: 150}}
          - {id: bergen, link_mbps: 150, neighbors: [oslo]}
        """,
            46,
            0.4);

    assertThat(sumAt("oslo", viewers)).isBetween(18, 20);
    assertThat(List.of("oslo-1", "oslo-2", "oslo-3"))
        .allSatisfy(id -> assertThat(viewers.get(id)).isBetween(5, 9));
  }

  @ParameterizedTest
  @CsvSource({"1, 16, 1", "2, 8, 1", "2, 16, 8", "16, 1, 8", "16, 16, 8"})
  void aLargeNeighborThatIsLostHidesNoOther(int own, int large, int lostAtS) throws IOException {
    Map<String, Integer> viewers =
        play(
            """
        steering: off
        sites:
          - {id: oslo, link_mbps: 800, neighbors: [bergen, tromso], edges: %d}
          - {id: bergen, link_mbps: 800, neighbors: [oslo], edges: %d}
          - {id: tromso, link_mbps: 100, neighbors: [oslo]}
        faults: [{at_s: %d, do: crash, target: bergen}, {at_s: 8, do: crash, target: oslo}]
        """
                .formatted(own, large, lostAtS),
            8,
            0.3);

    assertThat(viewers).containsOnlyKeys("tromso");
  }

  private static int sumAt(String site, Map<String, Integer> viewers) {
    return viewers.entrySet().stream()
        .filter(it -> it.getKey().startsWith(site))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  /** All have oslo's first machine as their home. Returns how many each machine has at the end. */
  private Map<String, Integer> play(String sites, int viewers, double gapS) throws IOException {
    Scenario candidates =
        scenario(sites, IntStream.range(0, 1_000).mapToObj(n -> "v" + n).toList(), 0);
    List<String> names =
        candidates.viewers().stream()
            .filter(it -> it.site().equals(candidates.sites().getFirst().id()))
            .map(Scenario.Viewer::id)
            .limit(viewers)
            .toList();
    Simulation.Checked result =
        new Simulation(
                scenario(sites, names, gapS),
                new SimulationSettings(new LumenPolicy(), 1, 1),
                ASSETS)
            .check(folder.resolve("run"));
    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    return result.report().steering().viewersAtEnd();
  }

  private Scenario scenario(String sites, List<String> names, double gapS) throws IOException {
    StringBuilder csv =
        new StringBuilder("viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace\n");
    for (int n = 0; n < names.size(); n++) {
      csv.append("%s,oslo,encore,%s,0,60,50,20,head.csv%n".formatted(names.get(n), 2 + n * gapS));
    }
    Files.writeString(folder.resolve("viewers.csv"), csv);
    Files.writeString(folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,0,0\n60000,90,10\n");
    String head =
        "name: t\nseed: 5\nduration_s: 24\nviewers: viewers.csv\nshows: [{id: encore, seconds: 60, seed: 3}]\n";
    return ScenarioReader.read(Files.writeString(folder.resolve("scenario.yaml"), head + sites));
  }
}
