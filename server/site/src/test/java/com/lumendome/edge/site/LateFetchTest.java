package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer in mid-play, whose next base layer has not reached its site. */
class LateFetchTest {
  private final SiteRig rig = new SiteRig(new Auction());
  private Viewer viewer;

  @BeforeEach
  void aViewerPlays() {
    rig.abilities = Set.of(Ability.HEDGE);
    viewer = rig.join("ann", Need.NEWCOMER);
    rig.run(10_000);
  }

  @ParameterizedTest
  @CsvSource({"false, false, NONE", "false, true, SHORT_OF_CPU", "true, false, SHORT_OF_CPU"})
  void aSiteBlamesItsCpuUnlessItIsCutOffAndLacksTheBaseLayer(
      boolean inCluster, boolean hasBase, Slowness says) {
    rig.registrarUp = inCluster;
    rig.fetched = (_, _) -> hasBase;
    rig.site.writesBehind(100_000);
    rig.run(9_000);

    assertThat(viewer.got(Pace.class).getLast()).isEqualTo(new Pace(says, 500, 400));
  }

  @Test
  void itIsFedWithinThreeSecondsOfTheCrashOfWhatMayBeItsSecondSite() {
    assertFedAfterANeighborCrashes();
  }

  @Test
  void alsoWhenCrowdedOriginsSendOnlyWhatIsDueWithinTwoSeconds() {
    rig.fetched = (_, slackUs) -> slackUs <= 2_000_000;
    assertFedAfterANeighborCrashes();
  }

  @Test
  void butItPassesNobodyThereIfTheLostSiteDidNotHaveIt() {
    rig.fetched = (_, slackUs) -> slackUs <= 2_000_000;
    crashNeighborOf("bob");

    assertThat(viewer.got(BasePiece.class)).isEmpty();
  }

  @Test
  void theCacheHearsOfAnArrivalsDeadlineBeforeItReadsAhead() {
    assertDeadlineComesFirst(() -> rig.new Viewer("bob", 1, Need.DISPLACED, 1), 1);
  }

  @Test
  void andOfASeeksDeadline() {
    assertDeadlineComesFirst(
        () -> {
          viewer.epoch++;
          viewer.startUs = rig.nowUs - 300_000_000;
          viewer.bid(false);
        },
        300);
  }

  private void assertDeadlineComesFirst(Runnable move, int needed) {
    rig.run(600); // A playhead is announced at most twice a second.
    List<Integer> announcedBeforeAsks = new ArrayList<>();
    rig.playingCalls = 0;
    rig.fetched = (segment, _) -> segment != needed || announcedBeforeAsks.add(rig.playingCalls);

    move.run();
    rig.run(50);

    assertThat(rig.playingCalls).isOne();
    assertThat(announcedBeforeAsks).startsWith(0);
  }

  private void assertFedAfterANeighborCrashes() {
    crashNeighborOf("ann");

    assertThat(viewer.got(BasePiece.class)).as("base layer since the crash").isNotEmpty();
  }

  private void crashNeighborOf(String itsViewer) {
    rig.site.neighbors(Map.of("s2", "ws://s2"));
    SiteReport last =
        SiteReport.of(Condition.WELL, new Offer(Room.NEWCOMERS, 4, 20), List.of(itsViewer));
    rig.site.receive("s2", last.encode(), rig.nowUs);
    viewer.received.clear();
    rig.run(3_000);
  }
}
