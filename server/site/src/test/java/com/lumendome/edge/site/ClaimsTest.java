package com.lumendome.edge.site;

import static com.lumendome.protocol.Hello.Need.DISPLACED;
import static com.lumendome.protocol.Hello.Need.LAST_RESORT;
import static com.lumendome.protocol.Hello.Need.NEWCOMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.media.Bitrates;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.testing.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A site for 20, with a reserve of 4 and base layer for 69, goes by what its neighbors report. */
class ClaimsTest {
  private final SiteRig rig = new SiteRig(new Auction(), 20);
  private final Map<String, SiteReport> reports = new HashMap<>();

  @BeforeEach
  void twoNeighborsWithRoom() {
    rig.site.neighbors(Map.of("s2", "ws://s2", "s3", "ws://s3"));
    report("s2", Condition.WELL, Room.NEWCOMERS, names("away", 100));
    report("s3", Condition.WELL, Room.NEWCOMERS, List.of("bob"));
    run(250);
  }

  @Test
  void claimsThatNothingBearsOutLeaveTheReserveAndMostSharpTiles() {
    report("s3", Condition.WELL, Room.NEWCOMERS, names("near", 10));
    run(250);
    List<Viewer> residents = admitted("v", 20, NEWCOMER);
    double before = granted(residents);

    assertThat(admitted("liar", 50, DISPLACED)).isEmpty();
    List<Viewer> claimers = admitted("liar", 50, LAST_RESORT);

    assertThat(claimers).hasSize(10);
    assertThat(granted(residents) / before).isGreaterThan(0.7);
    assertThat(claimers).filteredOn(viewer -> !viewer.got(Grant.class).isEmpty()).hasSize(1);
    assertThat(claimers).allMatch(viewer -> viewer.got(SegmentHead.class).size() > 10);
    assertThat(claimers.getLast().got(Beat.class).getLast().leave()).isTrue();

    reports.remove("s2");
    run(750);
    assertThat(admitted("liar", 50, DISPLACED)).hasSize(10); // in their own places
    assertThat(admitted("away", 50, DISPLACED)).hasSize(4);
  }

  @Test
  void theWholeAudienceOfAnEmptyNeighborIsServedSinceItMayBeOutOfReach() {
    admitted("v", 20, NEWCOMER);
    report("s3", Condition.WELL, Room.NEWCOMERS, List.of());
    run(250);

    assertThat(admitted("new", 50, LAST_RESORT)).hasSize(20);
  }

  @ParameterizedTest
  @CsvSource({"18, 1, 19", "18, 8, 12", "30, 16, 14", "30, 29, 10"})
  void thoseWhomANeighborHasStoppedHearingAreServed(int before, int after, int served) {
    admitted("v", 20, NEWCOMER);
    report("s3", Condition.WELL, Room.NEWCOMERS, names("cut", before));
    run(250);
    report("s3", Condition.WELL, Room.NEWCOMERS, names("cut", after));
    run(20_000);

    assertThat(admitted("cut", 50, LAST_RESORT)).hasSize(served);
  }

  @Test
  void aNeighborThatLostItsViewersLongAgoBearsNoClaimOut() {
    admitted("v", 20, NEWCOMER);
    report("s2", Condition.WELL, Room.NEWCOMERS, names("away", 15));
    report("s3", Condition.WELL, Room.NEWCOMERS, names("near", 15));
    run(601_000);

    assertThat(admitted("liar", 50, LAST_RESORT)).hasSize(10);
  }

  @Test
  void twoHalfEmptyNeighborsBearOutNoMoreClaimsThanTheyHaveRoomFor() {
    admitted("v", 20, NEWCOMER);
    report("s2", Condition.WELL, Room.NEWCOMERS, names("away", 10));
    report("s3", Condition.WELL, Room.NEWCOMERS, names("near", 10));
    run(601_000);

    assertThat(admitted("liar", 50, LAST_RESORT)).hasSize(20);
  }

