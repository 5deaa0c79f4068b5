package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tick passes over viewers that have no news, and they miss nothing by it. */
class QuietTickTest {
  private final SiteRig rig = new SiteRig(new Auction(), 40);

  @Test
  void aViewerThatBuysNothingIsVisitedOnlyForItsBeats() {
    Viewer viewer = rig.join(1).getFirst();
    viewer.wantsSharp = false;
    rig.run(4_000);
    viewer.received.clear();
    viewer.visits = 0;

    rig.run(10_000);

    assertThat(longestSilenceUs(viewer)).isEqualTo(200_000);
    assertThat(viewer.visits).as("of 400 ticks").isBetween(50, 70);
    assertThat(rig.site.status().baseMisses()).isZero();
  }

  @Test
  void anUrgentBidIsAnsweredByTheNextTick() {
    Viewer viewer = rig.join(1).getFirst();
    viewer.wantsSharp = false;
    rig.run(4_000);

    for (int phase = 1; phase <= 9; phase++) {
      rig.run(25 * phase);
      viewer.received.clear();
      viewer.bid(true);
      rig.run(25);
      assertThat(viewer.got(Beat.class)).hasSize(1);
    }
  }

  @Test
  void aFullSocketDelaysAnAnswerOnlyWhileCpuIsShort() {
    Viewer viewer = rig.join(1).getFirst();
    rig.run(4_000);
    viewer.reading = false;
    viewer.received.clear();

    viewer.bid(true);
    rig.run(25);
    assertThat(viewer.received).singleElement().isInstanceOf(Beat.class);

    rig.site.writesBehind(4 * LinkBudget.TICK_US);
    rig.run(500);
    assertThat(rig.site.shortOfCpu()).isTrue();
    viewer.received.clear();
    viewer.bid(true);
    rig.run(25);
    assertThat(viewer.received).isEmpty();
  }

  @Test
  void everybodyIsBeatenAtOnceAfterAPauseOfAnyLength() {
    List<Viewer> viewers = rig.join(10);
    for (long pauseUs : new long[] {200_000, 790_000, 810_000, 3_000_000}) {
      rig.run(2_000);
      viewers.forEach(viewer -> viewer.received.clear());
      rig.nowUs += pauseUs;
      rig.run(25);
      assertThat(viewers).allMatch(viewer -> viewer.got(Beat.class).size() == 1);
    }
  }

  /** A tile that was started with no byte sent would have to be continued, for every bidder. */
  @Test
  void theLastFewBytesOfATickStartNoTile() {
    List<Viewer> viewers = rig.join(40);
    rig.run(4_000);

    for (int tick = 0; tick < 2_000; tick++) {
      rig.run(25);
      assertThat(viewers.stream().filter(viewer -> viewer.session.stream().tiles.underWay()))
          .hasSizeLessThan(10);
    }
  }

  @Test
  void aSiteThatIsShortOfCpuBeatsLessOftenThoseThatAllowIt() {
    Viewer old = rig.join(1).getFirst();
    rig.abilities = Set.of(Ability.HEDGE);
    Viewer hedging = rig.join("hedging", Need.NEWCOMER);
    rig.run(4_000);

    rig.site.writesBehind(100_000);
    rig.run(4_000);
    assertThat(hedging.got(Pace.class).getLast())
        .isEqualTo(new Pace(Slowness.SHORT_OF_CPU, 500, 400));
    assertThat(longestSilenceUs(hedging)).isEqualTo(400_000);
    assertThat(longestSilenceUs(old)).isEqualTo(200_000);
    assertThat(old.got(Pace.class)).isEmpty();

    rig.site.writesBehind(0);
    rig.run(4_000);
    assertThat(hedging.got(Pace.class).getLast().slowness()).isEqualTo(Slowness.SHORT_OF_CPU);
    rig.run(3_000);
    assertThat(hedging.got(Pace.class).getLast()).isEqualTo(Pace.USUAL);
  }

  private static long longestSilenceUs(Viewer viewer) {
    List<Beat> beats = viewer.got(Beat.class);
    return IntStream.range(1, beats.size())
        .mapToLong(i -> beats.get(i).siteUs() - beats.get(i - 1).siteUs())
        .max()
        .orElseThrow();
  }
}
