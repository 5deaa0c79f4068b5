package com.lumendome.seats;

import static com.lumendome.seats.SeatWorld.MS;
import static com.lumendome.seats.SeatWorld.THREE;
import static com.lumendome.seats.SeatWorld.TICK_US;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.seats.SeatWorld.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One story a fault, in virtual time. Messages take 10 ms unless a story says otherwise. */
class SeatStoriesTest {
  private final SeatWorld world = new SeatWorld(1);
  private Node a;
  private Node b;

  @BeforeEach
  void start() {
    world.registrars(THREE);
    a = world.site("a", THREE, 1);
    b = world.site("b", THREE, 1);
    world.run(2_000 * MS);
  }

  @AfterEach
  void neverTwoSites() {
    assertThat(world.overlaps).isEmpty();
  }

  private Seat seatedAtA() {
    Seat seat = a.claim("ann", 1, 0);
    assertThat(world.runUntilGrant(a, seat)).isLessThanOrEqualTo(TICK_US + 21 * MS);
    return seat;
  }

  @Test
  void aFreeSeatTakesOneTickAndOneRoundTripAndThenLasts() {
    Seat seat = seatedAtA();
    assertThat(world.runGranting(a, seat, 10_000 * MS)).isTrue();
    assertThat(seat.supersededBy()).isEqualTo(-1);
    assertThat(seat.unreachable(a.clockUs())).isFalse();
  }

  @Test
  void aMachineThatTwoRegistrarsFenceLosesItsSeatsWithinALeaseUntilOneLetsItIn() {
    Seat seat = seatedAtA();

    world.node("r1").fence("a");
    assertThat(world.runGranting(a, seat, 3_000 * MS)).isTrue();
    world.node("r2").fence("a");
    world.run(THREE.leaseUs());
    assertThat(world.runUntilGrant(a, seat)).isEqualTo(10_000 * MS);
    assertThat(world.runUntilGrant(b, b.claim("bob", 1, 0))).isLessThan(100 * MS);

    world.node("r2").fence();
    assertThat(world.runUntilGrant(a, seat)).isLessThan(THREE.leaseUs());
  }

  @Test
  void aSeatDoesNotCoverTheTimeBeforeItWasWon() {
    long beforeUs = a.clockUs();
    Seat seat = seatedAtA();
    assertThat(seat.covers(beforeUs, a.clockUs())).isFalse();
  }