  @Test
  @KnownBug(journal = "false-claims-take-sharp-tiles", failsWith = "share of sharp bytes kept")
  void falseClaimsBesideAnEmptyNeighborLeaveMostSharpTiles() {
    report("s3", Condition.WELL, Room.NEWCOMERS, List.of());
    List<Viewer> residents = admitted("v", 20, NEWCOMER);
    double before = granted(residents);
    admitted("liar", 50, LAST_RESORT);

    assertThat(granted(residents) / before).as("share of sharp bytes kept").isGreaterThan(0.7);
  }

  @Test
  @KnownBug(journal = "false-claims-take-sharp-tiles", failsWith = "share of sharp bytes kept")
  void falseClaimsBesideANeighborWithOneViewerLeaveMostSharpTiles() {
    List<Viewer> residents = admitted("v", 20, NEWCOMER);
    double before = granted(residents);
    List<Viewer> claimers = admitted("liar", 50, LAST_RESORT);

    assertThat(granted(residents) / before).as("share of sharp bytes kept").isGreaterThan(0.7);
    assertThat(claimers).hasSize(10);
  }

  @Test
  @KnownBug(journal = "false-claims-take-sharp-tiles", failsWith = "Expected size: 10 but was: 38")
  void aNeighborThatHasLongHadOneViewerBearsNoClaimOut() {
    admitted("v", 20, NEWCOMER);
    report("s2", Condition.WELL, Room.NEWCOMERS, List.of("eve"));
    run(601_000);

    assertThat(admitted("liar", 50, LAST_RESORT)).hasSize(10);
  }

  @Test
  void falseClaimsCostTheOthersNoMoreThanTheirOwnBaseLayers() {
    List<Viewer> residents = admitted("v", 20, NEWCOMER);
    double before = granted(residents);
    List<Viewer> claimers = admitted("liar", 50, LAST_RESORT);

    assertThat(claimers).hasSize(19);
    double theirBase = 10 * claimers.size() * BaseRates.nominal(Bitrates.FULL_SIZE);
    double oneShare = before / residents.size();
    assertThat(granted(residents)).isGreaterThan(before - theirBase - oneShare);
  }

  /** Nothing tells these viewers from those above, whose claims are false. */
  @Test
  void theAudienceOfANeighborThatOnlyOneEverReachedIsServed() {
    admitted("v", 20, NEWCOMER);

    assertThat(admitted("cut", 19, LAST_RESORT)).hasSize(19);
  }

  @Test
  void theAudiencesOfTwoSuchNeighborsAreServed() {
    rig.site.neighbors(Map.of("s3", "ws://s3", "s4", "ws://s4"));
    reports.remove("s2");
    report("s4", Condition.WELL, Room.NEWCOMERS, List.of("eve"));
    run(250);
    admitted("v", 20, NEWCOMER);

    assertThat(admitted("cut", 38, LAST_RESORT)).hasSize(38);
  }

