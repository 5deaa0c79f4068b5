package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.config.Coordinates;
import com.lumendome.config.SiteMachines;
import com.lumendome.config.SitePlace;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.routing.SiteChoice.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet's gossip in virtual time, and the choices that an origin makes from it. */
class RouterTest {
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final ViewerPlace NEAR_S5 = new ViewerPlace.Near("s5");

  private final Map<String, PeerMachine> nodes = new LinkedHashMap<>();
  private final Map<String, SiteLoad> loads = new HashMap<>();
  private final Map<String, HeldShows> held = new HashMap<>();
  private final Map<String, Long> sentBytes = new HashMap<>();
  private final Set<String> down = new HashSet<>();
  private final List<Runnable> inFlight = new ArrayList<>();
  private Router router;
  private long nowUs;

  @Test
  void placeHealthPriceAndContentEachDecide() {
    start(12);
    assertThat(best(NEAR_S5)).isEqualTo("s5");
    assertThat(best(ViewerPlace.parse("1,71"))).isEqualTo("s7");

    held.put("s6", HeldShows.of(Map.of(SHOW, 1.0), Map.of(), Set.of()));
    run(3);
    assertThat(best(NEAR_S5)).isEqualTo("s6");

    loads.put("s6", new SiteLoad(true, 900, 0.2));
    run(3);
    assertThat(best(NEAR_S5)).isEqualTo("s5");

    loads.put("s5", new SiteLoad(false, 0, 0));
    run(3);
    assertThat(best(NEAR_S5)).isEqualTo("s4");
  }

  @Test
  void aSiteWithTheBaseLayerIsPreferredAsAHomeAndAsARefuge() {
    start(24);
    assertThat(router.route(NEAR_S5, SHOW, nowUs).refuges().getFirst()).isNotEqualTo("s18");
    held.put("s18", HeldShows.of(Map.of(), Map.of(SHOW, 1.0), Set.of()));
    run(30);
    assertThat(router.route(NEAR_S5, SHOW, nowUs).refuges()).startsWith("s18");

    held.put("s6", HeldShows.of(Map.of(), Map.of(SHOW, 1.0), Set.of()));
    run(30);
    assertThat(best(NEAR_S5)).isEqualTo("s6");
  }

  @Test
  void steeringLeavesARoutedViewerLessSlackTheScarcerRateIs() {
    assertThat(Router.tolerance(0.04, true)).isCloseTo(2, within(0.01));
    assertThat(Router.tolerance(0.04, false)).isCloseTo(10, within(0.01));
    assertThat(Router.tolerance(0.2, true)).isCloseTo(1.19, within(0.01));
    assertThat(Router.tolerance(0.2, false)).isCloseTo(1.78, within(0.01));
  }

  @Test
  void aDeadQuarterIsMissedWithinSecondsAndNoOtherSiteIs() {
    start(240);
    IntStream.range(0, 60).forEach(i -> down.add("s" + i));
    run(6);
    for (int second = 0; second < 5; second++) {
      assertThat(silent()).containsExactlyInAnyOrderElementsOf(down);
      run(1);
    }
    Router.Routing routing = router.route(NEAR_S5, SHOW, nowUs);
    assertThat(routing.sites().getFirst()).isNotIn(down);
    assertThat(routing.refuges()).hasSize(4).doesNotContainAnyElementsOf(down);

    down.clear();
    run(5);
    assertThat(silent()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 120})
  void noNodeSendsMoreThanAFewHundredBytesASecondForEachSite(int sites) {
    start(sites);
    sentBytes.clear();
    run(10);

    assertThat(Collections.max(sentBytes.values()) / 10 / sites).isBetween(50L, 300L);
  }

  @Test
  void aRushIsSpreadOverTheSitesNearbyBeforeAnyOfThemReportsIt() {
    start(24);
    Map<String, Integer> counts = new HashMap<>();
    for (int viewer = 0; viewer < 3_000; viewer++) {
      counts.merge(router.route(NEAR_S5, SHOW, nowUs).sites().getFirst(), 1, Integer::sum);
    }

    assertThat(Collections.max(counts.values())).isLessThan(600);
    assertThat(counts).containsKey("s5").doesNotContainKey("s15");
  }

