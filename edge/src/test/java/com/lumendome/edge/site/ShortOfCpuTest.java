package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a site gives up when its ticks come late, or its newcomers do. */
class ShortOfCpuTest {
  private final SiteRig rig = new SiteRig(new Auction(), 400);
  private final Viewer watching = rig.join(1).getFirst();

  @BeforeEach
  void play() {
    rig.run(6_000);
    watching.received.clear();
  }

  @ParameterizedTest
  @CsvSource({"16, 500, true", "15, 500, false", "16, 499, false"})
  void sharpTilesGiveWayToARushOfSlowJoins(int count, int handshakeMs, boolean rush) {
    List<Viewer> newcomers = join(count, handshakeMs);
    rig.run(300);
    watching.received.clear();
    rig.run(700);

    assertThat(watching.got(Grant.class).isEmpty()).isEqualTo(rush);
    assertThat(rig.site.status().shortTicks()).isEqualTo(rush ? 39 : 0);
    for (Viewer newcomer : newcomers) {
      assertThat(newcomer.got(SegmentHead.class))
          .extracting(SegmentHead::segment)
          .startsWith(0, 1, 2);
    }
  }

  @ParameterizedTest
  @CsvSource({"600, true, false", "700, true, true", "600, false, true"})
  void distanceAloneMakesNoRush(int handshakeMs, boolean wantsSharp, boolean rush) {
    List<Viewer> newcomers = join(16, handshakeMs - 200);
    newcomers.forEach(viewer -> viewer.bidding = false);
    rig.run(200);
    for (Viewer newcomer : newcomers) {
      newcomer.wantsSharp = wantsSharp;
      newcomer.bid(false);
    }
    rig.run(100);

    assertThat(rig.site.status().shortTicks() > 0).isEqualTo(rush);
  }

  @Test
  void aRushIsOverASecondAfterItsLastJoin() {
    join(16, 500);
    rig.run(1_300);
    watching.received.clear();
    rig.run(500);

    assertThat(watching.got(Grant.class)).isNotEmpty();
  }

  @Test
  void connectionsThatNeverBidHoldSharpTilesBackOnlyOnce() {
    join(16, 0).forEach(viewer -> viewer.bidding = false);
    rig.run(1_600);
    watching.received.clear();
    rig.run(500);

    assertThat(watching.got(Grant.class)).isNotEmpty();
  }

  @Test
  void aSiteThatMissesEveryOtherTickSendsOnlyTheBaseLayerThatIsDue() {
    runLate(40);
    watching.received.clear();
    runLate(240);

    assertThat(watching.got(Grant.class)).isEmpty();
    int playing = (int) ((rig.nowUs - watching.startUs) / 1_000_000);
    assertThat(watching.got(SegmentHead.class).getLast().segment() - playing).isBetween(3, 5);

    rig.run(1_000);
    assertThat(watching.got(Grant.class)).isNotEmpty();
  }

  @Test
  void onePauseChangesNothing() {
    rig.nowUs += 750_000;
    rig.run(100);

    assertThat(watching.got(Grant.class)).isNotEmpty();
  }

  private List<Viewer> join(int count, int handshakeMs) {
    List<Viewer> viewers =
        IntStream.range(0, count).mapToObj(i -> rig.join("new" + i, Need.NEWCOMER)).toList();
    viewers.forEach(viewer -> viewer.startUs -= handshakeMs * 1_000L);
    return viewers;
  }

  private void runLate(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      rig.nowUs += Site.TICK_US;
      rig.run(25);
      watching.bid(false);
    }
  }
}