  @Test
  void claimsBesideManyQuietNeighborsLeaveTheReserveAndEveryBaseLayer() {
    rig.site.neighbors(Map.of("s2", "ws://s2", "s3", "ws://s3", "s4", "ws://s4", "s5", "ws://s5"));
    List.of("s4", "s5").forEach(id -> report(id, Condition.WELL, Room.NEWCOMERS, List.of(id)));
    run(250);
    admitted("v", 20, NEWCOMER);

    assertThat(admitted("liar", 100, LAST_RESORT)).hasSize(45);
    reports.remove("s2");
    run(750);
    assertThat(admitted("away", 45, LAST_RESORT)).hasSize(45);
    run(10_000);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void roomAtANeighborThatHasLostItsViewersDoesNotCount() {
    admitted("v", 20, NEWCOMER);
    reports.remove("s3");
    report("s2", Condition.UNHEARD, Room.NEWCOMERS, List.of());
    run(750);

    assertThat(admitted("new", 50, LAST_RESORT))
        .hasSize(45)
        .noneMatch(viewer -> viewer.session.place().baseOnly);
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAINING", "CUT_OFF", "UNHEARD", "LOST_ITS_CROWD"})
  void theViewersOfANeighborInTroubleAreServedInFull(Condition trouble) {
    admitted("v", 20, NEWCOMER);
    List<Viewer> early = admitted("away", 4, DISPLACED);
    report("s2", trouble, Room.NOBODY, List.of());
    run(500);

    List<Viewer> all = admitted("away", 100, LAST_RESORT);
    run(6_000);

    assertThat(early).hasSize(4);
    assertThat(all).hasSize(49);
    assertThat(all).noneMatch(viewer -> viewer.session.place().baseOnly);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void thoseWithNowhereElseToGoAreServedButLeaveTheReserve() {
    report("s2", Condition.WELL, Room.DISPLACED, names("away", 100));
    report("s3", Condition.WELL, Room.DISPLACED, List.of());
    run(250);
    assertThat(admitted("v", 100, LAST_RESORT)).hasSize(65);

    reports.remove("s2");
    run(750);
    assertThat(admitted("away", 100, DISPLACED)).hasSize(4);
  }

  @Test
  void theyAreSentOnAsFarAsANeighborHasHadPlacesForAWhile() {
    report("s2", Condition.WELL, Room.DISPLACED, names("away", 12));
    report("s3", Condition.WELL, Room.DISPLACED, List.of());
    run(250);
    List<Viewer> all = admitted("v", 30, LAST_RESORT);
    report("s2", Condition.WELL, Room.NEWCOMERS, names("away", 12));
    run(4_750);
    assertThat(askedToLeave(all)).isEmpty();

    run(1_000);
    assertThat(askedToLeave(all)).hasSize(4).noneMatch(it -> it.session.place().baseOnly);
    assertThat(askedToLeave(all.subList(0, 20))).isEmpty();

    report("s2", Condition.WELL, Room.DISPLACED, names("away", 20));
    run(750);
    assertThat(askedToLeave(all)).isEmpty();
  }

  @Test
  @KnownBug(journal = "machines-admit-past-capacity", failsWith = "viewers that may stay")
  void theyAreSentOnToANeighborThatHasPlacesAndIsShortOfCpuNowAndThen() {
    report("s2", Condition.WELL, Room.DISPLACED, List.of());
    report("s3", Condition.WELL, Room.DISPLACED, names("near", 20));
    run(250);
    List<Viewer> all = admitted("v", 28, LAST_RESORT);
    for (int blip = 0; blip < 4; blip++) {
      report("s2", Condition.WELL, Room.DISPLACED, List.of());
      run(250);
      report("s2", Condition.WELL, Room.NEWCOMERS, List.of());
      run(3_000);
    }

    assertThat(all.size() - askedToLeave(all).size())
        .as("viewers that may stay")
        .isLessThanOrEqualTo(24);
  }

  private static List<Viewer> askedToLeave(List<Viewer> viewers) {
    return viewers.stream().filter(it -> it.got(Beat.class).getLast().leave()).toList();
  }

  @Test
  void viewersThatStayOnAfterTheirSiteIsWellAgainGiveWayToTheNextFailover() {
    admitted("v", 20, NEWCOMER);
    report("s2", Condition.DRAINING, Room.NOBODY, names("away", 100));
    run(250);
    assertThat(admitted("away", 100, LAST_RESORT)).hasSize(49);
    report("s2", Condition.WELL, Room.NEWCOMERS, List.of());
    report("s3", Condition.WELL, Room.NEWCOMERS, names("next", 30));
    run(30_250);

    reports.remove("s3");
    run(750);
    assertThat(admitted("next", 30, LAST_RESORT)).hasSize(30);
    assertThat(rig.site.status().viewers()).isEqualTo(69);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 199, false",
    "false, 215, true",
    "true, 449, false",
    "true, 480, true",
  })
  void aSiteTakesViewersUntilItsOwnAreAtRiskAndMoreInAFailover(
      boolean failover, int lateMs, boolean full) {
    reports.clear();
    List<Viewer> residents = admitted("v", 5, NEWCOMER);
    run(failover ? 500 : 10_000);
    rig.site.writesBehind(lateMs * 1_000L);
    run(2_000);

    assertThat(rig.site.portRule().holds()).isEqualTo(full);
    assertThat(admitted("away", 1, LAST_RESORT).isEmpty()).isEqualTo(full);
    assertThat(residents).noneMatch(viewer -> viewer.closed);
  }

  @Test
  void aSiteThatIsBehindSendsNewConnectionsToANeighborAndOffersItNoRoom() {
    admitted("v", 5, NEWCOMER);
    rig.site.writesBehind(100_000);
    run(2_000);
    assertThat(rig.site.portRule().turnsAway(0)).isFalse();
    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).offer.room()).isEqualTo(Room.DISPLACED);

    rig.site.writesBehind(300_000);
    run(1_000);
    assertThat(rig.site.portRule().turnsAway(0)).isTrue();
    assertThat(SiteReport.decode(rig.toNeighbors.getLast()).offer.room()).isEqualTo(Room.NOBODY);
  }

