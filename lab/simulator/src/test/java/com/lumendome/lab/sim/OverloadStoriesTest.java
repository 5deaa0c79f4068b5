package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Full sites of 20 viewers, whose networks silently carry half their links. That is room for 33
 * base layers each, but not for a second copy of everybody's. Each overload begins at 15 s.
 */
class OverloadStoriesTest {
  private static final Assets ASSETS = new Assets();

  @TempDir Path folder;

  @Test
  void twoSitesRecoverFromAnOutageOfTheirViewersNetwork() throws IOException {
    assertRecovers(
        "site_viewers: [20, 20]", each("15, do: isolate, for_s: 8, from: viewers", "s1", "s2"), 23);
  }

  @Test
  void soDoTwoMachinesOfOneSite() throws IOException {
    assertRecovers(
        "site_viewers: [20], site_edges: 2",
        each("15, do: isolate, for_s: 8, from: viewers", "s1"),
        23);
  }

  @Test
  void threeRecoverFromARollingRestart() throws IOException {
    String restart = ", do: restart, graceful: true";
    assertRecovers(
        "site_viewers: [20, 20, 20]",
        each(15 + restart, "s1") + each(22 + restart, "s2") + each(29 + restart, "s3"),
        36);
  }

  @Test
  void andFromAColdStart() throws IOException {
    assertRecovers(
        "site_viewers: [20, 20, 20]",
        each("15, do: crash", "s1", "s2", "s3") + each("20, do: wipe", "s1", "s2", "s3"),
        20);
  }

  @Test
  void fourRecoverOnceALostRegionIsBack() throws IOException {
    assertRecovers(
        "site_viewers: [20, 20, 20, 20], regions: 2",
        each("15, do: crash", "r1") + each("30, do: restart", "r1"),
        30);
  }

  /** These sites have their whole links. */
  @Test
  @KnownBug(journal = "cold-start-behind-narrow-origins-stays-stalled", failsWith = "plays on")
  void alsoBehindVeryNarrowOrigins() throws IOException {
    play(
        "origin_mbps: 15",
        "site_viewers: [20, 20, 20], shows: 6",
        each("15, do: crash", "s1", "s2", "s3") + each("20, do: wipe", "s1", "s2", "s3"),
        20);
  }

  private static String each(String fault, String... targets) {
    return Stream.of(targets)
        .map(it -> "{at_s: %s, target: %s},".formatted(fault, it))
        .collect(Collectors.joining());
  }

  /** Stalls end within 10 s of their cause, and the picture is back within 30. */
  private void assertRecovers(String sites, String faults, int overS) throws IOException {
    Scenario scenario = play("", sites + ", network_share: 0.5, queue_ms: 50", faults, overS);

    double linkBytes = 5 * scenario.viewers().size() / 20.0 * 100e6 * 0.1 / 8;
    assertThat(sharpBytes(folder.resolve("run"), overS + 30) / linkBytes)
        .as("the links' share for sharp tiles, of the 0.18 that base layers leave")
        .isGreaterThan(0.09);
  }

  private Scenario play(String keys, String sites, String faults, int overS) throws IOException {
    int endS = overS + 35;
    Scenario scenario =
        ScenarioReader.read(
            Files.writeString(
                folder.resolve("scenario.yaml"),
                """
                name: t
                seed: 5
                duration_s: %d
                byte_scale: 0.1
                generate: {%s, site_link_mbps: [100], history: 0, timing: spread, show_seconds: 200}
                faults: [%s]
                %s
                """
                    .formatted(endS, sites, faults, keys)));
    Path run = folder.resolve("run");
    new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS).check(run);

    assertThat(Story.linesByPlayer(run, "play"))
        .hasSameSizeAs(scenario.viewers())
        .allSatisfy((viewer, plays) -> assertNoStall(viewer, plays, overS + 10, endS));
    return scenario;
  }

  private static void assertNoStall(String viewer, List<Story.Line> plays, int fromS, int endS) {
    double[] startsS =
        plays.stream()
            .filter(play -> play.atS() > fromS)
            .mapToDouble(play -> play.atS() - Long.parseLong(play.fields().get(1)) / 1e6)
            .toArray();
    assertThat(startsS).as(viewer + " plays on").hasSizeGreaterThanOrEqualTo(endS - fromS - 1);
    assertThat(startsS[startsS.length - 1] - startsS[0]).as(viewer + " plays on").isLessThan(0.001);
  }

  /** In the five seconds from then. */
  private static double sharpBytes(Path run, int fromS) throws IOException {
    return Story.linesByPlayer(run, "piece").values().stream()
        .flatMap(List::stream)
        .filter(it -> it.atS() >= fromS && it.atS() < fromS + 5)
        .mapToDouble(it -> Long.parseLong(it.fields().getLast()))
        .sum();
  }
}