  @Test
  void aSiteGrantsNothingForALeaseAfterItStarts() {
    Node c = world.site("c", THREE, 1);
    assertThat(world.runUntilGrant(c, c.claim("ann", 1, 0))).isEqualTo(THREE.leaseUs());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 120, 160, 200, 240, 280, 299, 301, 320})
  void afterACrashTheNeighborGrantsAsSoonAsTheSeatLapses(int crashAfterMs) {
    seatedAtA();
    world.delayUs = () -> 40 * MS;
    world.run((1_000 + crashAfterMs) * MS);
    a.crash();
    world.run(800 * MS);
    long grantUs = 800 * MS + world.runUntilGrant(b, b.claim("ann", 2, 0));
    assertThat(grantUs).isLessThanOrEqualTo(THREE.leaseUs() + 80 * MS + TICK_US + 3 * MS);
  }

  @Test
  void theNewerConnectionTakesTheSeatFromALivingSite() {
    Seat old = seatedAtA();
    Seat moved = b.claim("ann", 2, 0);
    assertThat(world.runUntilGrant(b, moved)).isLessThan(1_300 * MS);
    assertThat(old.supersededBy()).isEqualTo(2);
    assertThat(world.runGranting(b, moved, 5_000 * MS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 40, 200, 450})
  void aSeatThatIsHandedOverPassesWithinThreeTicksAndARoundTrip(int afterClaimMs) {
    world.longestGrantUs = TICK_US;
    seatedAtA();
    Seat moved = b.claim("ann", 2, 0);
    world.run(afterClaimMs * MS);
    a.handOver("ann");
    assertThat(world.runUntilGrant(b, moved)).isLessThanOrEqualTo(3 * TICK_US + 20 * MS);
    assertThat(world.node("r1").status().handovers()).isEqualTo(1);
  }

  @Test
  void aSeatWhoseHandoverIsLostLapses() {
    seatedAtA();
    THREE.groups().getFirst().forEach(registrar -> world.cut("a", registrar));
    a.handOver("ann");
    assertThat(world.runUntilGrant(b, b.claim("ann", 2, 0))).isBetween(1_000 * MS, 1_300 * MS);
  }

  @Test
  void aViewerThatComesBackBeforeTheHandoverLeavesKeepsItsNewSeat() {
    seatedAtA();
    a.handOver("ann");
    Seat back = a.claim("ann", 2, 0);
    assertThat(a.mayGrant(back)).isFalse();
    world.runUntilGrant(a, back);
    world.run(900 * MS);
    assertThat(world.runUntilGrant(b, b.claim("ann", 3, 0))).isGreaterThan(800 * MS);
    assertThat(world.node("r1").status().handovers()).isZero();
  }

  @Test
  void aClaimThatIsNotRenewedIsForgotten() {
    Seat old = seatedAtA();
    Seat moved = b.claim("ann", 2, 0);
    world.runUntilGrant(b, moved);
    b.keeper().drop(moved);
    assertThat(b.mayGrant(moved)).isFalse();
    assertThat(world.runUntilGrant(a, old)).isLessThan(1_600 * MS);
    world.run(1_000 * MS);
    assertThat(old.supersededBy()).isEqualTo(-1);
    assertThat(b.keeper().size()).isZero();
  }

  @Test
  void aRestartedPlayerLearnsTheCounterToPass() {
    a.claim("ann", 7, 0);
    world.run(100 * MS);
    Seat restarted = b.claim("ann", 0, 0);
    world.run(50 * MS);
    assertThat(restarted.supersededBy()).isEqualTo(7);
    assertThat(world.runUntilGrant(b, b.claim("ann", 8, 0))).isLessThan(1_300 * MS);
  }

  @Test
  void aRestartedPlayerIsNotSeatedWhereItsPredecessorWasBeforeItMoved() {
    a.keeper().drop(seatedAtA());
    Seat moved = b.claim("ann", 2, 0);
    world.run(100 * MS);
    b.keeper().drop(moved);
    Seat restarted = a.claim("ann", 1, 1);
    for (int ms = 0; ms < 50; ms++) {
      assertThat(a.mayGrant(restarted)).isFalse();
      world.run(MS);
    }
    assertThat(restarted.supersededBy()).isEqualTo(2);
  }

  @Test
  void reconnectingToTheSameSiteTakesOneTickAndOneRoundTrip() {
    Seat first = seatedAtA();
    Seat second = a.claim("ann", 2, 0);
    assertThat(first.supersededBy()).isEqualTo(2);
    assertThat(a.mayGrant(first)).isFalse();
    a.keeper().drop(first);
    assertThat(world.runUntilGrant(a, second)).isLessThanOrEqualTo(TICK_US + 21 * MS);
    assertThat(world.runGranting(a, second, 3_000 * MS)).isTrue();

    a.keeper().drop(second);
    world.run(500 * MS);
    Seat restarted = a.claim("ann", 0, 0);
    assertThat(world.runUntilGrant(a, restarted)).isLessThanOrEqualTo(TICK_US + 21 * MS);
    assertThat(world.runGranting(a, restarted, 3_000 * MS)).isTrue();
  }

  @Test
  void anOlderConnectionToTheSameSiteLosesAtOnce() {
    Seat seat = seatedAtA();
    Seat older = a.claim("ann", 0, 5);
    assertThat(older.supersededBy()).isEqualTo(1);
    assertThat(a.mayGrant(older)).isFalse();
    a.keeper().drop(older);
    assertThat(world.runGranting(a, seat, 3_000 * MS)).isTrue();
  }

  @Test
  void aSplitVoteBetweenEqualClaimsResolves() {
    world.node("r3").crash();
    world.cut("a", "r2");
    world.cut("b", "r1");
    Seat atA = a.claim("ann", 1, 1);
    Seat atB = b.claim("ann", 1, 1);
    world.run(1_000 * MS);
    assertThat(a.mayGrant(atA) || b.mayGrant(atB)).isFalse();
    world.heal();
    world.run(1_600 * MS);
    assertThat(a.mayGrant(atA)).isNotEqualTo(b.mayGrant(atB));
    assertThat(Math.max(atA.supersededBy(), atB.supersededBy())).isEqualTo(1);
  }

  @Test
  void aPausedSiteWakesWithAnswersQueuedAndGrantsNothing() {
    Seat old = seatedAtA();
    world.delayUs = () -> 200 * MS;
    world.run(1_000 * MS);
    a.pause(5_000 * MS);
    world.runUntilGrant(b, b.claim("ann", 2, 0));
    assertThat(world.runUntilGrant(a, old)).isEqualTo(10_000 * MS);
    assertThat(world.handovers).isEqualTo(1);
  }

  @Test
  void oneRegistrarAtATimeMayCrashPauseOrRestart() {
    Seat seat = seatedAtA();
    world.node("r1").crash();
    assertThat(world.runGranting(a, seat, 3_000 * MS)).isTrue();
    world.registrar("r1", THREE, 1);
    assertThat(world.runGranting(a, seat, 1_600 * MS)).isTrue();
    world.node("r2").pause(3_000 * MS);
    assertThat(world.runGranting(a, seat, 5_000 * MS)).isTrue();
  }

  @Test
  void grantsStopWithoutAMajorityAndResumeRightAfterItsSilence() {
    Seat seat = seatedAtA();
    world.node("r1").crash();
    world.node("r2").crash();
    world.run(THREE.leaseUs());
    assertThat(a.mayGrant(seat)).isFalse();
    assertThat(seat.unreachable(a.clockUs())).isTrue();
    world.run(5_000 * MS);
    world.registrar("r2", THREE, 1);
    assertThat(world.runUntilGrant(a, seat)).isBetween(1_200 * MS, 1_350 * MS);
    assertThat(seat.unreachable(a.clockUs())).isFalse();
  }

  @Test
  void aCrowdIsRenewedInAFewMessagesAndForgottenWhenItLeaves() {
    List<Seat> seats =
        IntStream.range(0, 2_400).mapToObj(i -> a.claim("Zoë \n|🎤 " + i, 1, i)).toList();
    world.run(400 * MS);
    world.messages = 0;
    world.run(300 * MS);
    assertThat(seats).allMatch(a::mayGrant);
    // Three batches from one site and an empty one from the other, to three registrars, and back.
    assertThat(world.messages).isEqualTo((3 + 1) * 3 * 2);

    seats.forEach(a.keeper()::drop);
    world.run(2_500 * MS);
    assertThat(a.keeper().size()).isZero();
    assertThat(world.node("r1").status().seats()).isZero();
  }
}