  @Test
  void aLargeSitesMachinesLeaveRoomInTheListForItsNeighbor() {
    start(osloAndSydney(16));
    assertThat(router.route(new ViewerPlace.Near("m0"), SHOW, nowUs).sites())
        .hasSize(8)
        .endsWith("sydney");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineHasThePlacesOfASiblingThatIsDrainedOrDeadAndNoMore(boolean dead) {
    start(osloAndSydney(2));
    loads.put("m0", new SiteLoad(true, 12, 0));
    loads.put("m1", new SiteLoad(dead, 0, 0));
    down.add(dead ? "m1" : "nobody");
    run(6);

    assertThat(IntStream.range(0, 10))
        .map(_ -> router.route(new ViewerPlace.Near("m0"), SHOW, nowUs).sites().getFirst())
        .filteredOn("m0"::equals)
        .hasSize(8);
  }

  @Test
  void anAdvanceSaleClosesNoSite() {
    start(osloAndSydney(2));
    ViewerPlace oslo = new ViewerPlace.Near("m0");
    Map<String, Integer> counts = new HashMap<>();
    for (int viewer = 0; viewer < 300; viewer++) {
      counts.merge(
          router.routeInAdvance(oslo, SHOW, Instant.EPOCH, nowUs).sites().getFirst(),
          1,
          Integer::sum);
    }

    assertThat(counts).isEqualTo(Map.of("m0", 150, "m1", 150));
    assertThat(router.explain(oslo, SHOW, nowUs))
        .allMatch(it -> it.state() == State.OPEN && it.onTheirWay() == 0);
  }

  @Test
  void oneThatGoesOnForLongSpreadsItsTicketsAsOneOrderDoes() {
    start(osloAndSydney(2));
    Map<String, Integer> counts = new HashMap<>();
    for (int viewer = 0; viewer < 20; viewer++) {
      Router.Routing routing =
          router.routeInAdvance(new ViewerPlace.Near("m0"), SHOW, Instant.EPOCH, nowUs);
      counts.merge(routing.sites().getFirst(), 1, Integer::sum);
      run(2);
    }

    assertThat(counts).isEqualTo(Map.of("m0", 10, "m1", 10));
  }

  @Test
  void ofVeryDearSitesTheNearestAndCheapestStillWins() {
    start(4);
    IntStream.range(0, 4)
        .forEach(i -> loads.put("s" + i, new SiteLoad(true, 900, i == 2 ? 0.52 : 0.73)));
    run(3);
    assertThat(best(new ViewerPlace.Near("s2"))).isEqualTo("s2");
  }

  @Test
  void landmarksAreAliveAndSpreadOverTheFleet() {
    start(36);
    down.add("s18");
    run(5);

    assertThat(router.landmarks("s0", 1, 7, nowUs))
        .hasSize(8)
        .doesNotContain("s0", "s18")
        .containsAnyOf("s16", "s17", "s19", "s20");
  }

  @Test
  void theLongestRangeSaysWhereAnAddressIsAndABadLineIsNamed(@TempDir Path folder)
      throws IOException {
    SiteDistances fleet = new SiteDistances(ring(4));
    Path file =
        Files.writeString(
            folder.resolve("ranges.csv"),
            "# ours\n10.0.0.0/8,s1\n10.1.2.0/23, 5,6\n2001:db8::/32,s2\n");
    AddressRanges ranges = AddressRanges.read(file, fleet);

    assertThat(
            Stream.of("10.1.4.0", "10.1.3.255", "::ffff:10.0.0.1", "2001:db8:ffff::1", "11.0.0.0")
                .map(it -> ranges.placeOf(AddressRanges.parseAddress(it)).text()))
        .containsExactly("s1", "5.0,6.0", "s1", "s2", "");
    for (String bad :
        List.of(
            "10.0.0.0/33,s1",
            "10.0.0.0/,s1",
            "localhost/8,s1",
            "10.0.0.0/8,NaN,0",
            "10.0.0.0/8",
            "9.1.0.0/8,s2")) {
      Files.writeString(file, "9.0.0.0/8,s1\n" + bad);
      assertThatThrownBy(() -> AddressRanges.read(file, fleet))
          .hasMessageContaining("ranges.csv:2: ");
    }
  }

  private String best(ViewerPlace place) {
    return router.explain(place, SHOW, nowUs).getFirst().site();
  }

  private List<String> silent() {
    return router.explain(NEAR_S5, SHOW, nowUs).stream()
        .filter(it -> it.state() == State.SILENT)
        .map(SiteChoice::site)
        .toList();
  }

  /** Along the equator, up to 10 degrees apart, in regions of six. */
  static FleetMap ring(int count) {
    return new FleetMap(
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new FleetMap.Entry(
                        "s" + i,
                        List.of("s" + (i + 1) % count, "s" + (i + count - 1) % count),
                        new SitePlace(
                            Optional.of("r" + i / 6),
                            Optional.of(new Coordinates(0, i * Math.min(10, 360.0 / count)))),
                        1_000,
                        false))
            .toList());
  }

