package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Tick;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a full site gives up when it cannot write as fast as its link could carry. */
class ShortOfCpuTest {
  private static final double LINK_BYTES_PER_SECOND =
      4 * SiteRig.WIRE_BYTES_PER_SECOND * LinkBudget.PAYLOAD_SHARE;

  private final SiteRig rig = new SiteRig(new Auction(), 40);
  private final List<Viewer> viewers = rig.join(40);
  private double behindUs;
  private double mostBehindUs;

  @BeforeEach
  void play() {
    rig.run(6_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.6, 0.8})
  void itSendsWhatItCanWriteAndEveryViewerKeepsSharpTiles(double cpuShare) {
    sentShare(cpuShare, 4);
    viewers.forEach(viewer -> viewer.received.clear());

    assertThat(sentShare(cpuShare, 10)).isBetween(0.85 * cpuShare, 1.01 * cpuShare);
    assertThat(mostBehindUs).isLessThan(4.0 * LinkBudget.TICK_US);
    assertThat(viewers).allMatch(viewer -> viewer.got(Grant.class).size() >= 8);
    assertThat(rig.site.status().baseMisses()).isZero();
    assertThat(rig.site.status().shortTicks()).isPositive();

    sentShare(10, 8);
    assertThat(sentShare(10, 4)).isGreaterThan(0.95);
  }

  @Test
  void withCpuForTheBaseLayerAloneNothingElseIsSent() {
    sentShare(0.28, 4);

    assertThat(sentShare(0.28, 15)).isLessThan(0.29);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void onePauseCostsLittle() {
    rig.nowUs += 750_000;
    rig.site.writesBehind(750_000);
    rig.run(25);

    assertThat(sentShare(10, 2)).isGreaterThan(0.85);
  }

  @Test
  void sharpTilesGiveWayWhileCallersWaitForTheirHandshakes() {
    callersWait(400, 1_000);
    viewers.forEach(viewer -> viewer.received.clear());
    callersWait(400, 5_000);

    assertThat(viewers).allMatch(viewer -> viewer.got(Grant.class).isEmpty());
    assertThat(rig.site.status().baseMisses()).isZero();
    sentShare(10, 8);
    assertThat(sentShare(10, 4)).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @CsvSource({"1.9, false", "2.1, true"})
  void onFourCoresTheyGiveWayOnlyIfServingTakesMoreThanTwo(double serving, boolean giveWay) {
    rig.site.coresInUse(serving, 4);
    callersWait(400, 1_000);

    assertThat(rig.site.status().shortTicks() > 0).isEqualTo(giveWay);
  }

  @Test
  void aSiteWhoseOwnThreadIsFullSaysThatItIsShortOfCpu() {
    for (int tick = 0; tick < 60; tick++) {
      rig.nowUs += 15_000;
      rig.run(25);
    }

    assertThat(rig.site.shortOfCpu()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"40, 5000", "3000, 150"})
  void aShortWaitOrTheQueueThatAPauseLeavesCostsNothing(int waitMs, int forMs) {
    callersWait(waitMs, forMs);
    rig.run(1_000);

    assertThat(rig.site.status().shortTicks()).isZero();
  }

  @Test
  void aNewcomerGetsItsFirstTwoSegmentsInOneBurst() {
    SiteRig roomy = new SiteRig(new Auction(), 400);
    roomy.site.writesBehind(150_000);
    roomy.run(2_000);
    Viewer newcomer = roomy.join("new", Need.NEWCOMER);
    roomy.run(25);

    assertThat(newcomer.got(BasePiece.class))
        .filteredOn(piece -> piece.segment() == 1)
        .last()
        .matches(
            piece -> piece.offset() + piece.payload().length() == roomy.base(1).length(),
            "is whole");
  }

  @Test
  void aTurnOfTheHeadGetsNoBurstOfItsOwnWhileNoSharpTilesAreSold() {
    callersWait(400, 3_000);
    Viewer turning = viewers.getFirst();
    turning.received.clear();
    for (int turn = 0; turn < 20; turn++) {
      turning.bid(true);
      callersWait(400, 50);
    }

    assertThat(turning.got(Beat.class)).hasSizeBetween(4, 10);
  }

  @Test
  void viewersWhoseBaseLayerWaitsForTheCpuAreNotVisitedInEveryTick() {
    SiteRig large = new SiteRig(new Auction(), 200);
    large.site.writesBehind(150_000);
    large.run(2_000);
    List<Viewer> crowd = large.join(200);
    large.run(3_000);
    crowd.forEach(viewer -> viewer.visits = 0);
    large.run(1_000);

    assertThat(crowd.stream().mapToInt(viewer -> viewer.visits).average().orElseThrow())
        .isLessThan(20);
    assertThat(large.site.status().baseMisses()).isZero();
  }

  @Test
  void aViewerWhoSwitchesCameraKeepsItsPlaceWhileNewcomersAreRefused() {
    SiteRig busy = new SiteRig(new Auction(), 40);
    Viewer ann = busy.join("ann", Need.NEWCOMER);
    busy.run(2_000);
    busy.site.writesBehind(2_000_000);
    busy.run(10_000);
    assertThat(busy.join("bob", Need.NEWCOMER).closed).isTrue();

    ann.bidding = false;
    busy.site.closed(ann.session);

    assertThat(busy.new Viewer("ann", 1_000, Need.NEWCOMER, 0).closed).isFalse();
  }

  private void callersWait(int waitMs, int forMs) {
    for (int doneMs = 0; doneMs < forMs; doneMs += 25) {
      rig.site.callerWaited(waitMs * 1_000L, rig.nowUs);
      rig.run(25);
    }
  }

  /** Plays on a CPU that writes a share of the link, and returns the share that was sent. */
  private double sentShare(double cpuShare, int seconds) {
    rig.ticks.clear();
    mostBehindUs = 0;
    for (int tick = 0; tick < seconds * 40; tick++) {
      rig.site.writesBehind(behindUs > 0 ? LinkBudget.TICK_US + (long) behindUs : 0);
      rig.run(25);
      double workUs = rig.ticks.getLast().bytes() * 1e6 / (cpuShare * LINK_BYTES_PER_SECOND);
      behindUs = Math.max(0, behindUs + workUs - LinkBudget.TICK_US);
      mostBehindUs = Math.max(mostBehindUs, behindUs);
    }
    return rig.ticks.stream().mapToDouble(Tick::bytes).sum() / seconds / LINK_BYTES_PER_SECOND;
  }
}
