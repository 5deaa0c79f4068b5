package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.placement.PlacementJob;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.sim.media.PhantomShow;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine cold sites in three regions, behind origins that could not feed them one by one. */
class FeedingSitesTest {
  private static final Assets ASSETS = new Assets();

  private static final String PREMIERE =
      """
      name: test
      seed: 11
      duration_s: 16
      origin_rtt_ms: 60
      origin_mbps: 30
      generate: {viewers: 90, sites: 9, regions: 3, site_link_mbps: [150], show_seconds: 600,
        timing: aligned, join_over_s: 4, history: 0%s}
      """;

  @TempDir Path folder;

  @Test
  void aPremiereLeavesTheOriginsAboutOnceAndAFillLinkSparesTheViewers() throws IOException {
    Report shared = check(PREMIERE.formatted(""), List.of());
    Report apart = check(PREMIERE.formatted(", fill_mbps: 300"), List.of());

    for (Report report : List.of(shared, apart)) {
      assertThat(Objects.requireNonNull(report.origins()).copies()).isLessThan(1.3);
      assertThat(report.sites().values())
          .allSatisfy(site -> assertThat(site.fillGbps()).isPositive());
    }
    assertThat(apart.quality().view().meanDb()).isGreaterThan(shared.quality().view().meanDb());
  }

  /** From the start, since sites soon hold the base layer far ahead. */
  @ParameterizedTest
  @EnumSource
  void ownersThatFailOnlyTheOtherSitesCostNoStall(OwnerFault.Kind kind) throws IOException {
    check(
        PREMIERE.formatted(""),
        Stream.of("s1", "s5", "s9").map(site -> new OwnerFault(kind, site, 0, us(16))).toList());
  }

  @Test
  void warmingEverySiteTakesOneCopyAndLessThanTwiceTheTimeOfOne() throws IOException {
    String yaml =
        "{name: test, seed: 3, duration_s: 90, origin_rtt_ms: 60, origin_mbps: 200, generate: {viewers: %d, sites: %<d, regions: %d, show_seconds: 60, history: 0}}";
    int sites = Integer.getInteger("warmed.sites", 12);
    World one = new World(scenario(yaml.formatted(1, 1)), settings(List.of()), ASSETS, null);
    World all =
        new World(
            scenario(yaml.formatted(sites, (int) Math.sqrt(sites))),
            settings(List.of()),
            ASSETS,
            null);

    int oneS = secondsToWarm(one);
    int allS = secondsToWarm(all);

    System.out.printf("One site: %d s. %d sites: %d s, %s%n", oneS, sites, allS, all.originLoad());
    assertThat(allS).isLessThan(2 * oneS);
    assertThat(all.originLoad().copies()).isLessThan(1.3);
  }

  /** The viewers would fill a link of 10 Mbps each, and leave a part of one of 100. */
  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void warmingAtFullSpeedCostsThoseWhoWatchATenthOfADecibelAtMost(int linkMbps) throws IOException {
    Scenario watched =
        scenario(
            "{name: test, seed: 4, duration_s: 16, origin_rtt_ms: 40, origin_mbps: 400, cache: {warm: true}, generate: {viewers: 60, sites: 3, site_link_mbps: [%d], show_seconds: 200, history: 0}}"
                .formatted(linkMbps));
    PhantomShow other = ASSETS.show(watched, new Scenario.Show("other", 200, 99, List.of()));
    Simulation simulation = new Simulation(watched, settings(List.of()), ASSETS);

    Report quiet = simulation.measure();
    Report warmed =
        simulation.measure(
            world -> {
              world.published().put(other.id(), other);
              warm(world, other.id());
            });

    System.out.printf(
        "%d Mbps: %s, and while warming %s, %s%n",
        linkMbps, quiet.quality().view(), warmed.quality().view(), warmed.origins());
    assertThat(Objects.requireNonNull(warmed.origins()).sentBytes()).isGreaterThan(20_000_000);
    assertThat(warmed.quality().stallS()).isZero();
    assertThat(warmed.quality().view().meanDb())
        .isGreaterThan(quiet.quality().view().meanDb() - 0.1);
    assertThat(warmed.quality().view().worst5Db())
        .isGreaterThan(quiet.quality().view().worst5Db() - 0.1);
  }

  /** The wait takes 3 s, and the origins would send the show in 2 s. */
  @Test
  void aWarmingWaitsOnlyOnceForOwnersWhoseViewersFillTheirLinks() throws IOException {
    Scenario full =
        scenario(
            "{name: test, seed: 1, duration_s: 12, byte_scale: 0.1, origin_rtt_ms: 60, generate: {site_viewers: [90, 90, 90], regions: 3, site_link_mbps: [500], show_seconds: 135, timing: aligned, join_over_s: 4, history: 0}}");
    List<PlacementJob> jobs = new ArrayList<>();

    Report report =
        new Simulation(full, settings(List.of()), ASSETS)
            .measure(
                world ->
                    jobs.add(
                        warm(world, world.published().keySet().iterator().next(), "s1", us(5))));

    assertThat(jobs.getFirst().done()).as("segments warmed").isEqualTo(135);
    assertThat(report.quality().stallS()).isZero();
  }

  private static List<PlacementJob> warm(World world, Digest show) {
    return world.edges().keySet().stream().map(site -> warm(world, show, site, 0)).toList();
  }

  private static PlacementJob warm(World world, Digest show, String site, long atUs) {
    PlacementJob job =
        new PlacementJob(
            show,
            PlacementJob.Kind.ORDERED,
            0,
            Double.POSITIVE_INFINITY,
            failure -> assertThat(failure).isEmpty());
    world.host(site).lane().at(atUs, () -> world.edge(site).cache().machine().place(job));
    return job;
  }

  private static int secondsToWarm(World world) {
    List<PlacementJob> jobs = warm(world, world.published().keySet().iterator().next());
    int seconds = 0;
    while (seconds < 600 && !jobs.stream().allMatch(PlacementJob::hasEnded)) {
      world.engine().runUntil(us(++seconds));
    }
    assertThat(jobs).allMatch(PlacementJob::hasEnded);
    return seconds;
  }

  private Report check(String yaml, List<OwnerFault> faults) throws IOException {
    Simulation.Checked run =
        new Simulation(scenario(yaml), settings(faults), ASSETS).check(folder.resolve("run"));
    assertThat(run.verdict().promises())
        .allSatisfy(
            (_, tally) -> assertThat(tally.violations()).as("%s", tally.examples()).isZero());
    assertThat(run.report().quality().stallS()).isZero();
    return run.report();
  }

  private Scenario scenario(String yaml) throws IOException {
    return ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), yaml));
  }

  private static SimulationSettings settings(List<OwnerFault> faults) {
    return new SimulationSettings(
        new LumenPolicy(), 1, 1, SimulatedConditions.CALM.withOwnerFaults(faults), List.of());
  }
}
