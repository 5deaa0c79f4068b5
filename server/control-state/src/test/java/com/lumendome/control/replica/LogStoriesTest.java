package com.lumendome.control.replica;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.FOLLOWERS;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Outcome;
import com.lumendome.control.Tally;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the log promises after each kind of fault, in virtual time. */
class LogStoriesTest {
  private static final LogCall.Rebuild FROM_THE_BEST = new LogCall.Rebuild(null, false);

  private LogWorld world = LogWorld.founded(1);

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off", "unable to dial"})
  void nothingStopsForThreeSecondsWhenTheLeaderIs(String fault) {
    for (int seed = 0; seed < 50; seed++) {
      world = LogWorld.founded(seed);
      world.run(world.random.nextInt(2_000));
      switch (fault) {
        case "killed" -> world.kill(world.leader());
        case "paused" -> world.pause(world.leader(), 60_000);
        case "cut off" -> world.separate(world.leader(), ALL);
        default -> world.forbidToDial(world.leader());
      }
      long faultMs = world.nowMs;
      CompletableFuture<Long> read = world.log("s1").read();
      long index = world.commit(1);
      world.runUntil(
          3_000, () -> FOLLOWERS.stream().allMatch(id -> world.log(id).index() >= index));

      assertThat(world.nowMs - faultMs).as("seed %d", seed).isLessThan(3_000);
      assertThat(world.finish(read)).isPositive();
    }
  }

  @Test
  void nothingStopsForThreeSecondsWhenAMemberIsPausedJustAsAnotherResumesFarBehind() {
    for (int seed = 0; seed < 150; seed++) {
      world = LogWorld.founded(seed);
      world.mostDelayMs = 10;
      world.run(world.random.nextInt(2_000));
      for (String member : MEMBERS) {
        world.pause(member, 10_000);
        long faultMs = world.nowMs;
        long index = world.commit(1);
        world.runUntil(
            3_000, () -> FOLLOWERS.stream().allMatch(id -> world.log(id).index() >= index));
        assertThat(world.nowMs - faultMs).as("seed %d", seed).isLessThan(3_000);

        LongStream.range(0, 60).forEach(world::commit);
        world.run(Math.max(0, faultMs + 10_000 - world.nowMs));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 800})
  void readsGetThroughBetweenTheSyncsOfALeaderWithASlowDisk(int syncMs) {
    world.slowSyncs(world.leader(), syncMs);
    List<CompletableFuture<Long>> readsMs = new ArrayList<>();
    for (int number = 0; number < 400; number++) {
      long beganMs = world.nowMs;
      CompletableFuture<Outcome> _ =
          world.log("o1").propose(Tally.KIND, Tally.change(number, Long.BYTES));
      readsMs.add(world.log("o1").read().handle((_, _) -> world.nowMs - beganMs));
      world.run(50);
    }
    world.run(10_000);

    assertThat(readsMs.stream().mapToLong(CompletableFuture::join).max().orElseThrow())
        .isLessThan(3_000);
    assertThat(world.numbers("o1")).hasSize(400);
  }

  @Test
  void followersLeaveAMemberThatHearsTheLeaderButGetsNoEntries() {
    for (int seed = 0; seed < 20; seed++) {
      world = LogWorld.founded(seed);
      world.forbidToDial(world.leader());
      world.run(5_000);
      long index = world.commit(1);
      world.runUntil(
          2_000, () -> FOLLOWERS.stream().allMatch(id -> world.log(id).index() >= index));
    }
  }

  @Test
  void withTwoDownAChangeIsDeniedForGoodAndARestartedSiteTakesTheOriginsWord() {
    world.commit(1);
    world.assertAllHave(1L);
    world.kill("r1");
    world.kill("r2");
    world.restartOn("s1", new SimulatedDisk());
    world.assertLogIsDown();
    assertThat(world.log("s1").caughtUp()).isTrue();
    assertThat(world.numbers("s1")).containsExactly(1L);
    assertThat(world.log("s1").health().trouble()).contains("no leader");

    world.start("r1");
    world.commit(2);
    world.start("r2");
    world.assertAllHave(1L, 2L);
  }

  @Test
  void aLoneMemberVouchesForNobody() {
    world.separate("r3", ALL.stream().filter(id -> !id.equals("s1")).toList());
    world.kill("s1");
    world.commit(1);
    world.separate("s1", List.of("r1", "r2", "o1", "s2"));
    world.start("s1");
    world.run(10_000);
    assertThat(world.log("s1").caughtUp()).isFalse();
  }

  @Test
  void aSiteFollowsThroughItsNeighborAndTheOrigin() {
    world.separate("s1", MEMBERS);
    world.separate("s2", List.of("r1", "r2", "r3", "o1"));
    world.restartOn("s2", new SimulatedDisk());
    world.commit(1);
    world.assertAllHave(1L);
    assertThat(world.log("s2").health().hearsLeader()).isTrue();
  }

  /** It and the member that missed the change would be a majority without the change. */
  @Test
  void aRolledBackMemberDoesNotVoteUntilItHasHeardBothOthers() {
    SimulatedDisk backup = world.disks.get("r1").backup();
    world.kill("r3");
    world.commit(1);
    world.kill("r2");
    world.restartOn("r1", backup);
    world.restartOn("o1", new SimulatedDisk());
    world.kill("s1");
    world.kill("s2");
    world.start("r3");
    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble()).contains("waits for r2");

    List.of("r2", "s1", "s2").forEach(world::start);
    world.assertAllHave(1L);
  }

