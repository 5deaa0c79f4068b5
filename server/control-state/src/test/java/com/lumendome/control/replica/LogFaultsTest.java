package com.lumendome.control.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Outcome;
import com.lumendome.control.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Random faults in virtual time. {@code -Dlog.seeds=N} plays more, and {@code -Dlog.seed=S} one.
 */
class LogFaultsTest {
  @Test
  void everyHistoryIsLinearizable() {
    LogWorld.playSeeds(40, seed -> new Story(seed).play());
  }

  @Test
  void theJudgeRejectsALostChangeAStaleViewAndAChangeThatWasDenied() {
    TallyHistory lost = new TallyHistory();
    lost.proposed(7).accept(new Outcome.Committed(2, Tally.change(1, Long.BYTES)));
    lost.check(List.of(7L));
    assertThatThrownBy(() -> lost.check(List.of())).hasMessageContaining("confirmed");
    lost.saw(lost.now(), List.of());
    assertThatThrownBy(() -> lost.check(List.of(7L))).hasMessageContaining("stale");

    TallyHistory denied = new TallyHistory();
    denied.proposed(7).accept(new Outcome.NotCommitted("down"));
    assertThatThrownBy(() -> denied.check(List.of(7L))).hasMessageContaining("NotCommitted");
  }

  private static final class Story {
    private final LogWorld world;
    private final Random random;
    private final TallyHistory history = new TallyHistory();
    private final Map<String, SimulatedDisk> backups = new HashMap<>();
    private String lastSpoiled = "r1";
    private long nextNumber;

    Story(long seed) {
      world = LogWorld.founded(seed);
      random = world.random;
    }

    void play() {
      world.mostDelayMs = 1 + random.nextInt(40);
      world.lossShare = random.nextInt(3) * 0.01;
      for (int step = 0; step < 1_500; step++) {
        if (random.nextInt(25) == 0) {
          strike(any(random.nextInt(4) == 0 ? LogWorld.FOLLOWERS : LogWorld.MEMBERS));
        }
        call(any(LogWorld.FOLLOWERS));
        world.run(random.nextInt(80));
      }
      world.lossShare = 0;
      mend();
      world.run(20_000);

      assertThat(world.propose("o1", -1)).as(world::toString).isInstanceOf(Outcome.Committed.class);
      List<Long> order = world.numbers(world.leader());
      history.check(order.subList(0, order.size() - 1));
      world.runUntil(
          3_000, () -> LogWorld.ALL.stream().allMatch(id -> world.numbers(id).equals(order)));
      assertThat(history.commits()).as("the run did some work").isPositive();
    }

    private String any(List<String> ids) {
      return ids.get(random.nextInt(ids.size()));
    }

    private void call(String id) {
      if (!world.isUp(id)) {
        return;
      }
      LogReplica log = world.log(id);
      if (random.nextBoolean()) {
        // Large ones bring on snapshots.
        byte[] change = Tally.change(++nextNumber, random.nextInt(20) == 0 ? 200_000 : Long.BYTES);
        log.propose(Tally.KIND, change).thenAccept(history.proposed(nextNumber));
      } else {
        long began = history.now();
        log.read().thenRun(() -> history.saw(began, List.copyOf(log.part(Tally.KIND).numbers)));
      }
    }

    private void strike(String id) {
      SimulatedDisk disk = world.disks.get(id);
      switch (random.nextInt(14)) {
        case 0 -> world.kill(id);
        case 1 -> world.restartOn(id, disk);
        case 2 -> reboot(id);
        case 3 -> {
          if (world.isUp(id)) {
            world.pause(id, random.nextInt(4_000));
          }
        }
        case 4 -> world.separate(id, LogWorld.MEMBERS);
        case 5 -> world.cut(id, any(LogWorld.ALL));
        case 6 -> spoil(id, new SimulatedDisk());
        case 7 -> spoil(id, backups.getOrDefault(id, disk).backup());
        case 8 -> LogWorld.ALL.forEach(each -> backups.put(each, world.disks.get(each).backup()));
        case 9 -> {
          if (random.nextInt(4) == 0) {
            LogWorld.ALL.forEach(this::reboot);
          } else {
            disk.failing = true;
          }
        }
        case 10 -> world.forbidToDial(id);
        default -> mend();
      }
    }

    private void reboot(String id) {
      world.disks.get(id).losePower();
      world.restartOn(id, world.disks.get(id));
    }

    /** One member at a time has an old or empty disk. */
    private void spoil(String id, SimulatedDisk disk) {
      if (LogWorld.MEMBERS.contains(id)) {
        if (!id.equals(lastSpoiled) && !world.disks.get(lastSpoiled).isSure()) {
          return;
        }
        lastSpoiled = id;
      }
      world.restartOn(id, disk);
    }

    private void mend() {
      world.heal();
      world.disks.values().forEach(disk -> disk.failing = false);
      LogWorld.ALL.stream().filter(id -> !world.isUp(id)).forEach(world::start);
    }
  }
}
