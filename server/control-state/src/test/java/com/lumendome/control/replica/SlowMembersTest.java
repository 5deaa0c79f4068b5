package com.lumendome.control.replica;

import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import com.lumendome.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose syncs take longer than a usual election, in virtual time. */
class SlowMembersTest {
  /** Returns how long that took. */
  private static long commitOnce(LogWorld world) {
    long beganMs = world.nowMs;
    while (!(world.propose("o1", world.nowMs) instanceof Outcome.Committed)) {
      assertThat(world.nowMs - beganMs).as(world::toString).isLessThan(60_000);
    }
    return world.nowMs - beganMs;
  }

  @ParameterizedTest
  @CsvSource({"1000, 2", "1000, 1", "1500, 2", "1500, 1", "2000, 2"})
  void theyElectALeaderAndKeepIt(int syncMs, int slowOnes) {
    LogWorld.playSeeds(
        50,
        seed -> {
          LogWorld world = LogWorld.founded(seed);
          world.run(1_000 + world.random.nextInt(1_000));
          String lost = world.leader();
          List<String> others = MEMBERS.stream().filter(id -> !id.equals(lost)).toList();
          others.stream()
              .skip(world.random.nextInt(3 - slowOnes))
              .limit(slowOnes)
              .forEach(id -> world.slowSyncs(id, syncMs));
          world.kill(lost);

          commitOnce(world);
          int term = world.log("o1").state.at().term();
          for (int i = 0; i < 10; i++) {
            world.run(world.random.nextInt(5_000));
            assertThat(world.propose("o1", world.nowMs)).isInstanceOf(Outcome.Committed.class);
          }
          assertThat(world.log("o1").state.at().term()).isEqualTo(term);
        });
  }

  @Test
  void aMemberJoinsOverARoundTripOf600Ms() {
    assertJoinsOver(600);
  }

  @Test
  @KnownBug(journal = "far-member-cannot-join", failsWith = "the far member has joined")
  void aMemberJoinsOverARoundTripOf800Ms() {
    assertJoinsOver(800);
  }

  private static void assertJoinsOver(int roundTripMs) {
    LogWorld world = LogWorld.founded(1);
    world.run(1_000);
    String leader = world.leader();
    String far = MEMBERS.stream().filter(id -> !id.equals(leader)).findFirst().orElseThrow();
    world.kill(far);
    world.commit(1);
    world.distanceMs.put(far, roundTripMs / 2);

    world.start(far);
    world.run(60_000);

    assertThat(world.log(far).caughtUp()).as("the far member has joined: %s", world).isTrue();
    assertThat(world.numbers(far)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500, 2_000})
  void onceTheDisksAreFastAgainSoIsAFailover(int slowMs) {
    LogWorld.playSeeds(
        50,
        seed -> {
          LogWorld world = LogWorld.founded(seed);
          world.run(1_000);
          for (int syncMs : List.of(slowMs, 0)) {
            MEMBERS.forEach(id -> world.slowSyncs(id, syncMs));
            for (int i = 0; i < 3; i++) {
              commitOnce(world);
            }
            world.run(5_000);
          }
          world.kill(world.leader());

          assertThat(commitOnce(world)).isLessThan(3_000);
        });
  }
}
