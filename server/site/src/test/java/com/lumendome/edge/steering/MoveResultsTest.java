package com.lumendome.edge.steering;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.Region.Place;
import com.lumendome.edge.steering.Region.Viewer;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** What follows when a move fails or disappoints, and how repeated moves are damped. */
class MoveResultsTest {
  private final Region region = new Region(SteeringMode.PRICE);
  private final Place home = region.site("home", "bad", "good");
  private final Place bad = region.site("bad", "home");
  private final Place good = region.site("good", "home");

  @Test
  void aNeighborThatNobodyReachesIsPassedOverAndTriedByOneViewerEverLessOften() {
    bad.reachable = false;
    home.join(200);
    region.run(8);
    assertThat(good.viewers.size()).isBetween(92, 104);
    assertThat(home.with(bad).obstacle()).isEqualTo("not_reached");
    long first = home.with(bad).stayed();
    region.run(300);
    assertThat(home.with(bad).stayed() - first).isBetween(5L, 25L);

    bad.reachable = true;
    region.run(120);
    assertThat(bad.viewers.size()).isBetween(58, 67);
    region.run(60);
    assertThat(home.with(bad).obstacle()).isNull();
  }

  @Test
  void aNeighborThatCannotFetchTheShowOrIsSilentIsPassedOver() {
    bad.hasShows = false;
    home.join(200);
    region.run(5);
    assertThat(good.viewers.size()).isBetween(92, 99);
    assertThat(home.with(bad).obstacle()).isEqualTo("declines");
    bad.answers = false;
    region.run(5);
    assertThat(home.with(bad).obstacle()).isEqualTo("no_answer");
  }

  @Test
  void viewersThatAreWorseOffAreBackWithinTenSecondsAndNobodyFollowsForAMinute() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    bad.mostLevel = 0.5;
    home.join(200);
    region.run(2);
    int sent = bad.viewers.size();
    assertThat(sent).isGreaterThan(90);
    region.run(8);
    assertThat(home.viewers).hasSize(200);
    assertThat(bad.with(home).worseOff()).isEqualTo(sent);
    assertThat(home.with(bad).obstacle()).isEqualTo("worse_off");
    region.run(60);
    assertThat(region.moves()).isEqualTo(2 * sent);
  }

  @Test
  void oneViewerWithABadPathGoesBackAndStaysAwayFromThatHostAlone() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    Viewer unlucky = home.join(200).getLast();
    unlucky.lossAway = 2;
    region.run(10);
    assertThat(unlucky.moves).isEqualTo(2);
    assertThat(bad.viewers.size()).isBetween(92, 99);
    home.viewers.stream()
        .filter(viewer -> !viewer.equals(unlucky))
        .forEach(viewer -> viewer.watchesOn = false);
    bad.viewers.clear();
    region.run(100);
    assertThat(unlucky.moves).isEqualTo(2);
  }

  @Test
  void aGuestWhoseOwnLinkDipsLaterStaysButAHostThatFailsMostGuestsLaterLosesThem() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    home.join(200);
    region.run(15);
    int moves = region.moves();
    bad.viewers.subList(0, 30).forEach(viewer -> viewer.lossAway = 2);
    region.run(15);
    assertThat(region.moves()).isEqualTo(moves);
    bad.mostLevel = 0.5;
    region.run(10);
    assertThat(bad.viewers).isEmpty();
  }

  @Test
  void aHostThatPlayersLeaveByThemselvesGetsOneMoreAsATrialAndThenNoneForAMinute() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    home.join(200);
    region.run(3);
    int sent = bad.viewers.size();
    // With no viewers of its own, the home has no other reason to keep in touch.
    home.viewers.clear();
    home.obstacle = Obstacle.SHORT_OF_CPU;
    region.run(3);
    home.join(20);
    for (int step = 0; step < 30; step++) {
      List.copyOf(bad.viewers).forEach(Viewer::failOverHome);
      region.run(2);
    }
    assertThat(region.moves()).isEqualTo(sent + 1);
    assertThat(region.everybody).allMatch(viewer -> viewer.moves <= 1);
    assertThat(home.with(bad).obstacle()).isEqualTo("deserted");
  }

  @Test
  void aHostThatIsCappedOrCrowdedOrRestartedFillsAgainWithinFifteenSeconds() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    home.join(200);
    List<Runnable> upsets =
        List.of(
            () -> bad.configure(SteeringMode.PRICE, OptionalInt.of(0)),
            () -> bad.join(200),
            () -> {
              bad.reachable = false;
              List.copyOf(bad.viewers).forEach(Viewer::failOverHome);
            });
    region.run(5);
    for (Runnable upset : upsets) {
      upset.run();
      region.run(10);
      assertThat(home.viewers.size()).isGreaterThan(185);
      bad.configure(SteeringMode.PRICE, OptionalInt.empty());
      bad.viewers.removeIf(viewer -> viewer.home.equals(bad));
      bad.reachable = true;
      region.run(15);
      assertThat(bad.viewers.size()).isBetween(90, 99);
    }
    assertThat(bad.with(home).worseOff()).isZero();
  }

  @Test
  void aHostThatKeepsFailingMovesNoViewerAwayMoreThanSixTimesAndOnceAMinute() {
    good.obstacle = Obstacle.OUT_OF_SERVICE;
    home.join(200);
    for (int crash = 0; crash < 30; crash++) {
      bad.obstacle = Obstacle.NONE;
      region.run(5);
      bad.obstacle = Obstacle.OUT_OF_SERVICE;
      List.copyOf(bad.viewers).forEach(Viewer::failOverHome);
      region.run(1);
    }
    assertThat(region.everybody).allMatch(viewer -> viewer.moves >= 5 && viewer.moves <= 6 + 3);
  }
}
