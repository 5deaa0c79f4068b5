package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four cold sites share two origins. */
class NarrowOriginsTest {
  private static final Assets ASSETS = new Assets();

  /** A base layer and its index, once a second. */
  private static final double BASE_MBPS = 1.33;

  @TempDir Path folder;
  private boolean mirrored;

  /** A site needs one stream of base layers for a premiere, and on demand one for each viewer. */
  @ParameterizedTest
  @CsvSource({
    "aligned, 1, 4, true, 35.5",
    "aligned, 1, 4, false, 35.5",
    "scattered, 8, 32, true, 38",
    "scattered, 8, 32, false, 38"
  })
  void nobodyStallsAndThePictureImprovesWithTheOriginsRate(
      String timing, int shows, int streams, boolean stated, double leastDbAtEightTimes)
      throws IOException {
    List<Double> meanDbs = new ArrayList<>();
    for (double times : List.of(1.3, 3.0, 8.0)) {
      Report report = play(32, 8, timing, shows, times * streams * BASE_MBPS / 2, stated);
      assertThat(report.quality().stallS()).as("stalled at %s times", times).isZero();
      meanDbs.add(report.quality().view().meanDb());
    }

    assertThat(meanDbs).isSorted();
    assertThat(meanDbs.getLast()).isGreaterThan(leastDbAtEightTimes);
  }

  /** Neither a player nor a site may go round a base layer that only waits its turn. */
  @Test
  void aRushAtQueuedOriginsFetchesLittleTwice() throws IOException {
    assertThat(play(4, 1, "scattered", 4, 1.3 * 4 * BASE_MBPS / 2, true).origins())
        .isNotNull()
        .satisfies(origins -> assertThat(origins.copies()).isLessThan(1.25));
  }

  /** Each needs two base layers in its first two seconds, and nobody has a buffer to lend. */
  @Test
  @KnownBug(journal = "narrow-origins-stall-near-the-limit", failsWith = "stalled")
  void norWhenAllJoinInOneSecond() throws IOException {
    assertNoStallInARush();
  }

  private void assertNoStallInARush() throws IOException {
    assertThat(play(4, 1, "scattered", 4, 1.3 * 4 * BASE_MBPS / 2, false).quality().stallS())
        .as("stalled")
        .isZero();
  }

  @Test
  void suchARushDoesNotStallOnceTheShowsAreMirrored() throws IOException {
    mirrored = true;

    assertNoStallInARush();
  }

  private Report play(
      int viewers, int joinOverS, String timing, int shows, double originMbps, boolean stated)
      throws IOException {
    String yaml =
        String.format(
            Locale.ROOT,
            """
            name: test
            seed: 7
            duration_s: 25
            origin_rtt_ms: 60
            origin_mbps: %.2f
            origin_mbps_stated: %b
            cache: {mirrored: %b}
            generate: {viewers: %d, sites: 4, site_link_mbps: [100], shows: %d, show_seconds: 600,
                       timing: %s, join_over_s: %d, rtt_ms: [10, 60], history: 0}
            """,
            originMbps,
            stated,
            mirrored,
            viewers,
            shows,
            timing,
            joinOverS);
    Scenario scenario = ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
    SimulationSettings settings =
        new SimulationSettings(new LumenPolicy(), 1, 1, SimulatedConditions.CALM, List.of());
    return new Simulation(scenario, settings, ASSETS).measure();
  }
}
