package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Settings;
import com.lumendome.keys.LocalCluster;
import com.lumendome.web.FleetView.Event;
import com.lumendome.web.FleetView.Event.Kind;
import com.lumendome.web.FleetView.Takeover;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetStateTest {
  private static final int STAGE = 30;
  private static final int RIGHT_120 = STAGE + 4;
  private static final Reading SILENT = Reading.silent("gone");

  private ClusterFile cluster = ring(4);
  private final FleetState fleet = new FleetState(cluster);
  private final Map<String, Reading> readings = new HashMap<>();
  private long nowMs;

  @Test
  void aFireworkShowsAsATurnAndThenPasses() {
    play(3_000, "s1", crowd(Map.of(STAGE, 100)));
    play(500, "s1", crowd(Map.of(STAGE, 20, RIGHT_120, 80)));
    assertThat(site(0).turnDeg()).isBetween(100, 120);
    play(1_500, "s1", crowd(Map.of(STAGE, 20, RIGHT_120, 80)));
    assertThat(site(0).turnDeg()).isZero();
    play(500, "s1", crowd(Map.of(STAGE, 100)));
    assertThat(site(0).turnDeg()).isBetween(-120, -100);
  }

  @Test
  void aFireworkOverheadIsAnEventAndAGlanceUpIsNot() {
    play(3_000, "s1", crowd(Map.of(STAGE, 100)));
    play(3_000, "s1", crowd(Map.of(STAGE - 12, 100)));
    play(3_000, "s1", crowd(Map.of(STAGE, 100)));
    assertThat(view("").events()).isEmpty();

    play(500, "s1", crowd(Map.of(STAGE, 20, STAGE - 24, 80)));
    assertThat(site(0).riseDeg()).isEqualTo(48);
    assertThat(view("").events()).map(Event::kind).containsExactly(Kind.FIREWORK);
  }

  @Test
  void aDrainedNodeThatFreezesHasNotStopped() {
    play(500, "origin1", origin(Health.DRAINING, 7, 100));
    play(500, "origin1", Reading.silent("request timed out"));
    assertThat(view("").events().getFirst().kind()).isEqualTo(Kind.CHANGED);
  }

  @Test
  void aTurnAcrossTheSeamKeepsItsDirection() {
    play(2_000, "s1", crowd(Map.of(34, 100)));
    play(500, "s1", crowd(Map.of(26, 100)));
    assertThat(site(0).turnDeg()).isEqualTo(120);
  }

  @Test
  void aGlanceAFewHeadsAndNewcomersAreNoHerd() {
    play(2_000, "s1", crowd(Map.of(STAGE, 100)));
    play(0, "s2", crowd(Map.of(STAGE, 9)));
    play(2_000, "s3", crowd(Map.of(STAGE, 100)));
    play(0, "s1", crowd(Map.of(STAGE + 1, 100)));
    play(0, "s2", crowd(Map.of(RIGHT_120, 9)));
    play(500, "s3", crowd(Map.of(STAGE, 100, RIGHT_120, 400)));
    assertThat(view("").sites()).allMatch(site -> site.turnDeg() == 0);
  }

  @Test
  void aFailoverCountsViewersWhoMovedBeforeTheSilenceWasNoticed() {
    play(0, "s1", having(0, 400));
    play(0, "s3", having(5_000, 5_050));
    play(5_000, "s2", having(400, 2_200));
    play(0, "s3", having(5_000, 5_060));
    play(1_000, "s2", having(0, 2_200));
    play(500, "s1", SILENT);

    assertThat(site(0).now()).isNull();
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 400));
    assertThat(site(2).takeovers()).isEmpty();
    assertThat(view("s3").selected().neighbors().getLast().viewers())
        .endsWith(1_800, 2_200, 2_200, 2_200);
    assertThat(view("").events())
        .containsExactly(new Event(6_500, "s1", Kind.CHANGED, Health.SILENT, 400));

    play(14_500, "s1", having(0, 0));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 400));
    play(500, "s1", having(0, 0));
    assertThat(site(1).takeovers()).isEmpty();
    assertThat(view("").events().getFirst().health()).isEqualTo(Health.UP);
  }

  @Test
  void aSiteThatIsLostInTurnHasTakenNobodyIn() {
    play(0, "s1", having(0, 6));
    play(5_000, "s2", having(6, 10));
    play(500, "s1", SILENT);
    play(1_000, "s2", having(0, 10));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 6));
    play(500, "s2", SILENT);
    assertThat(site(1).takeovers()).isEmpty();
    play(500, "s2", having(0, 0));
    assertThat(site(1).takeovers()).isEmpty();
  }

  @Test
  void aFailoverCountsNeitherNewcomersNorLaterArrivals() {
    play(0, "s1", having(0, 3));
    play(5_000, "s2", having(3, 13));
    play(500, "s1", SILENT);
    play(1_000, "s2", having(3, 21));
    assertThat(site(1).takeovers()).isEmpty();
    play(60_000, "s2", having(0, 15));
    play(1_000, "s2", having(0, 30));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 3));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000, 20_000})
  void aSiteBetweenTwoThatAreLostHasACountForEach(long apartMs) {
    play(0, "s1", having(0, 13));
    play(0, "s3", having(23, 30));
    play(5_000, "s2", having(13, 23));
    play(0, "s1", SILENT);
    play(apartMs, "s2", having(0, 23));
    play(500, "s3", SILENT);
    play(1_000, "s2", having(0, 29));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 13), new Takeover("s3", 6));
  }

  @Test
  void viewersThatWentHomeAndAreDrainedAreNotTakenInTwice() {
    play(0, "s1", having(0, 35));
    play(5_000, "s2", having(35, 70));
    play(500, "s1", SILENT);
    play(1_000, "s2", having(15, 70));
    play(0, "s2", having(35, 70));
    play(1_000, "s1", having(0, 35));
    play(0, "s1", having(0, 0));
    play(1_000, "s2", having(0, 70));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 20));
    assertThat(site(0).takeovers()).isEmpty();
  }

  @Test
  void viewersThatWaitDoNotStandInForThoseThatLeft() {
    cluster = ring(1);
    play(2_000, "s1", having(0, 10));
    play(500, "s1", edge(new int[72], 0, 15, SteeringFigures.NONE, 1, 0));
    assertThat(view("").viewers()).isZero();
  }

  /** The first site's answer may be an old one, or it may not have heard the viewer leave. */
  @Test
  void aViewerThatMovesCountsOnceInEveryRoundHoweverLongTwoSitesHaveIt() {
    cluster = ring(2);
    play(0, "s1", having(0, 8));
    play(500, "s2", having(8, 12));
    for (int round = 0; round < 30; round++) {
      play(500, "s2", having(7, 12));
      assertThat(view("").viewers()).isEqualTo(12);
    }
    play(500, "s1", having(0, 7));
    assertThat(view("").viewers()).isEqualTo(12);
  }

  @Test
  void andAlsoWhileNeitherHasIt() {
    cluster = ring(2);
    play(0, "s2", having(8, 12));
    play(500, "s1", having(0, 7).with(new ViewingIds(ids(0, 7), ids(7, 8), 0)));
    assertThat(view("").viewers()).isEqualTo(12);
  }

  @Test
  void viewersThatLeaveComeBackOrJoinCountAtOnce() {
    cluster = ring(1);
    for (int viewers : new int[] {12, 8, 15}) {
      play(500, "s1", having(0, viewers));
      assertThat(view("").viewers()).isEqualTo(viewers);
    }
    play(500, "s1", having(0, 17).with(new ViewingIds(ids(0, 15), ids(0, 0), 2)));
    assertThat(view("").viewers()).isEqualTo(17);
  }

  @Test
  void aHostWhoseGuestsHaveYetToPlayIsNoSender() {
    var guests =
        new SteeringFigures(0, 2, List.of(new SteeringFigures.Viewers("s2", 2)), List.of());
    play(500, "s1", edge(new int[72], 0, 2, guests, 1, 0));
    assertThat(view("").steeringNews()).isEmpty();
  }

  @Test
  void aSilenceIsDatedBackToTheLastAnswer() {
    Reading last = crowd(Map.of(STAGE, 400));
    play(500, "s1", last);
    play(500, "s1", last.aged(500));
    play(500, "s1", last.aged(1_000));
    play(500, "s1", SILENT);
    assertThat(view("s1").selected().history()).map(Sample::viewers).endsWith(400, 0, 0, 0);
  }

  @Test
  void aRestartBetweenTwoPollsIsAnEventAndAFailoverAndLosesNoMisses() {
    play(0, "s2", having(32, 64));
    play(0, "origin1", origin(Health.UP, 7, 100));
    play(0, "origin2", origin(Health.UP, 1, 100));
    play(3_000, "s1", edge(Map.of(STAGE, 32), 5, 40).with(having(0, 32).viewings()));
    play(0, "s2", having(0, 64));
    play(0, "origin1", origin(Health.UP, 8, 100));
    play(0, "origin2", origin(Health.UP, 1, 0));
    play(500, "s1", edge(Map.of(), 6, 2));

    assertThat(view("").events())
        .containsExactlyInAnyOrder(
            new Event(3_500, "origin1", Kind.RESTARTED, Health.UP, 0),
            new Event(3_500, "origin2", Kind.RESTARTED, Health.UP, 0),
            new Event(3_500, "s1", Kind.RESTARTED, Health.UP, 32));
    assertThat(site(1).takeovers()).containsExactly(new Takeover("s1", 32));
    assertThat(site(0).baseMisses()).isEqualTo(42);
    assertThat(view("s1").selected().history().getLast().point())
        .extracting(Sample.Point::baseMisses)
        .isEqualTo(42L);
    play(500, "s1", SILENT);
    assertThat(site(0).baseMisses()).isEqualTo(42);
  }

  @Test
  void aFrozenSitesViewersAreCountedOnce() {
    Reading last = having(0, 35);
    play(0, "s2", having(35, 64));
    play(2_000, "s1", last);
    play(0, "s2", having(14, 64));
    play(500, "s1", last.aged(500));
    assertThat(view("").viewers()).isEqualTo(64);
    play(0, "s2", having(0, 64));
    play(500, "s1", last.aged(1_000));
    assertThat(view("").viewers()).isEqualTo(64);
  }

  @Test
  void aNodeThatWasNeverUpHasEventsToo() {
    play(500, "origin1", origin(Health.DRAINING, 7, 100));
    play(500, "origin1", Reading.gone("cannot connect"));
    play(500, "origin1", origin(Health.UNREADY, 8, 0));
    play(500, "origin1", origin(Health.UP, 8, 1));
    assertThat(view("").events().reversed())
        .map(Event::kind)
        .containsExactly(Kind.FOUND, Kind.STOPPED, Kind.RESTARTED, Kind.CHANGED);
  }

  @Test
  void fireworksAreEventsThatCannotPushACrashOut() {
    play(500, "origin1", SILENT);
    for (int i = 1; i <= 60; i++) {
      play(6_000, "s1", crowd(Map.of(STAGE, 100)));
      play(4_000, "s1", crowd(Map.of(RIGHT_120, 100)));
      assertThat(view("").events().getFirst().kind()).isEqualTo(Kind.FIREWORK);
      assertThat(view("").events()).hasSize(1 + Math.min(i, 20));
    }
    assertThat(view("").events().getLast().node()).isEqualTo("origin1");
  }

  @Test
  void aPageOpensOnTheBusiestSiteAndDoesNotFlitBetweenEquals() {
    play(0, "s1", crowd(Map.of(STAGE, 5)));
    play(500, "s2", crowd(Map.of(STAGE, 25)));
    assertThat(view("").selected().id()).isEqualTo("s2");
    play(500, "s1", crowd(Map.of(STAGE, 30)));
    assertThat(view("").selected().id()).isEqualTo("s2");
  }

  @Test
  void historyAndEventsAreBounded() {
    for (int i = 0; i < 200; i++) {
      play(500, "s1", i % 2 == 0 ? crowd(Map.of()) : SILENT);
    }
    assertThat(view("s1").selected().history()).hasSize(121);
    assertThat(view("s1").events()).hasSize(50);
  }

  @Test
  void sitesComeAndGoWithTheClusterFile() {
    play(3_000, "s1", crowd(Map.of(STAGE, 10)));
    play(500, "s1", SILENT);
    assertThat(view("s4").selected().id()).isEqualTo("s4");
    cluster = ring(2);
    play(500, "s1", SILENT);
    assertThat(fleet.view("s4")).isEmpty();
    assertThat(view("").sites()).hasSize(2);
    assertThat(view("").selected().id()).isEqualTo("s1");
  }

  private void play(long forMs, String site, Reading reading) {
    readings.put(site, reading);
    for (long endMs = nowMs + forMs; nowMs < endMs; ) {
      nowMs += 500;
      fleet.update(cluster, id -> readings.getOrDefault(id, Reading.PENDING), nowMs);
    }
  }

  private FleetView view(String id) {
    return fleet.view(id).orElseThrow();
  }

  private FleetView.Site site(int index) {
    return view("").sites().get(index);
  }

  private static Reading origin(Health health, long pid, long uptimeS) {
    return new Reading(health, null, null, new Reading.Life(pid, uptimeS), 0);
  }

  private static Reading crowd(Map<Integer, Integer> viewersByTile) {
    return edge(viewersByTile, 1, 0);
  }

  private static Reading edge(Map<Integer, Integer> viewersByTile, long pid, long misses) {
    int[] gaze = new int[72];
    viewersByTile.forEach((tile, viewers) -> gaze[tile] = viewers);
    int viewers = viewersByTile.values().stream().mapToInt(n -> n).sum();
    return edge(gaze, viewers, 0, SteeringFigures.NONE, pid, misses);
  }

  /** A site with the viewings of these numbers. */
  private static Reading having(int from, int until) {
    return crowd(Map.of(STAGE, until - from)).with(new ViewingIds(ids(from, until), ids(0, 0), 0));
  }

  private static long[] ids(int from, int until) {
    return LongStream.range(from, until).toArray();
  }

  private static Reading edge(
      int[] gaze, int viewers, int trying, SteeringFigures steering, long pid, long misses) {
    return new Reading(
        Health.UP,
        null,
        new Figures(
            viewers,
            trying,
            ExperienceSums.NONE,
            steering,
            2_000,
            false,
            1,
            0,
            0,
            0,
            0.0,
            misses,
            new FillWatch.Totals(0, 0, 0, 0, new FillWatch.LinkBytes(0, 0)),
            gaze,
            new float[72]),
        new Reading.Life(pid, 0),
        0);
  }

  private static ClusterFile ring(int sites) {
    return LocalCluster.of(Settings.defaults(Path.of("unused")), sites, 10_000);
  }
}
