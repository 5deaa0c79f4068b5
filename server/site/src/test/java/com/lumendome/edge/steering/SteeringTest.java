package com.lumendome.edge.steering;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.Region.Place;
import com.lumendome.edge.steering.Region.Viewer;
import com.lumendome.media.Digest;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each site's link gives 200 viewers 5 Mbps, and 20 viewers an ample 50. */
class SteeringTest {
  private final Region region = new Region(SteeringMode.PRICE);
  private final Place a = region.site("a", "b");
  private final Place b = region.site("b", "a");

  @Test
  void aFullSiteSharesWithAnEmptyNeighborAndStaysALittleDearer() {
    a.join(200);
    region.run(2);
    assertThat(b.viewers.size()).isBetween(94, 99);
    assertThat(b.steering.status().guests()).isEqualTo(b.viewers.size());
    region.run(60);
    assertThat(region.moves()).isEqualTo(b.viewers.size());
  }

  @Test
  void nobodyMovesWhileTheShareIsAmpleAndAQuietSiteSaysNothing() {
    a.join(10);
    region.run(5);
    assertThat(region.messages).isZero();
    a.join(11);
    region.run(5);
    assertThat(region.moves()).isZero();
    a.join(7);
    region.run(5);
    assertThat(a.viewers).hasSize(21);
  }

  @Test
  void aSmallDifferenceMovesNobody() {
    a.join(109);
    b.join(100);
    region.run(5);
    assertThat(region.moves()).isZero();
  }

  /** The demo's crowd. A move gains 18% from 17 and 13, and 3% from 16 and 14: too little. */
  @ParameterizedTest(name = "{0} and {1} viewers rest at {2} after {3} moves")
  @CsvSource({"25, 5, 16, 9", "17, 13, 16, 1", "16, 14, 16, 0", "14, 16, 14, 0", "13, 17, 14, 1"})
  void smallSitesMakeEachMoveThatIsWorthItsMarginAndNotOneMore(
      int atA, int atB, int leftAtA, int moves) {
    a.join(atA);
    b.join(atB);
    region.everybody.forEach(viewer -> viewer.baseRate = 8 * Region.BASE_RATE);
    region.run(60);

    assertThat(a.viewers).hasSize(leftAtA);
    assertThat(region.moves()).isEqualTo(moves);
  }

  /** Moves that are under way count, so the pace of the joins changes nothing. */
  @ParameterizedTest(name = "a join every {0} s")
  @ValueSource(doubles = {0.01, 0.12, 0.5, 3})
  void viewersThatJoinOneByOneAreNotSentPastTheMargin(double everyS) {
    a.join(5);
    b.join(5);
    region.everybody.forEach(viewer -> viewer.baseRate = 8 * Region.BASE_RATE);
    for (int joined = 5; joined < 25; joined++) {
      a.join(1).getFirst().baseRate = 8 * Region.BASE_RATE;
      region.run(everyS);
    }
    region.run(60);

    assertThat(b.viewers).hasSize(14);
    assertThat(region.moves()).isEqualTo(9);
  }

  @Test
  void viewersThatTheirOwnLinksHoldBackStayAndLeaveMoreToTheRest() {
    List<Viewer> fast = a.join(100);
    List<Viewer> slow = a.join(100);
    slow.forEach(viewer -> viewer.usableRate = 2 * Region.BASE_RATE);
    region.run(5);
    assertThat(slow).allMatch(viewer -> viewer.moves == 0);
    // They leave the others 95 of 125 MB/s here, against all of it there.
    assertThat(fast.stream().filter(viewer -> viewer.moves == 0).count()).isBetween(44L, 46L);
  }

  @Test
  void pausedViewersCostNothingAndAHeavierShowCostsMore() {
    a.join(100).forEach(viewer -> viewer.usableRate = 0);
    a.join(60);
    b.join(30).forEach(viewer -> viewer.baseRate *= 2);
    region.run(5);
    assertThat(region.moves()).isZero();
  }

  @Test
  void guestsGoHomeWhenTheHostsOwnAudienceComesAndReturnWhenItHasGone() {
    a.join(200);
    region.run(5);
    List<Viewer> own = b.join(200);
    region.run(5);
    assertThat(b.steering.status().guests()).isLessThan(10);
    assertThat(own).allMatch(viewer -> viewer.moves == 0);
    b.viewers.removeAll(own);
    region.run(3);
    assertThat(b.viewers.size()).isGreaterThan(90);
    region.run(57);
    assertThat(b.viewers.size()).isGreaterThan(90);
    assertThat(region.everybody)
        .as("those that have moved go last")
        .allMatch(viewer -> viewer.moves <= 2);
  }

  @Test
  void guestsGoHomeOnceThatHasLinkToSpare() {
    a.join(200);
    region.run(5);
    a.viewers.clear();
    b.viewers.subList(16, b.viewers.size()).clear();
    region.run(2);
    assertThat(b.viewers).isEmpty();
  }

  @Test
  void anOperatorCapsGuestsAndLaterForbidsThem() {
    b.configure(SteeringMode.PRICE, OptionalInt.of(30));
    a.join(200);
    region.run(5);
    assertThat(b.viewers).hasSize(30);
    assertThat(a.with(b).obstacle()).isEqualTo("no_room");
    b.configure(SteeringMode.PRICE, OptionalInt.of(0));
    region.run(2);
    assertThat(b.viewers).isEmpty();
  }

