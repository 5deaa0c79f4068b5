package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of 40 viewers, whose link is said to be 200 Mbps. Their base layers take 50. */
class NarrowNetworkTest {
  private static final Assets ASSETS = new Assets();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1_000})
  void baseLayersAreOnTimeWhereTheyFitAndTheRestOfTheNetworkIsUsed(int queueMs) throws IOException {
    Simulation.Checked result = play("network_share: 0.32, queue_ms: " + queueMs);

    assertThat(result.verdict().held()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().failover().needless()).isZero();
    assertThat(gbps(result.report())).isGreaterThan(0.8 * 0.064);
  }

  @Test
  void lossThatSendingLessDoesNotEndIsNotTakenForAFullNetwork() throws IOException {
    assertThat(gbps(play("loss_pct: [8]").report())).isGreaterThan(0.7 * 0.2);
  }

  @Test
  void aFewViewersOnPoorLinksDoNotHoldBackACrowdThatComesLater() throws IOException {
    Scenario lossy = scenario("loss_pct: [6], link_mbps: [5], site_link_mbps: [1000]");
    UnaryOperator<Viewer> lateAndClean = viewer -> joining(viewer, 8, 16, 100);

    double besidePoor = gbps(play(withLater(lossy, 10, lateAndClean)).report());
    double alone = gbps(play(withLater(lossy, 0, lateAndClean)).report());

    assertThat(besidePoor).isGreaterThan(0.75 * alone);
  }

  @Test
  void nobodyStallsOnceASurgeThatDidNotFitHasGone() throws IOException {
    Simulation.Checked result =
        play(withLater(scenario("network_share: 0.21"), 22, it -> joining(it, 3, 9, 50)));

    assertThat(result.verdict().held()).as("the surge does not fit").isFalse();
    for (List<Story.Line> plays : Story.linesByPlayer(folder.resolve("run"), "play").values()) {
      double[] startsS =
          plays.stream()
              .filter(play -> play.atS() > 16)
              .mapToDouble(play -> play.atS() - Long.parseLong(play.fields().get(1)) / 1e6)
              .toArray();
      if (startsS.length > 0) {
        assertThat(startsS[startsS.length - 1] - startsS[0]).isLessThan(0.001);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 11, 16})
  void aRushWhoseBaseLayersJustFitIsOnTime(int seed) throws IOException {
    assertRushIsOnTime(seed, "queue_ms: 1000, join_over_s: 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 210, 221})
  void soIsOneOfFiveSecondsBehindAQueueThatOverflows(int seed) throws IOException {
    assertRushIsOnTime(seed, "queue_ms: 200, join_over_s: 5");
  }

  private void assertRushIsOnTime(int seed, String keys) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("rush.yaml"),
            """
            name: t
            seed: %d
            duration_s: 10
            generate: {viewers: 40, history: 0, rtt_ms: [20, 80], network_share: 0.30, %s}
            """
                .formatted(seed, keys));
    Simulation.Checked result = play(ScenarioReader.read(file));

    assertThat(result.verdict().held()).as(result.verdict().summary()).isTrue();
  }

  /** On a clean link. */
  private static Viewer joining(Viewer viewer, double atS, double forS, double linkMbps) {
    return new Viewer(
        viewer.id(),
        viewer.site(),
        viewer.show(),
        Story.us(atS) + viewer.joinUs(),
        0,
        Story.us(forS),
        linkMbps,
        viewer.rttUs(),
        viewer.trace());
  }

  /** Keeps the first viewers as they are, and changes the rest. */
  private static Scenario withLater(Scenario all, int kept, UnaryOperator<Viewer> change) {
    List<Viewer> viewers = new ArrayList<>(all.viewers());
    viewers.subList(kept, viewers.size()).replaceAll(change);
    return new Scenario(
        all.name(),
        all.seed(),
        all.durationUs(),
        1,
        all.shows(),
        all.sites(),
        viewers,
        List.of(),
        all.backend());
  }

  private static double gbps(Report report) {
    return report.sites().get("s1").sentGbps();
  }

  private Scenario scenario(String keys) throws IOException {
    return ScenarioReader.read(
        Files.writeString(
            folder.resolve("scenario.yaml"),
            "name: t\nseed: 11\nduration_s: 24\ngenerate: {viewers: 40, history: 0, rtt_ms: [20, 80], %s}"
                .formatted(keys)));
  }

  private Simulation.Checked play(String keys) throws IOException {
    return play(scenario(keys));
  }

  private Simulation.Checked play(Scenario scenario) throws IOException {
    return new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS)
        .check(folder.resolve("run"));
  }
}
