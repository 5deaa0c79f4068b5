package com.lumendome.lab.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.lab.heads.Fireworks;
import com.lumendome.lab.heads.SyntheticHead;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratorTest {
  private static final String HEAD = "name: a\nseed: 1\nduration_s: 10\n";

  @TempDir Path folder;

  private Scenario read(String yaml) throws IOException {
    return ScenarioReader.read(Files.writeString(folder.resolve("a.yaml"), HEAD + yaml));
  }

  private Scenario generate(String keys) throws IOException {
    return read("generate: {" + keys + "}");
  }

  private static LongSummaryStatistics playheads(Scenario scenario) {
    return scenario.viewers().stream().mapToLong(v -> v.startUs() - v.joinUs()).summaryStatistics();
  }

  @Test
  void aPremiereTakesItsShareOfTheViewersAndHoldsThemInStep() throws IOException {
    Scenario peak =
        generate(
            "viewers: 400, shows: 3, show_seconds: 7200, timing: scattered, join_over_s: 8, premiere: {share: 0.25, at_s: 6}");

    assertThat(peak.viewers())
        .filteredOn(viewer -> viewer.show().equals("premiere"))
        .hasSize(100)
        .allMatch(viewer -> peak.startAtUs(viewer) - viewer.startUs() == 6_000_000)
        .anyMatch(viewer -> viewer.startUs() == 0)
        .anyMatch(viewer -> viewer.startUs() > 0);
  }

  @Test
  void aFaultOnARegionBefallsEveryMachineOfIt() throws IOException {
    Scenario fleet =
        read(
            "generate: {sites: 4, regions: 2, site_edges: [1, 1, 1, 2]}\nfaults: [{at_s: 1, do: crash, target: r2}]");

    assertThat(fleet.faults()).extracting(Fault::target).containsExactly("s3", "s4-1", "s4-2");
  }

  @Test
  void theDefaultIsTheReferenceShow() throws IOException {
    Scenario show = generate("");
    assertThat(show.sites()).containsExactly(new Site("s1", 10_000, List.of()));
    assertThat(show.viewers()).hasSize(2_000).extracting(Viewer::trace).doesNotHaveDuplicates();
    assertThat(show.viewers())
        .allMatch(v -> v.linkMbps() >= 25 && v.linkMbps() <= 200 && v.rttUs() == 20_000);
    assertThat(show.shows().getFirst().history())
        .hasSize(30)
        .doesNotContainAnyElementsOf(show.viewers().stream().map(Viewer::trace).toList());
    assertThat(playheads(show).getMax()).isEqualTo(playheads(show).getMin());
  }

  @Test
  void sitesAtRealSizeHaveTheirOwnRingAndShow() throws IOException {
    Scenario mixed =
        read(
            "byte_scale: 0.1\ngenerate: {sites: 5, shows: 3, real_size_sites: 2, real_size_link_mbps: [2000]}");
    assertThat(mixed.sites()).map(mixed::scaledMbps).containsExactly(2e3, 2e3, 1e3, 1e3, 1e3);
    assertThat(mixed.site("s1").neighbors()).containsExactly("s2");
    assertThat(mixed.site("s5").neighbors()).containsExactly("s3", "s4");
    assertThat(mixed.viewers())
        .allMatch(v -> v.show().equals("show1-real") == mixed.site(v.site()).realSize());

    String spelledOut =
        ScenarioFiles.expand(
            generate("viewers: 4, sites: 2, real_size_sites: 1, history: 0"), folder);
    assertThat(read(spelledOut).sites()).map(Site::realSize).containsExactly(true, false);
  }

  @Test
  void spreadPlayheadsFillOneSecond() throws IOException {
    LongSummaryStatistics playheads = playheads(generate("timing: spread"));
    assertThat(playheads.getMax() - playheads.getMin()).isBetween(990_000L, 1_000_000L);
  }

  @Test
  void anotherHistoryLeavesTheViewersAsTheyWere() throws IOException {
    Scenario mirrored = generate("viewers: 50, mirror_history: true");
    assertThat(mirrored.viewers()).isEqualTo(generate("viewers: 50, history: 0").viewers());
    assertThat(mirrored.shows().getFirst().history())
        .extracting(trace -> ((SyntheticHead) trace).fireworks())
        .containsOnly(Fireworks.MIRRORED);
  }

  @ParameterizedTest
  @CsvSource({"120, 40000", "1200, 400000"})
  void aFleetIsUnevenWithSomeSitesFullAndNoneOver(int sites, int viewers) throws IOException {
    Scenario fleet = generate("shows: 100, sites: " + sites + ", viewers: " + viewers);
    Map<String, Long> bySite =
        fleet.viewers().stream().collect(groupingBy(Viewer::site, counting()));
    Map<String, Long> byShow =
        fleet.viewers().stream().collect(groupingBy(Viewer::show, counting()));
    assertThat(fleet.viewers()).hasSize(viewers);
    assertThat(bySite).hasSize(sites);
    assertThat(Collections.max(bySite.values())).isEqualTo(2_000);
    assertThat(Collections.min(bySite.values())).isLessThan(200);
    assertThat(byShow.get("show1")).isGreaterThan(20 * byShow.get("show100"));
    assertThat(fleet.sites()).allMatch(site -> site.neighbors().size() == 4);
  }

  @Test
  void theLargestSitesGetTheLargestLinksAndEverySiteItsShareOfSlowViewers() throws IOException {
    Scenario fleet =
        generate(
            "viewers: 20000, sites: 24, site_skew: 1, largest_links_mbps: [40000, 25000], slow_share: 0.2");
    Map<String, List<Viewer>> bySite = fleet.viewers().stream().collect(groupingBy(Viewer::site));
    List<List<Viewer>> crowds =
        bySite.values().stream().sorted(Comparator.comparingInt(crowd -> -crowd.size())).toList();
    assertThat(crowds.getFirst()).hasSizeBetween(5_290, 5_310);
    assertThat(crowds)
        .map(crowd -> fleet.site(crowd.getFirst().site()).linkMbps())
        .startsWith(40e3, 25e3, 10e3, 10e3);
    for (List<Viewer> crowd : crowds) {
      assertThat(crowd)
          .filteredOn(viewer -> viewer.linkMbps() <= 10)
          .hasSizeBetween(crowd.size() / 5, crowd.size() / 5 + 1);
    }
  }

  @Test
  void recordedVideosAndTheirViewersAreKeptApart() throws IOException {
    for (String file : List.of("a/1", "a/2", "b/1", "b/2")) {
      Path path = folder.resolve("real/" + file + ".csv");
      Files.createDirectories(path.getParent());
      Files.writeString(path, "t_ms,yaw_deg,pitch_deg\n0,0,0\n8950,0,0\n");
    }
    Scenario measuring = generate("viewers: 3, traces: real");
    assertThat(measuring.shows().getFirst().seconds()).isEqualTo(9);
    assertThat(measuring.shows().getFirst().history()).containsExactly(real("b/1"));
    assertThat(measuring.viewers()).extracting(Viewer::trace).containsOnly(real("b/2"));
    assertThat(generate("viewers: 3, traces: real, videos: fitting").viewers())
        .extracting(Viewer::trace)
        .containsOnly(real("a/2"));
  }

  private TraceSource real(String name) {
    return new TraceSource.File(folder.resolve("real/" + name + ".csv"));
  }

  @Test
  void plainFilesGiveTheSameScenario() throws IOException {
    Scenario made = generate("viewers: 9, sites: 3, shows: 2, history: 2, rtt_ms: [5, 80]");
    Scenario plain = read(ScenarioFiles.expand(made, folder));
    assertThat(plain)
        .usingRecursiveComparison()
        .ignoringFields("shows.history", "viewers.trace")
        .isEqualTo(made);
    assertThat(plain.shows()).allMatch(show -> show.history().size() == 2);
    assertThat(
            plain
                .viewers()
                .get(4)
                .trace()
                .load()
                .poseAt(7_000_000)
                .distanceDeg(made.viewers().get(4).trace().load().poseAt(7_000_000)))
        .isLessThan(0.01);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          viewers: 400001 | viewers must be from 1 to 400000
          sites: 2, viewers: 4001 | the sites admit 4000 viewers, not 4001
          link_mbps: [200, 25] | must be from 200 to
          slow_link_mbps: [2] | needs 'slow_share'
          sites: 2, largest_links_mbps: [9, 8, 7] | there are only 2 sites
          timing: together | timing must be one of aligned, spread, scattered
          firework_kinds: [comet] | must be one of natural, place, zenith
          fireworks: false, firework_kinds: [seam] | needs at least one kind
          videos: all | needs 'traces'
          traces: nowhere | is not a folder
          traces: ., fireworks: true | does not go with 'traces'
          """)
  void aBadRecipeIsRefusedWithItsLineAndCause(String keys, String cause) {
    assertThatThrownBy(() -> generate(keys))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("a.yaml:4: ", cause);
  }
}
