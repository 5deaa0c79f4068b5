package com.lumendome.control.replica;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator takes the next node down once the last one is ready, so "ready" must be true. */
class LogReadinessTest {
  private LogWorld world = LogWorld.founded(1);

  private List<String> notReady() {
    return ALL.stream().filter(id -> world.isUp(id) && world.log(id).health().refuses()).toList();
  }

  private void assertForTenSecondsThatAllAreReadyBut(String... ids) {
    for (int step = 0; step < 200; step++) {
      assertThat(notReady()).as(world::toString).containsExactly(ids);
      world.run(50);
    }
  }

  private void awaitAllReady() {
    world.runUntil(6_000, () -> notReady().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatStartsBehindAFirewallIsNotReady(boolean replaced) {
    world.forbidToDial("r3");
    world.restartOn("r3", replaced ? new SimulatedDisk() : world.disks.get("r3"));
    assertForTenSecondsThatAllAreReadyBut("r3");
    world.heal();
    awaitAllReady();
  }

  @Test
  void threeEmptiedMembersAreNotReady() {
    MEMBERS.forEach(id -> world.restartOn(id, new SimulatedDisk()));
    assertForTenSecondsThatAllAreReadyBut("r1", "r2", "r3");
  }

  @Test
  void aReplacedMemberIsReadyOnlyOnceItsDiskHasTheLog() {
    long index = world.propose("o1", 1).orThrow().index();
    SimulatedDisk disk = new SimulatedDisk();
    disk.failing = true;
    world.restartOn("r1", disk);
    assertForTenSecondsThatAllAreReadyBut("r1");
    disk.failing = false;
    awaitAllReady();
    assertThat(disk.load().history().last().index()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void aMemberWhoseDiskFillsIsNotReady() {
    world.disks.get("r3").failing = true;
    world.propose("o1", 1).orThrow();
    world.run(500);
    assertForTenSecondsThatAllAreReadyBut("r3");
  }

  @Test
  void aMemberThatIsCutOffIsNotReadyUntilItIsBack() {
    world.separate("r1", ALL);
    world.run(5_000);
    assertForTenSecondsThatAllAreReadyBut("r1");
    world.heal();
    awaitAllReady();
  }

  @Test
  void aMemberThatHearsTheLeaderButCannotAnswerIsNotReady() {
    String mute =
        MEMBERS.stream().filter(id -> !id.equals(world.leader())).findFirst().orElseThrow();
    world.forbidToDial(mute);
    world.run(5_000);
    assertForTenSecondsThatAllAreReadyBut(mute);
    world.heal();
    awaitAllReady();
  }

  @Test
  void anElectionLeavesTheOthersReady() {
    world.kill(world.leader());
    assertForTenSecondsThatAllAreReadyBut();
  }

  @Test
  void aFollowerIsNotReadyUntilItHasCaughtUpAndThenStaysSo() {
    world.separate("o1", ALL);
    world.start("o1");
    assertForTenSecondsThatAllAreReadyBut("o1");
    world.heal();
    awaitAllReady();
    world.separate("o1", ALL);
    assertForTenSecondsThatAllAreReadyBut();
  }

  @Test
  void theNodesOfANewClusterCanBeStartedOneAtATime() {
    world = new LogWorld(1);
    world.oneMachine = true;
    for (String id : List.of("o1", "r1", "r2", "r3")) {
      world.start(id);
      awaitAllReady();
      assertForTenSecondsThatAllAreReadyBut();
    }
  }

  private void leaveBehindASnapshot(String follower) {
    world.separate(follower, ALL);
    world.commit(1);
    world.lengthen();
    world.run(2_000);
    world.heal();
  }

  @Test
  void aFollowerTakesFromAnOriginTheSnapshotThatNoMemberGetsThrough() {
    world.losingPieces.addAll(LogWorld.MEMBERS);
    leaveBehindASnapshot("s1");
    world.run(15_000);

    assertThat(world.numbers("s1")).containsExactly(1L);
    assertThat(world.log("s1").health().trouble()).isNull();
  }

  @Test
  void aFollowerThatGetsNoSnapshotSaysSoUntilItDoes() {
    world.losingPieces.addAll(ALL);
    leaveBehindASnapshot("s1");
    world.run(5_000);
    for (int look = 0; look < 100; look++) {
      world.run(300);
      assertThat(world.log("s1").health().trouble()).contains("learns of no revocation");
    }

    world.losingPieces.clear();
    world.run(5_000);
    world.assertAllHave(1L);
    assertThat(world.log("s1").health().trouble()).isNull();
  }

  @Test
  void membersNameANodeThatRunsOffTheMapUntilItStops() {
    world.offTheMap.add("s1");
    world.run(5_000);
    assertThat(world.log("r1").health().trouble()).contains("not on the map", "s1");
    assertThat(world.log("r1").health().refuses()).isFalse();

    world.kill("s1");
    world.run(5_000);
    assertThat(world.log("r1").health().trouble()).isNull();
  }
}
