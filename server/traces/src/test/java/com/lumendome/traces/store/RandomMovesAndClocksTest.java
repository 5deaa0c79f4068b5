package com.lumendome.traces.store;

import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random schedules of what operators and clocks do: moves, old disks, slips and restores. */
class RandomMovesAndClocksTest {
  private static final List<String> STORES = Group.ONE.getFirst();
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final int KEEP_DAYS = 30;

  private Group group;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 40));
  }

  /** A store goes to and fro between two folders, while at most one other is away. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noMoveUndoesADeleteOrLosesAChunk(long seed) {
    group = new Group(Group.ONE, "", seed);
    Map<String, MemoryStorage> folders = new HashMap<>(group.disks);
    MemoryStorage beforeRebuild = diskOfOtherStores(seed);
    List<Digest> saved = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      String store = any(STORES);
      List<String> others = STORES.stream().filter(other -> !other.equals(store)).toList();
      String away = any(others);
      if (group.random.nextInt(4) == 0) {
        group.move(store, "found", beforeRebuild.backup());
        group.run(2);
      }
      moveToOtherFolder(store, folders);
      group.run(2);
      group.crash(away);
      Tombstone delete = new Tombstone(Tombstone.EVERY_SHOW, "gone" + round);
      assertThat(group.await(group.saveAt(store, delete))).isEqualTo(SAVED);
      if (group.random.nextBoolean()) {
        moveToOtherFolder(store, folders);
      }
      others.forEach(group::crash);
      group.cutFromLog.addAll(STORES);
      group.restart(away);
      group.run(group.random.nextDouble(2));
      String taker = any(List.of(store, away));
      assertThat(group.await(group.saveAt(taker, Chunks.of(delete.viewer(), 0))))
          .isNotEqualTo(SAVED);
      group.cutFromLog.clear();
      mend();
      Entry.Chunk chunk = Chunks.of("stays", round);
      assertThat(group.result(chunk)).isEqualTo(SAVED);
      saved.add(Chunks.id(chunk));
    }
    group.run(2);
    assertThat(STORES).allSatisfy(store -> assertThat(group.held(store)).isEqualTo(saved));
  }

  /**
   * Clocks are wrong for long, also over restarts, or all stores read a wrong setting for a moment.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aChunkStaysItsTimeAfterEachSavingAndThenGoes(long seed) {
    group = new Group(Group.ONE, "", seed);
    Map<Digest, Integer> savedOnDay = new HashMap<>();
    int day = 0;
    for (int round = 0; round < 10; round++) {
      setClocks(STORES, day, KEEP_DAYS);
      group.run(2);
      Entry.Chunk chunk = Chunks.of("ann", group.random.nextInt(4));
      Set<Digest> held = new HashSet<>(group.held("a"));
      assertThat(group.result(chunk)).isEqualTo(SAVED);
      if (!held.contains(Chunks.id(chunk))) {
        savedOnDay.put(Chunks.id(chunk), day);
      }
      group.run(1);
      mend();
      switch (group.random.nextInt(4)) {
        case 0, 1 -> {
          Instant wrong = START.plus(Duration.ofDays(day + any(List.of(-100, 100))));
          List<String> slipping = any(List.of(List.of(any(STORES)), List.of("a", "b"), STORES));
          slipping.forEach(store -> group.setWallClock(store, wrong, keep(KEEP_DAYS)));
          if (group.random.nextBoolean()) {
            slipping.forEach(group.random.nextBoolean() ? group::reboot : group::restart);
          }
          group.run(125);
        }
        case 2 -> {
          setClocks(STORES, day, 1);
          group.run(group.random.nextInt(2, 50));
        }
        default -> group.crash(any(List.of("b", "c")));
      }
      day += any(List.of(2, 8, 20));
      setClocks(STORES, day, KEEP_DAYS);
      group.run(128);
      int today = day;
      savedOnDay.values().removeIf(savedOn -> today - savedOn >= KEEP_DAYS);
      assertThat(group.stores.keySet())
          .allSatisfy(store -> assertThat(group.held(store)).containsAll(savedOnDay.keySet()));
    }
    mend();
    for (int later : List.of(200, 300)) {
      setClocks(STORES, day + later, KEEP_DAYS);
      group.run(128);
    }
    assertThat(STORES).allMatch(store -> group.held(store).isEmpty());
  }

  private static MemoryStorage diskOfOtherStores(long seed) {
    Group other = new Group(Group.ONE, "", ~seed);
    other.await(other.saveAt("a", new ShowDelete(Chunks.SHOW, 7).tombstone()));
    return other.disks.get("a");
  }

  private void moveToOtherFolder(String store, Map<String, MemoryStorage> folders) {
    String place = group.placeOf(store).equals(store) ? store + " moved" : store;
    group.move(store, place, folders.computeIfAbsent(place, _ -> new MemoryStorage()));
  }

  private void setClocks(List<String> stores, int day, int keepDays) {
    stores.forEach(store -> group.setTime(store, START.plus(Duration.ofDays(day)), keep(keepDays)));
  }

  private static Optional<Duration> keep(int days) {
    return Optional.of(Duration.ofDays(days));
  }

  private void mend() {
    STORES.stream().filter(store -> !group.stores.containsKey(store)).forEach(group::restart);
    group.run(8);
  }

  private <T> T any(List<T> choices) {
    return choices.get(group.random.nextInt(choices.size()));
  }
}
