package com.lumendome.edge.site.neighbors;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.routing.Refuge;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeighborWatchTest {
  private static final SiteReport REPORT =
      SiteReport.of(Condition.WELL, new Offer(Room.NEWCOMERS, 7, 10), List.of("ann"));

  private final List<byte[]> sent = new ArrayList<>();
  private final NeighborWatch watch = new NeighborWatch((_, message) -> sent.add(message), 0);
  private long nowUs;

  @Test
  void oneSilenceEndsItsVouchingItsRoomAndItsGoodStanding() {
    watch.change(Set.of("s2"));
    watch.receive("s2", REPORT.encode());
    run(350);
    assertThat(watch.vouchedFor()).containsExactly("s2");
    assertThat(watch.placesAt("s2", false)).isEqualTo(7);
    assertThat(watch.anyInTrouble(watch.lateSitesOf("ann"))).isFalse();

    run(25);
    assertThat(watch.vouchedFor()).isEmpty();
    assertThat(watch.placesAt("s2", false)).isZero();
    assertThat(watch.placesAt("s2", true)).as("seen from a site that is cut off").isEqualTo(7);
    assertThat(watch.anyInTrouble(watch.lateSitesOf("ann"))).isTrue();
  }

  @Test
  void aSiteOfTheLastReleaseThatGreetsThisOneIsAnswered() {
    watch.changeFarSites(Set.of("s2"));
    watch.receive("s2", HexFormat.of().parseHex("4e0002000000070000000a00000001000179e1"));
    watch.report(REPORT, nowUs);

    assertThat(sent).containsExactly(REPORT.encode());
  }

  /** The two names have one {@link String#hashCode}. */
  @Test
  void twoSitesOfThisReleaseComeToTellEveryNameApart() {
    NeighborWatch other = new NeighborWatch((_, message) -> watch.receive("s2", message), 0);
    other.change(Set.of("s1"));
    other.report(SiteReport.brief(Condition.WELL, REPORT.offer, 1), nowUs);
    watch.report(REPORT, nowUs);
    other.receive("s1", sent.getLast());
    other.report(SiteReport.of(Condition.WELL, REPORT.offer, List.of("Aa")), nowUs);

    assertThat(watch.lateSitesOf("Aa")).containsExactly("s2");
    assertThat(watch.lateSitesOf("BB")).isEmpty();
  }

  @Test
  void aSiblingThatIsCutOffTooIsNoExcuse() {
    watch.change(Set.of("sibling", "s2"));
    watch.changeSiblings(List.of("sibling"));
    byte[] cutOff =
        SiteReport.of(Condition.CUT_OFF, new Offer(Room.NOBODY, 0, 10), List.of()).encode();
    watch.receive("sibling", cutOff);
    assertThat(watch.othersMayDoBetter()).as("while it hears no other site").isTrue();
    watch.receive("s2", REPORT.encode());
    assertThat(watch.othersMayDoBetter()).isTrue();
    watch.receive("s2", cutOff);
    assertThat(watch.othersMayDoBetter()).isFalse();
  }

  @Test
  void nobodyCanDoBetterThanASiteWithNoNeighbor() {
    assertThat(watch.othersMayDoBetter()).isFalse();
  }

  @Test
  void aNeighborThatHasJustComeBackIsNotReliedOnForFiveSeconds() {
    watch.change(Set.of("s2"));
    hear(1);
    assertThat(watch.steadyRoomForNewcomers()).isTrue();

    run(400);
    hear(49);
    assertThat(watch.roomForNewcomers()).isTrue();
    assertThat(watch.steadyRoomForNewcomers()).isFalse();

    hear(2);
    assertThat(watch.steadyRoomForNewcomers()).isTrue();
  }

  @Test
  void norIsOneThatHasJustHadNoRoomForNewcomers() {
    watch.change(Set.of("s2"));
    hear(60);
    Offer strained = new Offer(Room.DISPLACED, 7, 10);
    watch.receive("s2", SiteReport.brief(Condition.WELL, strained, 1).encode());
    hear(49);
    assertThat(watch.steadyRoomForNewcomers()).isFalse();

    hear(2);
    assertThat(watch.steadyRoomForNewcomers()).isTrue();
  }

  @Test
  void aSiteThatMayTurnItsOwnNewcomersAwayOffersNoRoomForItsNeighbors() {
    SiteRig rig = new SiteRig(new Auction());
    rig.site.neighbors(Map.of("s2", "ws://s2"));
    rig.join(1);
    rig.run(2_000);
    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).offer.room()).isEqualTo(Room.NEWCOMERS);

    rig.site.writesBehind(50_000);
    rig.run(1_000);
    assertThat(rig.site.shortOfCpu()).isTrue();
    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).offer.room()).isEqualTo(Room.DISPLACED);
  }

  @Test
  void aSiteThatWasHeldUpDoesNotBlameItsNeighbor() {
    watch.receive("s2", REPORT.encode());
    run(100);
    nowUs += 5_000_000;
    run(200);
    assertThat(watch.vouchedFor()).containsExactly("s2");

    run(100);
    assertThat(watch.vouchedFor()).isEmpty();
  }

  @Test
  void aRefugeHearsTheViewersNamesOnceASecondAndSendsNoneBack() {
    watch.changeFarSites(Set.of("refuge", "far"));
    watch.receive("far", REPORT.encode());
    for (int report = 0; report < 20; report++) {
      watch.relyOn("refuge");
      watch.report(REPORT, nowUs);
      run(100);
    }

    assertThat(sent).hasSize(40).filteredOn(it -> SiteReport.decode(it).namesViewers()).hasSize(2);
  }

  @Test
  void aFarSiteThatNoLongerReliesOnThisOneIsNoLongerWrittenTo() {
    watch.changeFarSites(Set.of("far"));
    watch.receive("far", REPORT.encode());
    run(60_100);
    watch.receive("far", REPORT.withoutViewers().encode());
    watch.report(REPORT, nowUs);

    assertThat(sent).isEmpty();

    watch.receive("far", REPORT.withoutViewers().encode());
    assertThat(watch.vouchedFor()).as("each change of which goes to every standby").isEmpty();
  }

  @Test
  void theNextInRankMakesUpForADeadRefugeAndAnEarlierClientFindsThemAmongTheNeighbors() {
    SiteLists lists = new SiteLists("s1", Map.of("s2", "s2"), watch);
    List<String> far = IntStream.range(0, 20).mapToObj(n -> "r" + n).toList();
    lists.changeRefuges(far.stream().map(id -> new Refuge(id, 0.5, false)).toList(), id -> id);
    lists.update(false);
    run(400);
    far.subList(1, 20).forEach(id -> watch.receive(id, REPORT.encode()));
    hear(1);
    lists.update(false);

    Hello plain =
        new Hello(1, 1, Hello.Need.NEWCOMER, 10, new Playhead(0, 0, 0, 0), new LinkReport(0, 0, 0));
    Refuges refuges = (Refuges) lists.messagesFor(plain.with(Set.of(Ability.REFUGES))).getLast();
    assertThat(refuges.sites()).map(Neighbor::room).containsExactly(0, 4, 4, 4, 4, 4, 4, 4, 4);
    Neighbors both = (Neighbors) lists.messagesFor(plain).getFirst();
    assertThat(both.sites()).map(Neighbor::room).containsExactly(7, 0, 1, 1, 1, 1, 1, 1, 1, 1);
  }

  @ParameterizedTest
  @CsvSource({"7, UNHEARD", "8, LOST_ITS_CROWD"})
  void aSiteSaysWhenAWholeCrowdFallsSilent(int viewers, Condition expected) {
    SiteRig rig = new SiteRig(new Auction());
    rig.site.neighbors(Map.of("s2", "ws://s2"));
    List<SiteRig.Viewer> crowd = rig.join(viewers);
    rig.run(2_000);
    crowd.forEach(viewer -> viewer.bidding = false);
    rig.run(1_000);

    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).condition).isEqualTo(expected);
  }

  @Test
  void aSiteThatReadsItsSocketsLateDoesNotSaySo() {
    SiteRig rig = new SiteRig(new Auction());
    rig.site.neighbors(Map.of("s2", "ws://s2"));
    List<SiteRig.Viewer> crowd = rig.join(8);
    rig.run(2_000);
    crowd.forEach(viewer -> viewer.bidding = false);
    rig.site.writesBehind(800_000);
    rig.run(1_000);

    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).condition).isEqualTo(Condition.WELL);
  }

  private void hear(int reports) {
    for (int i = 0; i < reports; i++) {
      watch.receive("s2", REPORT.encode());
      run(100);
    }
  }

  private void run(int ms) {
    for (long endUs = nowUs + ms * 1_000L; nowUs < endUs; ) {
      nowUs += LinkBudget.TICK_US;
      watch.tick(nowUs);
    }
  }
}
