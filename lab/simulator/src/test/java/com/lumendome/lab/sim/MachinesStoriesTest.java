package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioFiles;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full site of 80 viewers, s1, on several machines, beside an empty one of the same size. */
class MachinesStoriesTest {
  private static final Assets ASSETS = new Assets();
  private static final String HEAD = "name: t\nseed: %d\nduration_s: 16\nsteering: off\n";

  @TempDir Path folder;
  private int seed = 5;

  @Test
  void fourMachinesGiveThePictureOfOneAndAreReportedAsOneSite() throws IOException {
    Report one = play(1, "");
    Report four = play(4, "");

    assertThat(four.quality().view().worst5Db())
        .isCloseTo(one.quality().view().worst5Db(), within(0.2));
    assertThat(four.sites()).containsOnlyKeys("s1", "s2");
    assertThat(four.sites().get("s1").sentGbps())
        .isCloseTo(one.sites().get("s1").sentGbps(), within(0.02));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | do: crash, target: s1-1
          2 | do: crash, target: s1-1
          2 | do: wipe, target: s1-2
          3 | do: pause, target: s1-1, for_s: 4
          2 | do: isolate, target: s1-1, for_s: 6, from: cluster
          2 | do: isolate, target: s1-2, for_s: 6, from: viewers
          """)
  void theViewersOfAMachineThatFailsStayInTheSite(int edges, String fault) throws IOException {
    play(edges, "{at_s: 6, " + fault + "}");

    assertThat(sitesThatGranted()).isNotEmpty().doesNotContain("s2");
  }

  /** It plays ten seeds, from the class's own on, since chance decides who is refused. */
  @Test
  void soDoThoseOfAMachineThatIsRestartedGracefully() throws IOException {
    for (int end = seed + 10; seed < end; seed++) {
      theViewersOfAMachineThatFailsStayInTheSite(2, "do: restart, target: s1-1, graceful: true");
    }
  }

  @Test
  void whenAllItsMachinesCrashTheyGoToTheNeighbor() throws IOException {
    Report report = play(4, "{at_s: 6, do: crash, target: s1}");

    assertThat(report.steering().viewersAtEnd()).containsOnlyKeys("s2");
  }

  @Test
  void oneMachineOfTwoCarriesEveryBaseLayerWithoutRegistrars() throws IOException {
    Report report =
        play(
            2,
            """
            {at_s: 0, do: crash, target: s2}, {at_s: 4, do: crash, target: registrar1},
              {at_s: 4, do: crash, target: registrar2}, {at_s: 7, do: crash, target: s1-1}\
            """);

    assertThat(report.steering().viewersAtEnd()).containsEntry("s1-2", 80);
  }

  @Test
  void aGeneratedSiteOfMachinesCanBeSpelledOut() throws IOException {
    Scenario made = scenario(3, "");
    Scenario read = read(HEAD.formatted(seed) + ScenarioFiles.expand(made, folder));

    assertThat(read.sites()).isEqualTo(made.sites());
    assertThat(read.viewers().stream().map(Scenario.Viewer::site))
        .isEqualTo(made.viewers().stream().map(Scenario.Viewer::site).toList());
  }

  private List<String> sitesThatGranted() throws IOException {
    List<String> sites = new ArrayList<>();
    try (DirectoryStream<Path> logs =
        Files.newDirectoryStream(folder.resolve("run/record"), "*.site")) {
      for (Path log : logs) {
        List<String> lines = Files.readAllLines(log);
        if (lines.stream().anyMatch(line -> line.startsWith("grant"))) {
          sites.add(lines.get(1).split(" ", -1)[1]);
        }
      }
    }
    return sites;
  }

  private Scenario scenario(int edges, String faults) throws IOException {
    return read(
        HEAD.formatted(seed)
            + """
            generate: {site_viewers: [80, 0], site_edges: [%d, 1], site_link_mbps: [400], history: 0}
            faults: [%s]
            """
                .formatted(edges, faults));
  }

  private Scenario read(String text) throws IOException {
    return ScenarioReader.read(Files.writeString(folder.resolve("scenario.yaml"), text));
  }

  /** Every promise must hold, and nobody may stall. */
  private Report play(int edges, String faults) throws IOException {
    Simulation.Checked result =
        new Simulation(
                scenario(edges, faults), new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS)
            .check(folder.resolve("run"));
    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().quality().stallS()).isZero();
    return result.report();
  }
}
