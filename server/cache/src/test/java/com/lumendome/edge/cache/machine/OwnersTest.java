package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.show.ReadAhead;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Digest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Thirty sites in five regions. */
class OwnersTest {
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final int SEGMENTS = 3_000;

  private static List<FleetEdge> fleet(int sites) {
    return IntStream.range(0, sites)
        .mapToObj(i -> new FleetEdge("s" + i, "s" + i, "r" + i % 5, 100))
        .toList();
  }

  @Test
  void everySitesWayEndsAtTheSameOwnerWithOrWithoutACrowd() {
    List<FleetEdge> fleet = fleet(30);
    for (int segment = 0; segment < 20; segment++) {
      Wanted tile =
          new Wanted.Tiles(SHOW, segment, CacheRig.SHOW.indexes.getFirst(), new Pieces(100));
      Set<String> ends = new HashSet<>();
      for (FleetEdge edge : fleet) {
        Owners owners = seenFrom(edge, fleet);
        for (int viewer = 0; fleet.indexOf(edge) % 2 == 0 && viewer < ReadAhead.CROWD; viewer++) {
          owners.playing(SHOW, segment);
        }
        List<Owners.Hop> route = owners.route(tile);
        assertThat(route).extracting(Owners.Hop::rank).isSorted().doesNotHaveDuplicates();
        ends.add(route.isEmpty() ? edge.node() : route.getLast().site().name);
      }
      assertThat(ends).hasSize(1);
    }
  }

  @Test
  void aSiteThatIsAddedTakesItsShareAndNothingElseMoves() {
    List<String> before = ownersInFirstRegion(fleet(30));
    List<String> after = ownersInFirstRegion(fleet(31));

    assertThat(
            IntStream.range(0, SEGMENTS)
                .filter(i -> !before.get(i).equals(after.get(i)))
                .mapToObj(after::get))
        .containsOnly("s30")
        .hasSizeBetween(SEGMENTS / 8, SEGMENTS / 6);
  }

  @Test
  void aSiteOwnsInProportionToItsLink() {
    List<FleetEdge> fleet =
        List.of(
            new FleetEdge("small", "small", "r0", 100), new FleetEdge("large", "large", "r0", 900));

    assertThat(ownersInFirstRegion(fleet))
        .filteredOn("small"::equals)
        .hasSizeBetween(SEGMENTS / 12, SEGMENTS / 8);
  }

  @Test
  void theMachinesOfASiteSplitAShowByWholeExtents() {
    List<FleetEdge> fleet =
        List.of(new FleetEdge("a", "site", "r0", 1), new FleetEdge("b", "site", "r0", 1));
    Owners a = seenFrom(fleet.getFirst(), fleet);
    Owners b = seenFrom(fleet.getLast(), fleet);

    for (int segment = 0; segment < SEGMENTS; segment++) {
      assertThat(a.owns(SHOW, segment, OwnerRank.SITE))
          .isNotEqualTo(b.owns(SHOW, segment - segment % ExtentName.SEGMENTS, OwnerRank.SITE));
    }
  }

  @Test
  void everyWayIntoASiteLeadsToTheMachineThatKeepsTheSegment() {
    FleetEdge outsider = new FleetEdge("x", "x", "r0", 2);
    List<FleetEdge> fleet =
        List.of(new FleetEdge("a", "site", "r0", 1), new FleetEdge("b", "site", "r0", 1), outsider);
    Owners a = seenFrom(fleet.getFirst(), fleet);
    Owners x = seenFrom(outsider, fleet);

    for (int segment = 0; segment < SEGMENTS; segment++) {
      Wanted head = new Wanted.Head(SHOW, segment);
      boolean keeps = a.owns(SHOW, segment, OwnerRank.SITE);
      assertThat(x.route(head)).allMatch(hop -> hop.site().name.equals(keeps ? "a" : "b"));
      // In any other rank, the answer would be booked on the viewers' link.
      assertThat(
              a.route(head).stream()
                  .filter(hop -> hop.site().name.equals("b"))
                  .map(Owners.Hop::rank))
          .isEqualTo(keeps ? List.of() : List.of(OwnerRank.SITE));
    }
  }

  @Test
  void twoSitesOfDifferentRegionsKeepEachExtentAndALoneViewerAsksThemFirst() {
    List<FleetEdge> fleet = fleet(30);
    List<Owners> all = fleet.stream().map(it -> seenFrom(it, fleet)).toList();
    for (int first = 0; first < SEGMENTS; first += ExtentName.SEGMENTS) {
      int segment = first;
      List<FleetEdge> keepers =
          fleet.stream()
              .filter(it -> all.get(fleet.indexOf(it)).keepsTiles(SHOW, segment))
              .toList();
      assertThat(keepers).hasSize(2).extracting(FleetEdge::region).doesNotHaveDuplicates();

      Wanted.Tiles tile =
          new Wanted.Tiles(SHOW, segment + 7, CacheRig.SHOW.indexes.getFirst(), new Pieces(100));
      FleetEdge near = keepers.getLast();
      FleetEdge asker =
          fleet.stream()
              .filter(it -> it.region().equals(near.region()) && !it.equals(near))
              .findFirst()
              .orElseThrow();
      assertThat(all.get(fleet.indexOf(asker)).routeByKeepers(tile))
          .extracting(hop -> hop.site().name)
          .startsWith(near.node(), keepers.getFirst().node());
    }
  }

  /** By segment, each of which must have exactly one. */
  private static List<String> ownersInFirstRegion(List<FleetEdge> fleet) {
    Map<Integer, String> bySegment = new TreeMap<>();
    for (FleetEdge edge : fleet.stream().filter(it -> it.region().equals("r0")).toList()) {
      Owners owners = seenFrom(edge, fleet);
      IntStream.range(0, SEGMENTS)
          .filter(it -> owners.owns(SHOW, it, OwnerRank.REGION))
          .forEach(it -> assertThat(bySegment.put(it, edge.node())).isNull());
    }
    assertThat(bySegment).hasSize(SEGMENTS);
    return List.copyOf(bySegment.values());
  }

  private static Owners seenFrom(FleetEdge self, List<FleetEdge> fleet) {
    Remotes remotes = new Remotes(new CacheRig(false).ports, new CacheTime(0));
    remotes.useSites(
        new FeedingFleet(self, false, fleet.stream().filter(it -> !it.equals(self)).toList()));
    return remotes.owners;
  }
}