  /** The machine that it left has not rebooted, so the witness there vouches for the old folder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatMovesBackToAFolderThatItLeftBehind(boolean compacted) {
    SimulatedDisk leftBehind = world.disks.get("r1").withMemory();
    world.restartOn("r1", new SimulatedDisk());
    world.assertAllHave();
    if (compacted) {
      world.lengthen();
    }
    world.kill("r3");
    world.commit(1);
    List.of("r2", "s1", "s2").forEach(world::kill);
    world.restartOn("r1", leftBehind);
    world.restartOn("o1", new SimulatedDisk());
    world.start("r3");

    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble()).contains("waits for r2");
    List.of("r2", "s1", "s2").forEach(world::start);
    world.assertAllHave(1L);
  }

  @Test
  void twoLostDisksNeedEveryNodeOrTheOperatorAndKeepTheIdAndNumbersOn() {
    String cluster = world.log("o1").clusterId();
    assertThatThrownBy(() -> world.rebuild(FROM_THE_BEST)).hasMessageContaining("works");
    world.kill("r3");
    long index = world.commit(1);
    world.run(100);
    world.restartOn("r1", new SimulatedDisk());
    world.restartOn("r2", new SimulatedDisk());

    world.assertLogIsDown();
    assertThatThrownBy(() -> world.rebuild(FROM_THE_BEST)).hasMessageContaining("r3 did not");
    world.kill("s2");
    world.start("r3");
    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble())
        .contains("waits for s2", "lumen control rebuild --skip-silent");
    assertThatThrownBy(() -> world.rebuild(FROM_THE_BEST)).hasMessageContaining("s2 did not");
    world.rebuild(new LogCall.Rebuild(null, true));
    world.start("s2");

    assertThat(world.commit(2)).isGreaterThan(index + LogPosition.GENERATION / 2);
    world.assertAllHave(1L, 2L);
    assertThat(world.log("r2").clusterId()).isEqualTo(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r1 r2 o1", "r1 r2 r3 o1 s1"})
  void emptiedNodesThatAreCutOffFoundNoSecondLog(String ids) {
    world.commit(1);
    world.run(100);
    List<String> emptied = List.of(ids.split(" "));
    for (String id : emptied) {
      world.separate(id, ALL.stream().filter(other -> !emptied.contains(other)).toList());
      world.restartOn(id, new SimulatedDisk());
    }
    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble()).contains("s2. To start without them");

    world.heal();
    if (emptied.containsAll(MEMBERS)) {
      world.assertLogIsDown();
      world.rebuild(FROM_THE_BEST);
    }
    world.assertAllHave(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withASilentNodeALogIsFoundedOnOneMachineOrByTheOperatorsWord(boolean oneMachine) {
    world = new LogWorld(1);
    world.oneMachine = oneMachine;
    List.of("r1", "r2", "r3", "o1", "s1").forEach(world::start);
    if (!oneMachine) {
      world.assertLogIsDown();
      world.rebuild(new LogCall.Rebuild(null, true));
    }
    world.commit(1);
    world.start("s2");
    world.assertAllHave(1L);
  }

  @Test
  void threeEmptyMembersFoundNoSecondLog() {
    world.commit(1);
    world.run(100);
    ALL.forEach(world::kill);
    MEMBERS.forEach(id -> world.restartOn(id, new SimulatedDisk()));
    world.run(10_000);
    FOLLOWERS.forEach(world::start);
    world.assertLogIsDown();

    world.rebuild(FROM_THE_BEST);
    world.assertAllHave(1L);
  }

  @Test
  void aWholeClusterThatIsRestoredComesBackByItselfAndUsesNoIndexAgain() {
    world.commit(1);
    Map<String, SimulatedDisk> backups = new HashMap<>();
    ALL.forEach(id -> backups.put(id, world.disks.get(id).backup()));
    LongStream.range(2, 9).forEach(world::commit);
    long used = world.commit(9);
    ALL.forEach(id -> world.restartOn(id, backups.get(id)));
    world.assertAllHave(1L);
    assertThat(world.commit(10)).isGreaterThan(used);
  }

  @Test
  void followersNoticeARollbackThatEveryMemberMissed() {
    Map<String, SimulatedDisk> images = new HashMap<>();
    MEMBERS.forEach(id -> images.put(id, world.disks.get(id).withMemory()));
    world.commit(1);
    world.commit(2);
    world.run(100);
    MEMBERS.forEach(id -> world.restartOn(id, images.get(id)));
    world.assertLogIsDown();
    assertThat(world.log("s1").caughtUp()).isFalse();
    assertThat(world.log("s1").health().trouble()).contains("lumen control rebuild");

    world.rebuild(new LogCall.Rebuild("s1", false));
    world.assertAllHave(1L, 2L);
  }

  @Test
  void aNewFirstGroupTakesOverByItself() {
    for (List<String> group : List.of(List.of("r1", "r2", "r4"), List.of("r5", "r6", "r7"))) {
      world.commit(world.numbers("o1").size() + 1L);
      world.run(100);
      world.members.forEach(world::kill);
      world.members = group;
      group.forEach(
          id -> world.restartOn(id, world.disks.getOrDefault(id, new SimulatedDisk()).backup()));
      FOLLOWERS.forEach(world::start);
      world.run(3_000);
    }
    world.commit(3);
    world.assertAllHave(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r1", "s1"})
  void anotherClustersFolderIsRefusedAt(String id) {
    LogWorld other = LogWorld.founded(2);
    LongStream.range(90, 99).forEach(number -> other.propose("o1", number));
    other.run(100);
    world.restartOn(id, other.disks.get(id).backup());
    world.run(5_000);
    world.commit(1);

    assertThat(world.log(id).caughtUp()).isFalse();
    assertThat(world.log(id).health().refuses()).isTrue();
    assertThat(world.log(id).health().trouble())
        .contains("cluster")
        .contains("aside")
        .contains("rebuild --from");
    world.restartOn(id, new SimulatedDisk());
    world.assertAllHave(1L);
  }

  /** More entries than the library keeps, and it trims them just after a restart. */
  @Test
  void aMemberThatMissedManyChangesServesAsSoonAsItIsNeeded() {
    world.separate("r3", ALL);
    for (long number = 0; number < 45_000; number++) {
      CompletableFuture<Outcome> last =
          world.log("o1").propose(Tally.KIND, Tally.change(number, Long.BYTES));
      if (number % 500 == 499) {
        world.finish(last).orThrow();
      }
      if (number == 39_499) {
        List.of("r1", "r2").forEach(world::start);
        world.runUntil(5_000, () -> world.log("r1").caughtUp());
      }
    }
    world.run(1_000);
    world.kill(world.leader());
    world.heal();
    long faultMs = world.nowMs;
    world.commit(-1);
    assertThat(world.nowMs - faultMs).isLessThan(3_000);
    world.runUntil(1_000, () -> world.numbers("r3").size() == 45_001);
  }

  @Test
  void aNewClusterStartsInAnyOrder() {
    for (int seed = 0; seed < 100; seed++) {
      world = new LogWorld(seed);
      List<String> order = new ArrayList<>(ALL);
      Collections.shuffle(order, world.random);
      for (String id : order) {
        world.start(id);
        world.run(world.random.nextInt(3) * (long) world.random.nextInt(1_000));
      }
      world.assertAllHave();
    }
  }

  @Test
  void aChangeThatAPartCannotReadStopsNobody() {
    assertThat(world.finish(world.log("o1").propose(Tally.KIND, new byte[1])))
        .isEqualTo(new Outcome.Refused("no number"));
    assertThat(world.finish(world.log("o1").propose(Tally.KIND, new byte[1 << 20])))
        .isInstanceOf(Outcome.Refused.class);
    world.commit(1);
    world.assertAllHave(1L);
  }
}
