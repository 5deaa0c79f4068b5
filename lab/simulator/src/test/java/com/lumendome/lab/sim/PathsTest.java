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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole sites on paths that are played packet by packet. */
class PathsTest {
  private static final Assets ASSETS = new Assets();

  @TempDir Path folder;

  @Test
  void randomLossCostsLittleAndMovesNobody() throws IOException {
    Report clean = play("loss_pct: [0]", 1);
    Report lossy = play("loss_pct: [1]", 1);

    assertThat(lossy.quality().view().worst5Db())
        .isGreaterThan(clean.quality().view().worst5Db() - 0.5);
    assertThat(lossy.regrantMs().max()).isGreaterThan(clean.regrantMs().max());
    assertThat(lossy.failover().needless()).isZero();
  }

  @Test
  void aFastSiteThatBeginsUnpacedStillCarriesALossyPath() throws IOException {
    Report lossy = play("loss_pct: [1], site_link_mbps: [2000]", 1);

    // Reno alone carries about 4 Mbps at this loss and round trip, which is 0.24 Gbps in all.
    assertThat(lossy.sites().get("s1").sentGbps()).isGreaterThan(0.6);
  }

  @Test
  void slowStartDelaysTheFirstBaseLayer() throws IOException {
    // Three round trips to connect, and three more until the window has carried 104 packets.
    assertThat(play("loss_pct: [0]", 1).readyMs().p50()).isBetween(240.0, 340.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aShallowQueueDropsNothing(int seed) throws IOException {
    Report.Site site = play(seed, "queue_ms: 10", 1).sites().get("s1");

    assertThat(site.wire().drops()).isZero();
    assertThat(site.sentGbps()).isGreaterThan(0.9 * 0.3);
  }

  @Test
  void dropoutsGiveTheSameResultOnAnyNumberOfThreads() throws IOException {
    String wifi = "wifi: true, link_mbps: [10, 100]";
    Report report = play(wifi, 1);

    assertThat(report.regrantMs().max()).isGreaterThan(300);
    assertThat(play(wifi, 3)).isEqualTo(report);
  }

  private Report play(String keys, int threads) throws IOException {
    return play(3, keys, threads);
  }

  private Report play(int seed, String keys, int threads) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("scenario.yaml"),
            "name: t\nseed: %d\nduration_s: 14\ngenerate: {viewers: 60, history: 0, rtt_ms: [40], %s}"
                .formatted(seed, keys));
    Scenario scenario = ScenarioReader.read(file);
    SimulationSettings settings =
        new SimulationSettings(new LumenPolicy(), 1, threads).withPackets(true);
    return new Simulation(scenario, settings, ASSETS).measure();
  }
}