  @Test
  void aSiteThatKeepsUpSendsAwayThoseWhoHaveQueuedOnlyInARush() {
    admitted("v", 5, NEWCOMER);
    rig.site.writesBehind(100_000);
    run(6_000);
    rig.site.callerWaited(600_000, rig.nowUs);
    rig.run(25);
    assertThat(rig.site.portRule().turnsAway(600_000)).isFalse();

    for (int i = 0; i < 8; i++) {
      reports.forEach((site, report) -> rig.site.receive(site, report.encode(), rig.nowUs));
      rig.site.callerWaited(100_000, rig.nowUs);
      rig.run(25);
    }
    assertThat(rig.site.portRule().turnsAway(249_000)).isFalse();
    assertThat(rig.site.portRule().turnsAway(250_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "4, true"})
  void ticksThatComeLateFillASiteButOnePauseDoesNot(int lateTicks, boolean full) {
    admitted("v", 5, NEWCOMER);
    run(1_000);
    for (int i = 0; i < lateTicks; i++) {
      rig.nowUs += 250_000;
      reports.forEach((site, report) -> rig.site.receive(site, report.encode(), rig.nowUs));
      rig.run(25);
    }

    assertThat(admitted("new", 1, NEWCOMER).isEmpty()).isEqualTo(full);
  }

  /** As when the network behind a site carries less than its link, and the reports are lost too. */
  @Test
  void aSiteGoesPastItsLimitsOnlyWhileItsBaseLayerGetsThrough() {
    SiteRig large = new SiteRig(new Auction(), 200);
    List<Viewer> watching = large.join(200);
    large.run(5_000);
    assertThat(lastResorts(large, "early")).as("so many at a time").isEqualTo(100);
    large.run(3_000);
    assertThat(lastResorts(large, "next")).isEqualTo(100);

    watching.forEach(viewer -> viewer.reading = false);
    large.run(10_000);
    assertThat(lastResorts(large, "late")).isZero();

    watching.forEach(viewer -> viewer.reading = true);
    large.run(8_000);
    assertThat(lastResorts(large, "later")).isEqualTo(100);
  }

  @Test
  void nobodyWhoCouldMoveHoldsADrainUp() {
    Viewer deaf = rig.join("deaf", NEWCOMER);
    rig.site.drain();
    run(5_750);
    assertThat(rig.site.viewersToDrain()).isOne();

    run(500);
    assertThat(admitted("liar", 3, LAST_RESORT)).hasSize(3);
    assertThat(rig.site.viewersToDrain()).isZero();
    assertThat(deaf.closed).isFalse();

    reports.clear();
    run(750);
    assertThat(rig.site.viewersToDrain()).isEqualTo(4);
  }

  @Test
  void aDrainedSiteTakesNoViewerFromAnotherThatDrainsUntilThatStops() {
    rig.site.drain();
    reports.clear();
    report("s2", Condition.DRAINING, Room.NOBODY, names("away", 1));
    run(750);
    assertThat(admitted("away", 1, LAST_RESORT)).isEmpty();

    reports.clear();
    run(750);
    assertThat(admitted("away", 1, LAST_RESORT)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
  void whoeverReconnectsWhileTheReserveIsInUseGetsItsPlaceBack(boolean displaced, int waiting) {
    List<Viewer> residents = admitted("v", 20, NEWCOMER);
    reports.remove("s2");
    run(750);
    List<Viewer> fled = admitted("away", 100, LAST_RESORT);
    report("s2", Condition.WELL, Room.DISPLACED, names("new", 20));
    report("s3", Condition.WELL, Room.DISPLACED, names("near", 20));
    run(10_000);
    assertThat(admitted("waiter", waiting, LAST_RESORT)).isEmpty();

    Viewer leaving = (displaced ? fled : residents).getLast();
    rig.site.closed(leaving.session);
    run(500);

    assertThat(admitted("waiter", 1, LAST_RESORT)).isEmpty();
    assertThat(rig.join(leaving.session.viewer, NEWCOMER).closed).isFalse();
    assertThat(rig.site.viewers()).isEqualTo(residents.size() + fled.size());
  }

  @Test
  void aRushOfViewersThatSayTheyWereKeptWaitingCostsOnlyTheirShare() {
    SiteRig large = new SiteRig(new Auction(), 200);
    Viewer watching = large.join(1).getFirst();
    large.run(6_000);
    watching.received.clear();
    for (int round = 0; round < 4; round++) {
      for (String name : names("few", 30)) {
        large.new Viewer(name, round + 1, DISPLACED).startUs -= 1_000_000;
      }
      large.run(900);
    }

    assertThat(large.site.status().shortTicks()).isZero();
    assertThat(watching.got(Grant.class)).hasSizeGreaterThan(4);
  }

  @Test
  void startingAgainWithoutEndDrawsNoMoreBaseLayerThanPlaying() {
    long heads = 0;
    for (int counter = 1; counter <= 40; counter++) {
      Viewer viewer = rig.new Viewer("ann", counter, NEWCOMER);
      run(1_000);
      heads += viewer.got(SegmentHead.class).size();
    }
    Viewer last = rig.new Viewer("ann", 41, NEWCOMER);
    run(6_000);

    assertThat(heads).isLessThan(60);
    assertThat(last.got(SegmentHead.class)).hasSizeGreaterThan(7);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  private static long lastResorts(SiteRig site, String prefix) {
    return names(prefix, 150).stream().filter(name -> !site.join(name, LAST_RESORT).closed).count();
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private List<Viewer> admitted(String prefix, int count, Need need) {
    return names(prefix, count).stream()
        .map(name -> rig.new Viewer(name, rig.nowUs, need))
        .filter(viewer -> !viewer.closed)
        .toList();
  }

  private void report(String site, Condition condition, Room room, List<String> viewers) {
    reports.put(site, SiteReport.of(condition, new SiteReport.Offer(room, 4, 20), viewers));
  }

  private void run(int ms) {
    for (int done = 0; done < ms; done += 250) {
      reports.forEach((site, report) -> rig.site.receive(site, report.encode(), rig.nowUs));
      rig.run(250);
    }
  }

  /** Over 10 s, once the market has settled. */
  private double granted(List<Viewer> viewers) {
    run(10_000);
    viewers.forEach(viewer -> viewer.received.clear());
    run(10_000);
    return viewers.stream()
        .flatMap(viewer -> viewer.got(Grant.class).stream())
        .mapToDouble(Grant::bytes)
        .sum();
  }
}
