package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hundred viewers, each alone in its part of a show, at a site that is cold or badly equipped.
 */
class FarOriginAndSlowDiskTest {
  private static final Assets ASSETS = new Assets();
  private static final String WARM = "cache: {disk_mb: 20000, warm: true}\n";

  @TempDir Path folder;

  @Test
  void farOriginsCostAWaitAtTheStartAndLittleQuality() throws IOException {
    Report near = play("");
    Report far = play("origin_rtt_ms: 150");

    assertThat(far.readyMs().max()).isBetween(near.readyMs().max() + 300, 1_500.0);
    assertThat(far.quality().stallS()).isZero();
    // Nobody shares a tile here, so each turn of a head that was not foreseen waits a round trip.
    assertThat(far.quality().view().worst5Db())
        .isGreaterThan(near.quality().view().worst5Db() - 1.5);
  }

  @Test
  void loneViewersWithLittleMemoryCostAboutAsManyBytesAsTheyAreSent() throws IOException {
    Report report =
        playAll(
            """
            name: test
            seed: 5
            duration_s: 12
            origin_rtt_ms: 8
            cache: {memory_mb: 100, disk_mb: 0}
            generate: {viewers: 100, show_seconds: 3600, timing: scattered, history: 0}
            """);

    var site = report.sites().get("s1");
    assertThat(site.sentGbps()).isGreaterThan(0.45);
    assertThat(site.fillGbps()).isLessThan(1.2 * site.sentGbps());
  }

  @Test
  void narrowOriginsCostLevelsAndNeverTheBaseLayer() throws IOException {
    Report report = play("origin_mbps: 200");
    Report narrower = play("origin_mbps: 100");

    assertThat(report.quality().stallS()).isZero();
    assertThat(narrower.quality().stallS()).isZero();
    assertThat(report.quality().view().meanDb()).isGreaterThan(36.0);
    assertThat(narrower.quality().view().meanDb())
        .isBetween(34.0, play("").quality().view().meanDb() - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aSlowOrHungDiskCostsNoQuality(int iops) throws IOException {
    Report report = play(WARM + slowDisk("s1", iops));

    assertThat(report.quality().stallS()).isZero();
    assertThat(report.quality().view().worst5Db())
        .isGreaterThan(play(WARM).quality().view().worst5Db() - 0.2);
  }

  @Test
  @KnownBug(journal = "slow-disk-costs-more-than-hung", failsWith = "dB with the slow disk")
  void aDiskThatFallsBehindIsNoWorseThanAHungOne() throws IOException {
    String site = WARM + "origin_rtt_ms: 100\n";
    double hungDb = play(site + slowDisk("s1", 0)).quality().view().meanDb();

    assertThat(play(site + slowDisk("s1", 600)).quality().view().meanDb())
        .as("dB with the slow disk")
        .isGreaterThan(hungDb - 1);
  }

  /** The disks of both sites are slow half of the time, or from mid-play on. */
  @ParameterizedTest
  @CsvSource({
    "warm, 0, 1.1",
    "warm, 200, 1.1",
    "warm, 600, 20",
    "mirrored, 0, 20",
    "mirrored, 5, 1.1"
  })
  void slowDisksCauseNoStallAmidJoinsAndAFailover(String held, int iops, double forS)
      throws IOException {
    StringBuilder yaml =
        new StringBuilder(
            """
            name: test
            seed: 5
            duration_s: 18
            origin_rtt_ms: 100
            cache: {disk_mb: 40000, %s: true}
            generate: {site_viewers: [30, 100], site_link_mbps: [500], shows: 2, show_seconds: 600,
                       timing: scattered, join_over_s: 8, rtt_ms: [10, 80], history: 0}
            faults:
            - {at_s: 11, do: crash, target: s1}
            """
                .formatted(held));
    for (double atS = 3; atS < 18; atS += 2 * forS) {
      for (String site : List.of("s1", "s2")) {
        yaml.append(
            "- {at_s: %s, do: slow_disk, target: %s, iops: %d, for_s: %s}\n"
                .formatted(atS, site, iops, forS));
      }
    }

    assertThat(playAll(yaml.toString()).quality().stallS()).isZero();
  }

  @Test
  void withNoOriginAWarmedDiskIsAllThatCounts() throws IOException {
    String noOrigins =
        WARM
            + "faults:\n- {at_s: 0, do: crash, target: origin1}\n- {at_s: 0, do: crash, target: origin2}\n";

    assertThat(play(noOrigins).quality().view().meanDb()).isGreaterThan(36);
    assertThat(play(noOrigins + slowDisk("s1", 20).replace("faults:\n", "")).quality().stallS())
        .isPositive();
  }

  @Test
  void withNoOriginADiskOfTooLittleSpeedStillGivesSharpTiles() throws IOException {
    Report report =
        play(
            WARM
                + """
                faults:
                - {at_s: 0, do: crash, target: origin1}
                - {at_s: 0, do: crash, target: origin2}
                - {at_s: 5, do: slow_disk, target: s1, iops: 20, for_s: 0.9}
                - {at_s: 6, do: slow_disk, target: s1, iops: 750, for_s: 60}
                """);

    assertThat(report.quality().stallS()).isZero();
    assertThat(report.quality().view().meanDb()).isGreaterThan(33);
  }

  @Test
  void aThinLinkIsAsSharpFromDiskAsFromOrigins() throws IOException {
    String thin =
        """
        name: thin
        seed: 5
        duration_s: 20
        byte_scale: 0.02
        generate: {viewers: 6, show_seconds: 600, timing: scattered, history: 0}
        """;

    assertThat(playAll(thin + WARM).quality().view().meanDb())
        .isGreaterThan(playAll(thin).quality().view().meanDb() - 0.3);
  }

  @Test
  void anOriginWhoseDiskHangsIsPassedOver() throws IOException {
    assertThat(play(slowDisk("origin1", 0)).quality().stallS()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"traces1, a simulated trace store cannot", "registrar1, in memory"})
  void aDiskThatCannotBeSlowedIsRefused(String node, String cause) {
    assertThatThrownBy(() -> play(slowDisk(node, 20)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  private static String slowDisk(String node, int iops) {
    return "faults:\n- {at_s: 0, do: slow_disk, target: %s, iops: %d, for_s: 60}"
        .formatted(node, iops);
  }

  private Report play(String keys) throws IOException {
    String yaml =
        """
        name: test
        seed: 5
        duration_s: 20
        generate: {viewers: 100, show_seconds: 600, timing: scattered, join_over_s: 5, history: 0}
        """;
    return playAll(yaml + keys);
  }

  private Report playAll(String yaml) throws IOException {
    Scenario scenario =
        ScenarioReader.read(Files.writeString(folder.resolve("scenario.yaml"), yaml));
    SimulationSettings settings =
        new SimulationSettings(new LumenPolicy(), 1, 1, SimulatedConditions.CALM, List.of());
    return new Simulation(scenario, settings, ASSETS).measure();
  }
}
