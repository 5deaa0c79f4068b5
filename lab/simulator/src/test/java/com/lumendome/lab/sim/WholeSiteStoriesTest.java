package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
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

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0.002", "4, 0.01", "4, 0.03", "8, 0.005", "16, 0.001"})
  void aRushAtAllMachinesFillsTheSiteToItsCapacityAndNoFurther(int edges, double gapS)
      throws IOException {
    // The last 40 come slowly, and take the places that two machines gave up at once.
    Simulation.Checked result =
        check(
            scenario(besideBergen(edges), names(140), n -> n < 100 ? 4 + n * gapS : n * 0.08, 14));

    assertThat(welcomedByOslo(13)).isEqualTo(80);
    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
  }

  /** Five or more viewers wait. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | do: isolate, target: oslo, for_s: 5, from: viewers
          3 | do: isolate, target: oslo, for_s: 6, from: viewers
          2 | do: isolate, target: oslo-2, for_s: 14, from: viewers
          3 | do: isolate, target: oslo-1, for_s: 14, from: viewers
          2 | do: isolate, target: oslo-1, for_s: 18, from: cluster
          3 | do: isolate, target: oslo-3, for_s: 18, from: cluster
          4 | do: isolate, target: oslo-2, for_s: 18, from: all
          3 | do: pause, target: oslo-1, for_s: 14
          2 | do: crash, target: oslo-2}, {at_s: 23, do: restart, target: oslo-2
          3 | do: crash, target: oslo-1}, {at_s: 36, do: restart, target: oslo-1
          2 | do: crash, target: oslo-2
          4 | do: crash, target: oslo-2
          3 | do: restart, target: oslo-1
          3 | do: restart, target: oslo-2, graceful: true
          """)
  void noFaultOfAFullSiteGivesAPlaceToOneWhoWaits(int edges, String fault) throws IOException {
    check(scenario(fullSite(edges, fault), names(30), n -> 4 + n * 0.3, 50));

    List<String> before = playingAt(20);
    assertThat(before).hasSize(survivable(edges));
    assertThat(playingAt(50)).hasSameElementsAs(before);
  }

  /** The link carries 27 base layers. */
  @ParameterizedTest
  @CsvSource({"2, oslo-1", "3, oslo-3"})
  void aCutThatOutlastsTheMachinesLastWordsOverfillsNoLink(int edges, String machine)
      throws IOException {
    String fault = "do: isolate, for_s: 70, from: cluster, target: " + machine;
    check(scenario(fullSite(edges, fault), names(35), n -> 4 + n * 0.3, 100));

    assertThat(playingAt(100)).containsAll(playingAt(20)).hasSizeBetween(survivable(edges), 27);
  }

  @ParameterizedTest
  @CsvSource({"2, oslo-1", "2, oslo-2", "3, oslo-3", "4, oslo-1"})
  void theViewersOfAFullSiteTakeTheirPlacesAlongToASibling(int edges, String machine)
      throws IOException {
    String fault = "do: isolate, for_s: 14, from: viewers, target: " + machine;
    Simulation.Checked result =
        check(scenario(fullSite(edges, fault), names(survivable(edges)), n -> 4 + n * 0.3, 36));

    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    assertThat(result.report().quality().stallS()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, oslo-1, 41", "2, oslo-2, 41", "3, oslo-3, 54"})
  void machinesThatAreLongPartedDoNotBothGiveTheFreePlacesAway(
      int edges, String machine, int inTheCut) throws IOException {
    String fault =
        "faults: [{at_s: 5, do: isolate, from: cluster, for_s: 18, target: %s}]".formatted(machine);

    check(
        scenario(
            besideBergen(edges) + fault, names(160), n -> n < 120 ? 3 + n * 0.15 : n * 0.2, 40));

    assertThat(welcomedByOslo(21)).as("before the cut ends").isEqualTo(inTheCut);
    assertThat(welcomedByOslo(39)).isEqualTo(80);
  }

  /** Twenty newcomers come each second, and the site has 20 places left at the cut. */
  @ParameterizedTest
  @CsvSource({"2, oslo-1", "2, oslo-2", "3, oslo-3"})
  void machinesThatAreJustPartedDoNotBothGiveTheFreePlacesAway(int edges, String machine)
      throws IOException {
    String fault =
        "faults: [{at_s: 7, do: isolate, from: cluster, for_s: 3, target: %s}]".formatted(machine);

    check(scenario(besideBergen(edges) + fault, names(140), n -> 4 + n * 0.05, 14));

    assertThat(welcomedByOslo(13)).as("places given").isLessThanOrEqualTo(80);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, true", "4, true", "2, false", "4, false"})
  void aFullSiteSendsEveryBaseLayerBesideADeadMachine(int edges, boolean registrarsRun)
      throws IOException {
    String fault = "do: crash, target: oslo-2";
    for (String registrar :
        registrarsRun ? List.<String>of() : List.of("registrar1", "registrar2")) {
      fault += "}, {at_s: 15, do: crash, target: " + registrar;
    }
    check(scenario(fullSite(edges, fault), names(25), n -> 4 + n * 0.3, 36));

    assertThat(playingAt(20)).hasSize(survivable(edges));
    assertThat(playingAt(36)).as("still playing").isEqualTo(playingAt(20));
    assertThat(playingAt(25)).as("with no stall").isEqualTo(playingAt(20));
  }

  /** Of the 27 base layers that the link of {@link #fullSite} carries. */
  private static int survivable(int edges) {
    return edges == 2 ? 12 : edges == 3 ? 18 : 16;
  }

  /** How many had their last welcome from there. */
  private long welcomedByOslo(double beforeS) throws IOException {
    return Story.linesByPlayer(folder.resolve("run"), "welcome").values().stream()
        .map(lines -> lines.stream().filter(it -> it.atS() < beforeS).toList())
        .filter(lines -> !lines.isEmpty())
        .map(List::getLast)
        .filter(it -> it.fields().get(1).startsWith("oslo"))
        .count();
  }

  private static String besideBergen(int edges) {
    return """
        steering: off
        sites:
          - {id: oslo, link_mbps: 400, neighbors: [bergen], edges: %d}
          - {id: bergen, link_mbps: 400, neighbors: [oslo]}
        """
        .formatted(edges);
  }

  private static String fullSite(int edges, String fault) {
    return """
    sites: [{id: oslo, link_mbps: 40, edges: %d}]
    faults: [{at_s: 20, %s}]
    """
        .formatted(edges, fault);
  }

  /** Those who began a segment in each of the three seconds before. */
  private List<String> playingAt(double atS) throws IOException {
    return Story.linesByPlayer(folder.resolve("run"), "play").entrySet().stream()
        .filter(
            player ->
                player.getValue().stream()
                        .filter(it -> it.atS() > atS - 3.1 && it.atS() <= atS)
                        .count()
                    >= 3)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(n -> "v" + n).toList();
  }

  private Simulation.Checked check(Scenario scenario) throws IOException {
    return new Simulation(scenario, new SimulationSettings(new LumenPolicy(), 1, 1), ASSETS)
        .check(folder.resolve("run"));
  }

  private static int sumAt(String site, Map<String, Integer> viewers) {
    return viewers.entrySet().stream()
        .filter(it -> it.getKey().startsWith(site))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  /** All have oslo's first machine as their home. Returns how many each machine has at the end. */
  private Map<String, Integer> play(String sites, int viewers, double gapS) throws IOException {
    Scenario candidates = scenario(sites, names(1_000), _ -> 2, 24);
    List<String> names =
        candidates.viewers().stream()
            .filter(it -> it.site().equals(candidates.sites().getFirst().id()))
            .map(Scenario.Viewer::id)
            .limit(viewers)
            .toList();
    Simulation.Checked result = check(scenario(sites, names, n -> 2 + n * gapS, 24));
    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    return result.report().steering().viewersAtEnd();
  }

  private Scenario scenario(
      String sites, List<String> names, IntToDoubleFunction joinS, double endS) throws IOException {
    int showS = (int) Math.max(60, endS);
    StringBuilder csv =
        new StringBuilder("viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace\n");
    for (int n = 0; n < names.size(); n++) {
      csv.append(
          "%s,oslo,encore,%s,0,%d,50,20,head.csv%n"
              .formatted(names.get(n), joinS.applyAsDouble(n), showS));
    }
    Files.writeString(folder.resolve("viewers.csv"), csv);
    Files.writeString(folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,0,0\n60000,90,10\n");
    String head =
        "name: t\nseed: 5\nduration_s: %s\nviewers: viewers.csv\nshows: [{id: encore, seconds: %d, seed: 3}]\n"
            .formatted(endS, showS);
    return ScenarioReader.read(Files.writeString(folder.resolve("scenario.yaml"), head + sites));
  }
}
