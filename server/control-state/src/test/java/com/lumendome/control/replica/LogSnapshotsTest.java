package com.lumendome.control.replica;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.FOLLOWERS;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Proposer;
import com.lumendome.control.Tally;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.wire.LogCall;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.testing.KnownBug;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What snapshots may cost, in virtual time. */
class LogSnapshotsTest {
  /** Longer than any wait of an election. */
  private static final int SLOW_MS = 3_000;

  @Test
  void whileSlowSnapshotsAreWrittenEveryChangeIsPromptAndTheLeaderStays() {
    LogWorld.playSeeds(
        10,
        seed -> {
          LogWorld world = LogWorld.founded(seed);
          world.run(1_000);
          world.snapshotMs = SLOW_MS;
          int term = stateAt(world, world.leader()).at().term();
          long firstSaved = savedIndex(world, "o1");
          for (long number = 0; number < 100; number++) {
            long beganMs = world.nowMs;
            world.finish(world.log("o1").propose(Tally.KIND, Tally.change(number, 50_000)));
            world.finish(world.log("s1").read());
            assertThat(world.nowMs - beganMs).isLessThan(500);
            world.run(100);
          }

          assertThat(stateAt(world, world.leader()).at().term()).isEqualTo(term);
          assertThat(ALL).allMatch(id -> savedIndex(world, id) > firstSaved);
          ALL.forEach(world::kill);
          world.snapshotMs = 0;
          ALL.forEach(world::start);
          world.assertAllHave(LongStream.range(0, 100).boxed().toArray(Long[]::new));
        });
  }

  @Test
  void nodesThatAreKilledAndPausedAmidSlowSnapshotsLoseAndRepeatNothing() {
    LogWorld.playSeeds(
        30,
        seed -> {
          LogWorld world = LogWorld.founded(seed);
          List<Long> numbers = new ArrayList<>();
          for (int round = 0; round < 12; round++) {
            world.snapshotMs = world.random.nextInt(300);
            List<String> others = ALL.stream().filter(id -> !id.equals("o1")).toList();
            String victim = others.get(world.random.nextInt(others.size()));
            boolean killed = world.random.nextBoolean();
            if (killed) {
              world.kill(victim);
            } else {
              world.pause(victim, world.random.nextInt(2_000));
            }
            for (int left = world.random.nextInt(20); left > 0; left--) {
              byte[] change = Tally.change(numbers.size(), 8 + world.random.nextInt(200_000));
              world.finish(world.log("o1").propose(Tally.KIND, change)).orThrow();
              numbers.add((long) numbers.size());
            }
            if (killed) {
              world.start(victim);
            }
            world.runUntil(
                20_000,
                () -> ALL.stream().allMatch(id -> world.numbers(id).size() >= numbers.size()));
            world.assertAllHave(numbers.toArray(Long[]::new));
          }
        });
  }

  @Test
  void nodesThatAreALittleBehindASnapshotFetchOnlyEntries() {
    LogWorld world = LogWorld.founded(1);
    // A snapshot keeps the long results, so this makes it heavy.
    for (int number = 0; number < 12; number++) {
      world.finish(world.log("o1").propose(Tally.KIND, Tally.change(number, 200_000))).orThrow();
    }
    String leader = world.leader();
    String member = MEMBERS.stream().filter(id -> !id.equals(leader)).findFirst().orElseThrow();
    long saved = savedIndex(world, leader);
    for (long number = 12; savedIndex(world, leader) == saved; number++) {
      List<ControlState> before = List.of(stateAt(world, member), stateAt(world, "s1"));
      world.separate(member, ALL);
      world.separate("s1", ALL);
      for (int part = 0; part < 2; part++) {
        byte[] change = Tally.change(2 * number + part, 200_000);
        world.finish(world.log("o1").propose(Tally.KIND, change)).orThrow();
      }
      world.run(100);
      world.heal();
      long index = world.log(leader).index();
      world.runUntil(10_000, () -> ALL.stream().allMatch(id -> world.log(id).index() >= index));

      assertThat(List.of(stateAt(world, member), stateAt(world, "s1")))
          .as("a fetched snapshot makes another state")
          .isEqualTo(before);
    }
    assertThat(FOLLOWERS).allMatch(id -> world.numbers(id).equals(world.numbers(leader)));
  }

  @Test
  void noMemberKeepsAChangeThatLiesFarBehindItsSnapshot() {
    LogWorld world = LogWorld.founded(1);
    List<WeakReference<byte[]>> changes = new ArrayList<>();
    for (int number = 0; number < 100; number++) {
      byte[] change = Tally.change(number, Proposer.MAX_CHANGE_BYTES);
      changes.add(new WeakReference<>(change));
      world.finish(world.log("o1").propose(Tally.KIND, change)).orThrow();
    }
    world.run(10_000);
    System.gc();

    assertThat(changes.subList(0, 50)).allMatch(change -> change.refersTo(null));
    assertThat(world.numbers(world.leader())).hasSize(100);
  }

  @Test
  @KnownBug(journal = "snapshot-fetch-starts-over", failsWith = "offsets of the pieces")
  void aFetchGoesOnWhenItsSourceCompacts() {
    LogWorld world = LogWorld.founded(1);
    world.kill("s2");
    for (int number = 0; number < 25; number++) {
      world.finish(world.log("o1").propose(Tally.KIND, Tally.change(number, 200_000))).orThrow();
    }
    compactAllBut("s2", world);
    List<Integer> offsets = new ArrayList<>();
    world.onAsk =
        (from, question) -> {
          if (from.equals("s2") && question instanceof LogCall.Piece piece) {
            offsets.add(piece.offset());
          }
        };
    world.distanceMs.put("s2", 300);
    world.start("s2");
    world.runUntil(10_000, () -> offsets.size() == 2);

    compactAllBut("s2", world);
    world.runUntil(60_000, () -> world.log("s2").index() >= world.log("o1").index());

    assertThat(offsets).as("offsets of the pieces").containsOnlyOnce(0);
  }

  private static void compactAllBut(String spared, LogWorld world) {
    long index = world.log("o1").index();
    while (ALL.stream().anyMatch(id -> !id.equals(spared) && savedIndex(world, id) <= index)) {
      world.finish(world.log("o1").propose(Showings.KIND, new byte[200_000]));
    }
  }

  private static ControlState stateAt(LogWorld world, String id) {
    return world.log(id).state;
  }

  private static long savedIndex(LogWorld world, String id) {
    return world.disks.get(id).load().history().snapshot().at().index();
  }
}
