package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.PlaceList.Use;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.edge.site.link.LinkShare;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.neighbors.ViewerKey;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.steering.Inquiries;
import com.lumendome.edge.steering.Reach;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.node.config.SteeringMode;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Welcome;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiblingsViewersTest {
  private final SiteRig rig = new SiteRig(new Auction());

  @ParameterizedTest
  @CsvSource({"sibling, 7", "s2, 10"})
  void aSiblingsViewersTakePlacesAndAnotherSitesDoNot(String sender, int placesLeft) {
    rig.site.siblings(List.of("sibling"));
    rig.site.steer(
        new SteeringConfig(SteeringMode.PRICE, OptionalInt.empty(), new Reach(Map.of())));
    rig.run(4_000);
    rig.abilities = Set.of(Ability.INVITED);
    for (String viewer : List.of("ann", "bob", "cy")) {
      rig.site.receive(sender, Inquiries.propose(viewer, SiteRig.SHOW), rig.nowUs);
      rig.join(viewer, Hello.Need.NEWCOMER);
    }
    assertThat(rig.site.viewers()).isEqualTo(3);

    rig.abilities = Set.of();
    rig.join(20);
    assertThat(rig.site.viewers()).isEqualTo(3 + placesLeft);
  }

  @Test
  void inARushAMachineWelcomesOnlyItsPartUntilItHasHeardWhatTheOtherTook() {
    rig.shareLink();
    rig.run(12_000);
    List<SiteRig.Viewer> rush = rig.join(100);
    rig.run(25);
    assertThat(rush).filteredOn(it -> !it.got(Welcome.class).isEmpty()).hasSize(5);

    rig.shareLink(new LinkDemand(3, 3 * SiteRig.BASE_RATE, 0), Map.of());
    rig.run(25);
    assertThat(rush).filteredOn(it -> !it.got(Welcome.class).isEmpty()).hasSize(7);
    assertThat(rig.site.viewers()).isEqualTo(7);
  }

  @Test
  void inARushOfLastResortsOneMachineOfTwoTakesHalfOfTheRoom() {
    Hello.Need need = Hello.Need.LAST_RESORT;
    rig.shareLink();
    rig.run(12_000);
    IntStream.range(0, 100).forEach(n -> rig.join("v" + n, need));
    int atOnce = rig.site.viewers();
    for (int n = 0; n < 60; n++) {
      rig.run(25);
      rig.join("v" + rig.site.viewers(), need);
    }

    assertThat(atOnce).isGreaterThan(4).isEqualTo(Math.ceilDiv(rig.site.viewers(), 2));
  }

  @Test
  void aNewcomerToAFullSiteHearsThatOnlyOtherSitesHaveRoom() {
    rig.site.neighbors(Map.of("sibling", "ws://sibling", "s2", "ws://s2"));
    rig.site.siblings(List.of("sibling"));
    rig.run(150);
    IntStream.range(0, 10).forEach(n -> rig.join("v" + n, Hello.Need.NEWCOMER));

    Neighbors told = rig.join("late", Hello.Need.NEWCOMER).got(Neighbors.class).getLast();

    assertThat(told.sites())
        .extracting(it -> it.address() + " " + it.room())
        .containsOnly("ws://sibling 0", "ws://s2 1");
  }

  @Test
  void aMachineLeavesAPlaceForEachSiblingBeforeIt() {
    // Two places are kept for a failover in any case.
    assertThat(mostViewersBeside("s0a", "s0b", "s0c"))
        .isEqualTo(mostViewersBeside("s2", "s3", "s4") - 1);
  }

  private static int mostViewersBeside(String... siblings) {
    SiteRig machine = new SiteRig(new Auction());
    machine.site.neighbors(
        Stream.of(siblings).collect(Collectors.toMap(id -> id, id -> "ws://" + id)));
    machine.site.siblings(List.of(siblings));
    machine.shareLink();
    machine.run(12_000);
    for (int n = 0; n < 100; n++) {
      byte[] own = machine.toNeighbors.stream().filter(NeighborWatch::handles).toList().getLast();
      Stream.of(siblings).forEach(id -> machine.site.receive(id, own, machine.nowUs));
      machine.run(25);
      machine.join("v" + machine.site.viewers(), Hello.Need.LAST_RESORT);
    }
    return machine.site.viewers();
  }

  @Test
  void aSiblingThatKnowsNamesHearsWhoseThePlaceIsUntilItsViewerBidsThere() {
    rig.siblingHolds(Use.BIDDING);
    List<LinkDemand> told = rig.shareLink();
    SiteRig.Viewer ann = fillAfter("ann");
    int full = told.getLast().viewers();

    ann.bidding = false;
    rig.run(4_500);
    assertThat(told.getLast().viewers()).isEqualTo(full);
    byte[] list = rig.toNeighbors.stream().filter(PlaceList::handles).toList().getLast();
    assertThat(PlaceList.decode(list).places().filter(it -> it.use() == Use.KEPT))
        .extracting(PlaceList.Place::viewer)
        .containsExactly(ViewerKey.of("ann"));

    rig.siblingHolds(Use.BIDDING, "ann");
    rig.run(50);
    assertThat(told.getLast().viewers()).isEqualTo(full - 1);
  }

  /** A second copy of a base layer that is in use would overfill the link. */
  @ParameterizedTest
  @CsvSource({
    "IDLE, ann, 1",
    "IDLE, bob, 0",
    "KEPT, ann, 1",
    "KEPT, bob, 0",
    "ASKING, ann, 0",
    "BIDDING, ann, 0"
  })
  void onAFullLinkOnlyItsOwnViewerTakesUpAnIdlePlace(Use use, String comer, int admitted) {
    siblingFillsLinkAnd(0);
    rig.siblingHolds(use, "ann");
    rig.run(25);

    rig.join(comer, Hello.Need.LAST_RESORT);

    assertThat(rig.site.viewers()).isEqualTo(admitted);
  }

  /** The two names have one {@link String#hashCode}. */
  @ParameterizedTest
  @CsvSource({"Aa, 1", "BB, 0"})
  void aNameThatHashesAlikeTakesNobodysPlace(String comer, int admitted) {
    siblingFillsLinkAnd(0);
    rig.siblingHolds(Use.KEPT, "Aa");
    rig.run(25);

    rig.join(comer, Hello.Need.LAST_RESORT);

    assertThat(rig.site.viewers()).isEqualTo(admitted);
  }

  /** The link of a share is already less the floor, so only what is beyond it counts again. */
  @ParameterizedTest
  @CsvSource({"19, 0", "20, 0", "21, 1", "27, 7"})
  void aSilentMachinesBaseLayersTakeRoomOnlyBeyondItsFloor(int places, int roomTaken) {
    assertThat(mostViewersBesideAFloorFor20(places))
        .isEqualTo(mostViewersBesideAFloorFor20(0) - roomTaken);
  }

  private static int mostViewersBesideAFloorFor20(int places) {
    SiteRig machine = new SiteRig(new Auction());
    machine.siblingHolds(
        Use.BIDDING, IntStream.range(0, places).mapToObj(n -> "far" + n).toArray(String[]::new));
    double floor = 20 * SiteRig.BASE_RATE / LinkBudget.PAYLOAD_SHARE / LinkShare.MAX_BASE_SHARE;
    machine.shareLink(LinkDemand.NONE, Map.of("sibling", floor));
    for (int n = 0; n < 60; n++) {
      machine.run(125);
      machine.join("v" + machine.site.viewers(), Hello.Need.LAST_RESORT);
    }
    return machine.site.viewers();
  }

  @Test
  void oneWhoWaitsWithAPlaceDoesNotTakeTheRoomOfOneWhoIsSilent() {
    siblingFillsLinkAnd(1);
    Stream<PlaceList.Place> places =
        Stream.of(
            new PlaceList.Place(ViewerKey.of("ann"), Ground.RESIDENT, Use.KEPT, SiteRig.BASE_RATE),
            new PlaceList.Place(ViewerKey.of("bob"), Ground.RESIDENT, Use.IDLE, SiteRig.BASE_RATE));
    rig.site.siblings(List.of("sibling"));
    rig.site.receive("sibling", PlaceList.of(places).encode(), rig.nowUs);
    rig.run(25);

    rig.join("ann", Hello.Need.LAST_RESORT);

    assertThat(rig.site.viewers()).isZero();
  }

  private void siblingFillsLinkAnd(int morePlaces) {
    int most =
        morePlaces
            + (int)
                (SiteRig.WIRE_BYTES_PER_SECOND
                    * LinkBudget.PAYLOAD_SHARE
                    * LinkShare.MAX_BASE_SHARE
                    / SiteRig.BASE_RATE);
    rig.shareLink(new LinkDemand(most, most * SiteRig.BASE_RATE, 0), Map.of());
  }

  @Test
  void theMachinesShareOneBoundOnViewersTakenOnTheirWord() {
    rig.site.neighbors(Map.of("sibling", "ws://sibling", "s2", "ws://s2"));
    rig.site.siblings(List.of("sibling"));
    rig.shareLink(new LinkDemand(13, 13 * SiteRig.BASE_RATE, 0), Map.of());
    PlaceList three =
        PlaceList.of(
            Stream.of(1, 2, 3)
                .map(
                    it ->
                        new PlaceList.Place(
                            it, Ground.UNCONFIRMED, Use.BIDDING, SiteRig.BASE_RATE)));
    rig.site.receive("sibling", three.encode(), rig.nowUs);
    byte[] roomForEight =
        SiteReport.of(Condition.WELL, new Offer(Room.NEWCOMERS, 8, 8), List.of()).encode();

    for (int n = 0; n < 20; n++) {
      Stream.of("sibling", "s2").forEach(id -> rig.site.receive(id, roomForEight, rig.nowUs));
      rig.run(125);
      rig.join("v" + n, Hello.Need.LAST_RESORT);
    }

    assertThat(rig.site.viewers()).isEqualTo(8 - 3);
  }

  private SiteRig.Viewer fillAfter(String first) {
    rig.abilities = Set.of(Ability.HEDGE, Ability.QUEUE);
    SiteRig.Viewer viewer = rig.join(first, Hello.Need.NEWCOMER);
    for (int n = 0; n < 60; n++) {
      rig.run(125);
      rig.join("v" + rig.site.viewers(), Hello.Need.LAST_RESORT);
    }
    return viewer;
  }

  @Test
  void aSilentViewersPlaceIsFreeForItAtASiblingThatKnowsNoNames() {
    rig.site.siblings(List.of("sibling"));
    List<LinkDemand> told = rig.shareLink();
    SiteRig.Viewer ann = fillAfter("ann");
    int full = told.getLast().viewers();

    ann.bidding = false;
    rig.run(4_500);

    assertThat(told.getLast().viewers()).isEqualTo(full - 1);
  }
}
