package com.lumendome.routing;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.config.Coordinates;
import com.lumendome.config.SitePlace;
import com.lumendome.routing.FleetMap.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetMapTest {
  @Test
  void aSiteWithNoRegionGetsOneFromItsNeighbors() {
    FleetMap stated =
        ring(
            8,
            n ->
                n == 0 ? SitePlace.in("west") : n == 3 ? SitePlace.in("east") : SitePlace.UNSTATED);
    assertThat(List.of("6", "7", "0", "1")).map(stated::regionOf).containsOnly("west");
    assertThat(List.of("2", "3", "4", "5")).map(stated::regionOf).containsOnly("east");

    FleetMap unstated = ring(5, _ -> SitePlace.UNSTATED);
    assertThat(List.of("4", "0", "1")).map(unstated::regionOf).containsOnly("around 0");
    assertThat(List.of("2", "3")).map(unstated::regionOf).containsOnly("around 2");
  }

  @Test
  void otherRegionsTakeTurnsAndTheSitesOwnComesLast() {
    FleetMap fleet = ring(40, n -> SitePlace.in("r" + n / 10));
    List<String> regions = firstRefuges(fleet, 5, 40).stream().map(fleet::regionOf).toList();

    assertThat(regions.subList(0, 3)).containsExactlyInAnyOrder("r1", "r2", "r3");
    assertThat(regions.subList(3, 6)).isEqualTo(regions.subList(0, 3));
    assertThat(regions.subList(30, regions.size())).hasSize(7).containsOnly("r0");
  }

  @Test
  void aRegionsRefugesAreSpreadOverTheFleet() {
    FleetMap fleet = ring(240, n -> SitePlace.in("r" + n / 10));
    Map<String, Long> homes =
        IntStream.range(0, 10)
            .boxed()
            .flatMap(site -> firstRefuges(fleet, site, 8).stream())
            .collect(groupingBy(id -> id, counting()));

    assertThat(homes).hasSizeGreaterThan(60);
    assertThat(homes.values()).allMatch(count -> count <= 3);
  }

  @Test
  void noQuarterOfARingHoldsMostOfASitesRefuges() {
    FleetMap fleet = ring(240, _ -> SitePlace.UNSTATED);
    for (int site = 0; site < 60; site++) {
      assertThat(firstRefuges(fleet, site, 8))
          .filteredOn(id -> Integer.parseInt(id) < 60)
          .hasSizeLessThanOrEqualTo(3);
    }
  }

  @Test
  void nearerRegionsComeFirstAndTilesOfAnotherSizeAreNoRefuge() {
    FleetMap fleet =
        new FleetMap(
            List.of(
                at("tokyo", 35.7, 139.7, false),
                at("oslo", 59.9, 10.7, false),
                at("bergen", 60.4, 5.3, true),
                at("paris", 48.9, 2.4, false)));
    List<Refuge> refuges = fleet.refugesOf("oslo");

    assertThat(refuges).map(Refuge::id).containsExactly("paris", "tokyo");
    assertThat(refuges.getFirst().closeness()).as("1,340 km").isCloseTo(0.69, within(0.01));
  }

  private static Entry at(String id, double latitude, double longitude, boolean realSize) {
    SitePlace place =
        new SitePlace(Optional.empty(), Optional.of(new Coordinates(latitude, longitude)));
    return new Entry(id, List.of(), place, 100, realSize);
  }

  private static List<String> firstRefuges(FleetMap fleet, int site, int count) {
    return fleet.refugesOf("" + site).stream().limit(count).map(Refuge::id).toList();
  }

  private static FleetMap ring(int count, IntFunction<SitePlace> places) {
    return new FleetMap(
        IntStream.range(0, count)
            .mapToObj(
                n -> {
                  List<String> beside = List.of("" + (n + 1) % count, "" + (n + count - 1) % count);
                  return new Entry("" + n, beside, places.apply(n), 100, false);
                })
            .toList());
  }
}
