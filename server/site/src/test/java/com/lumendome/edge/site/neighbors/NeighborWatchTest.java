package com.lumendome.edge.site.neighbors;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  void aSiteOfAnEarlierReleaseIsAnsweredAndHeard() {
    watch.report(REPORT, nowUs);
    watch.receive("old", new byte[] {'N'});
    assertThat(sent).containsExactly(new byte[] {'n', 0, 0, 0, 7});

    watch.report(REPORT, nowUs);
    assertThat(sent.getLast()).as("which it takes for a question").startsWith('N');
    watch.receive("old", new byte[] {'n', 0, 0, 0, 9});
    assertThat(watch.vouchedFor()).containsExactly("old");
    assertThat(watch.placesAt("old", false)).isEqualTo(9);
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