  @Test
  void aSiteThatIsUnwellOrDoesNotSteerGetsNoGuests() {
    a.join(200);
    b.obstacle = Obstacle.SHORT_OF_CPU;
    region.run(2);
    assertThat(a.with(b).obstacle()).isEqualTo("short_of_cpu");
    b.obstacle = Obstacle.NONE;
    b.configure(SteeringMode.OFF, OptionalInt.empty());
    region.run(2);
    assertThat(a.with(b).obstacle()).isEqualTo("not_steering");
    assertThat(region.moves()).isZero();
    assertThat(b.steering.arrive("v0", 0)).isNull();
  }

  @Test
  void aLongDetourNeedsALargerGain() {
    b.detourMs = 150;
    a.join(60);
    region.run(5);
    a.join(140);
    region.run(5);
    assertThat(b.viewers.size()).isBetween(60, 75);
  }

  @Test
  void aNeighborWhoseViewersWatchAnotherShowNeedsALargerGain() {
    a.join(120);
    b.join(100).forEach(viewer -> viewer.show = Digest.of(new byte[] {2}));
    region.run(5);
    assertThat(region.moves()).isZero();
    b.viewers.getFirst().show = Region.SHOW;
    region.run(5);
    assertThat(region.moves()).isPositive();
  }

  @Test
  void aViewerTakesItsDebtAlong() {
    Viewer newest = a.join(200).getLast();
    a.balances.put(newest.name, -7.5);
    region.run(2);
    assertThat(b.balance(newest.name)).isEqualTo(-7.5);
  }

  @Test
  void othersGoInPlaceOfViewersThatDoNotFollow() {
    a.join(200).subList(150, 200).forEach(viewer -> viewer.follows = false);
    region.run(15);
    assertThat(a.steering.status().stayed()).isEqualTo(50);
    assertThat(b.viewers.size()).isBetween(94, 99);
  }

  @Test
  void twoFullSitesShareOneHostWithoutOverfillingItWhateverBecomesOfMessages() {
    region.loss = 0.2;
    region.repeats = 0.2;
    Place c = region.site("c", "b");
    a.join(200);
    c.join(200);
    for (int step = 0; step < 600; step++) {
      region.run(0.05);
      assertThat(b.viewers.size()).isLessThanOrEqualTo(134);
    }
    assertThat(b.viewers.size()).isBetween(120, 134);
    assertThat(region.moves())
        .as("the sender that loses fewer messages gets ahead, and then hosts some of the other's")
        .isLessThan(b.viewers.size() * 5 / 4);
  }

  @Test
  void aChainOfReleasedPlayersEvensOutWithEachSiteSheddingOnlyItsOwn() {
    Region chain = new Region(SteeringMode.PRICE);
    Place first = chain.site("first", "second");
    Place second = chain.site("second", "first", "third");
    Place third = chain.site("third", "second");
    first.join(200);
    second.join(200);
    chain.everybody.forEach(viewer -> viewer.roams = false);
    chain.run(10);
    assertThat(first.viewers.size()).isLessThan(148);
    assertThat(third.viewers).allMatch(viewer -> viewer.home.equals(second));
    assertThat(chain.everybody).allMatch(viewer -> viewer.moves <= 1);
  }

  @Test
  void steeringByLoadOnlyCountsViewers() {
    Region byLoad = new Region(SteeringMode.LOAD);
    Place full = byLoad.site("full", "quiet");
    Place quiet = byLoad.site("quiet", "full");
    full.join(20).forEach(viewer -> viewer.usableRate = Region.BASE_RATE);
    byLoad.run(5);
    assertThat(quiet.viewers).hasSize(9);
  }

  @Test
  void aSiteThatIsShortOfCpuShedsViewersButNotForAMoment() {
    a.join(100);
    b.join(100);
    region.run(5);
    a.capacityShare = 0.5;
    region.run(0.3);
    a.capacityShare = 1;
    region.run(5);
    assertThat(region.moves()).isZero();
    a.capacityShare = 0.5;
    region.run(15);
    assertThat(a.viewers.size()).as("67 would be even").isBetween(67, 74);
  }

  @Test
  void aSiteThatStartedBeforeTheOriginsKeepsItsViewersOnceTheyAnswer() {
    a.obstacle = Obstacle.OUT_OF_SERVICE;
    a.lacksSources = true;
    a.capacityShare = 0.02;
    region.run(10);
    a.obstacle = Obstacle.NONE;
    a.lacksSources = false;
    a.capacityShare = 1;
    a.join(100);
    b.join(100);
    region.run(20);
    assertThat(region.moves()).isZero();
  }

  @Test
  void nobodyMovesWhoIsPausedOrNearTheEnd() {
    a.join(200);
    region.run(5);
    int moves = region.moves();
    region.everybody.forEach(viewer -> viewer.watchesOn = false);
    a.viewers.clear();
    region.run(5);
    assertThat(region.moves()).isEqualTo(moves);
  }

  @Test
  void aSiteWithNothingToDoWalksItsViewersOnceASecondOrNever() {
    Place alone = region.site("alone");
    Place off = region.site("off", "alone");
    off.configure(SteeringMode.OFF, OptionalInt.empty());
    List.of(a, b, alone, off).forEach(site -> site.join(200));
    region.run(5);
    a.walks = 0;
    region.run(20);
    assertThat(a.walks).isBetween(19, 21);
    assertThat(alone.walks + off.walks).isZero();
  }

  @Test
  void malformedMessagesAreIgnored() {
    Random random = new Random(2);
    for (int i = 0; i < 20_000; i++) {
      byte[] message = new byte[1 + random.nextInt(120)];
      random.nextBytes(message);
      message[0] = SteeringCodec.TAG;
      if (message.length > 1) {
        message[1] = (byte) random.nextInt(6);
      }
      b.steering.receive("a", message, 0);
    }
    a.join(200);
    region.run(6);
    assertThat(b.viewers.size()).isBetween(94, 99);
  }
}
