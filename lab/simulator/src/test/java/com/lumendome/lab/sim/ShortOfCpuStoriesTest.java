package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortOfCpuStoriesTest {
  @TempDir Path folder;

  @Test
  void qualityFallsWithTheCpuAndNoPromiseBreaks() throws IOException {
    double ample = meanDb(Double.POSITIVE_INFINITY);
    double most = meanDb(0.75);
    double half = meanDb(0.5);

    assertThat(most).isBetween(ample - 2, ample - 0.3);
    assertThat(half).isBetween(ample - 4.5, most - 0.5);
  }

  /** scenarios/faults/region-collapse.yaml. Without admission by CPU, everybody stalls. */
  @ParameterizedTest
  @ValueSource(ints = {9107, 9108, 9109, 9110})
  void aCrashInARegionWithNoCpuToSpareSetsOffNoStorm(int seed) throws IOException {
    Simulation.Checked result =
        playATwentieth(
            seed,
            """
            duration_s: 45
            faults:
              - {at_s: 21.3, do: crash, target: s1}
              - {at_s: 30.4, do: restart, target: s1}
            generate:
              site_viewers: [55, 50, 50, 50]
              site_link_mbps: [275]
              join_over_s: 15
            """);

    assertThat(result.verdict().held()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().failover().dials()).isLessThanOrEqualTo(3 * 205);
  }

  /** About 148 fit: offered so many, these edges miss no deadline, and offered 152 they do. */
  @ParameterizedTest
  @ValueSource(ints = {9107, 9108, 9109})
  void ofTwiceTooManyViewersThoseThatFitPlayAndTheRestWait(int seed) throws IOException {
    Admitted admitted = playTwiceTooMany(seed);

    assertThat(admitted.playedOn).isGreaterThanOrEqualTo(133);
    assertThat(admitted.stalled).as("began and then stalled").isZero();
  }

  /** scenarios/faults/cold-join.yaml, on cores that are half as fast. */
  @Test
  @KnownBug(journal = "slow-cores-are-late", failsWith = "missed deadlines")
  void aColdRushAtASlowEdgeStartsOnTime() throws IOException {
    Simulation.Checked result = playATwentieth(1001, oneSite(100, 8, 2));

    assertThat(result.verdict().promises().get("base_deadline").violations())
        .as("missed deadlines")
        .isZero();
  }

  /** scenarios/ordinary/two-cores.yaml. */
  @Test
  @KnownBug(journal = "slow-regrants", failsWith = "the slowest regrant")
  void aSlowEdgeRegrantsWithinATenthOfASecond() throws IOException {
    Simulation.Checked result = playATwentieth(1001, oneSite(50, 24, 8));

    assertThat(result.report().regrantMs().max()).as("the slowest regrant").isLessThan(100);
  }

  private static String oneSite(int viewers, int durationS, int joinOverS) {
    return """
        duration_s: %d
        generate:
          site_viewers: [%d]
          join_over_s: %d
        """
        .formatted(durationS, viewers, joinOverS);
  }

  private record Admitted(int playedOn, int stalled) {}

  private Admitted playTwiceTooMany(int seed) throws IOException {
    Simulation.Checked result =
        playATwentieth(
            seed,
            """
        duration_s: 45
        generate:
          site_viewers: [190, 190]
          site_link_mbps: [1100]
          join_over_s: 30
        """);

    // Those who wait miss their first deadline, and no other promise may suffer.
    assertThat(result.verdict().promises())
        .allSatisfy(
            (promise, tally) ->
                assertThat(promise.equals("base_deadline") || tally.violations() == 0)
                    .as(result.verdict().summary())
                    .isTrue());
    int playedOn = 0;
    int stalled = 0;
    for (List<Story.Line> plays : Story.linesByPlayer(folder.resolve("run"), "play").values()) {
      double waitedS = startS(plays.getLast()) - startS(plays.getFirst());
      assertThat(plays.getLast().atS()).as("whoever begins plays to the end").isGreaterThan(43.9);
      if (waitedS < 0.05) {
        playedOn++;
      } else {
        assertThat(plays.getFirst().atS()).as("the edges are not full before").isGreaterThan(8);
        stalled++;
      }
    }
    return new Admitted(playedOn, stalled);
  }

  /** When the show would have begun, to be where this line has it. */
  private static double startS(Story.Line play) {
    return play.atS() - Long.parseLong(play.fields().get(1)) / 1e6;
  }

  /** Each viewer costs an edge of one core as much as twenty would. */
  private Simulation.Checked playATwentieth(int seed, String crowd) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("region.yaml"),
            "name: region\nseed: %d\nbyte_scale: 0.1\n".formatted(seed)
                + crowd
                + """
                  site_cores: [1]
                  detour_ms: 15
                  timing: spread
                  show_seconds: 100
                  rtt_ms: [10, 60]
                """);
    SimulationSettings settings =
        new SimulationSettings(
            new LumenPolicy(), 1, 2, SimulatedConditions.CALM.withCpuSlowdown(20), List.of());
    return new Simulation(ScenarioReader.read(file), settings, new Assets())
        .check(folder.resolve("run"));
  }

  private double meanDb(double cpuShare) throws IOException {
    Story story =
        new Story(16)
            .admitting(30)
            .viewers(30, "A")
            .unsteered()
            .weather(SimulatedConditions.CALM.withCpuShare(cpuShare));
    Simulation.Checked result = story.simulation().check(folder);
    assertThat(result.verdict().held()).isTrue();
    return result.report().quality().view().meanDb();
  }
}