  /** Oslo has 20 places on so many machines. Its neighbor is very far away. */
  private static FleetMap osloAndSydney(int machines) {
    SiteMachines oslo =
        new SiteMachines("oslo", IntStream.range(0, machines).mapToObj(i -> "m" + i).toList());
    SitePlace north =
        new SitePlace(Optional.empty(), Optional.of(new Coordinates(60, 11))).on(oslo);
    SitePlace south = new SitePlace(Optional.empty(), Optional.of(new Coordinates(-34, 151)));
    List<FleetMap.Entry> entries = new ArrayList<>();
    for (String id : oslo.ids()) {
      List<String> near = oslo.neighborsOf(id, Stream.of(SiteMachines.alone("sydney")));
      entries.add(new FleetMap.Entry(id, near, north, 20, false));
    }
    entries.add(new FleetMap.Entry("sydney", oslo.ids(), south, 20, false));
    return new FleetMap(entries);
  }

  private void start(int count) {
    start(ring(count));
  }

  private void start(FleetMap map) {
    for (FleetMap.Entry site : map.entries()) {
      String id = site.id();
      PeerMachine idle = new FleetGossip(id, new FleetMap(List.of()), (_, _) -> {}, 0);
      nodes.put(
          id,
          gossip(id, map)
              .beside(
                  idle,
                  _ -> loads.getOrDefault(id, new SiteLoad(true, 0, 0)),
                  _ -> held.getOrDefault(id, HeldShows.NONE)));
    }
    FleetGossip origin = gossip("", map);
    nodes.put("", origin);
    router = new Router(map, origin);
    run(6);
  }

  private FleetGossip gossip(String id, FleetMap map) {
    Peers peers =
        (to, message) -> {
          sentBytes.merge(id, (long) message.length, Long::sum);
          if (!down.contains(to)) {
            inFlight.add(() -> nodes.get(to).receive(id, message, clockUs(to)));
          }
        };
    return new FleetGossip(id, map, peers, clockUs(id));
  }

  /** No two agree. The origin's, whose id is empty, is the test's. */
  private long clockUs(String node) {
    return nowUs + 1_000_000L * node.hashCode();
  }

  private void run(int seconds) {
    for (int step = 0; step < 20 * seconds; step++) {
      nowUs += 50_000;
      List<Runnable> due = List.copyOf(inFlight);
      inFlight.clear();
      due.forEach(Runnable::run);
      nodes.forEach(
          (id, node) -> {
            if (!down.contains(id)) {
              node.tick(clockUs(id));
            }
          });
    }
  }
}
