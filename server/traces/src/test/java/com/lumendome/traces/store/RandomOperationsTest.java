package com.lumendome.traces.store;

import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static com.lumendome.traces.Chunks.SHOW;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.Forward;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random schedules of operations that fail half way, race with an expiry, or are undone. */
class RandomOperationsTest {
  private static final List<String> ABC = Group.TWO.getFirst();
  private static final List<String> DEF = Group.TWO.getLast();

  private Group group;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 20));
  }

  /** Each attempt comes from another machine, which knows nothing of the earlier ones. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aShowsDeleteThatFailedTakesNothingAfterItsRepeat(long seed) {
    group = new Group(Group.ONE, "", seed);
    for (int round = 0; round < 3; round++) {
      String alone = any(ABC);
      List<String> others = ABC.stream().filter(store -> !store.equals(alone)).toList();
      group.cutFromLog.addAll(others);
      assertThat(save(alone, new ShowDelete(SHOW, FIRST_GENERATION + 2 * round).tombstone()))
          .isFalse();
      isolate(alone);
      group.cut.removeIf(direction -> !direction.endsWith(">" + alone));
      group.cutFromLog.clear();
      assertThat(
              save(any(others), new ShowDelete(SHOW, FIRST_GENERATION + 2 * round + 1).tombstone()))
          .isTrue();
      Entry.Chunk later = Chunks.of("later", round);
      group.crash(alone);
      assertThat(IntStream.range(0, 3).anyMatch(_ -> group.result(later) == SAVED)).isTrue();
      group.cut.clear();
      group.restart(alone);
      group.run(3);
      assertThat(ABC)
          .allSatisfy(store -> assertThat(held(store)).containsExactly(Chunks.id(later)));
    }
  }

  /** The store that takes the chunks may have missed the expiry, or be about to erase them. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whatIsRestoredOnceItHasExpiredStays(long seed) {
    group = new Group(Group.ONE, "", seed);
    group.jitterUs = group.random.nextInt(50_000);
    Optional<Duration> keep = Optional.of(Duration.ofMinutes(1));
    List<Entry.Chunk> chunks = IntStream.range(0, 6).mapToObj(n -> Chunks.of("ann", n)).toList();
    chunks.forEach(chunk -> assertThat(save(any(ABC), chunk)).isTrue());
    group.run(1);
    ABC.forEach(store -> group.setTime(store, Instant.EPOCH, keep));
    group.run(2);

    String taker = any(ABC);
    if (group.random.nextBoolean()) {
      isolate(taker);
    }
    ABC.forEach(store -> group.setTime(store, Instant.ofEpochSecond(61), keep));
    for (int tick = 0; ABC.stream().noneMatch(this::knowsAnExpiry); tick++) {
      assertThat(tick).isLessThan(1_000);
      group.run(0.025);
    }
    List<Digest> restored = new ArrayList<>();
    for (Entry.Chunk chunk : chunks) {
      var result = group.saveAt(taker, chunk);
      group.cut.clear();
      if (group.await(result) == SAVED) {
        restored.add(Chunks.id(chunk));
      }
      group.run(group.random.nextDouble(1));
    }
    group.run(30);
    assertThat(restored).isNotEmpty();
    assertThat(ABC).allSatisfy(store -> assertThat(held(store)).containsAll(restored));
  }

  /** Names that Unicode only composes in another way are other viewers'. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGroupThatIsPutBackOrRebuiltRefusesJustTheDeletedViewers(long seed) {
    group = new Group(Group.TWO, "", seed);
    Set<String> deleted = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      List<String> lookalikes = List.of("Zo\u00eb" + round, "Zoe\u0308" + round);
      String viewer = any(lookalikes);
      group.restartWith(any(DEF), new MemoryStorage());
      group.run(8);
      DEF.forEach(group::crash);
      ABC.forEach(store -> group.restart(store, Group.ONE));
      group.run(1);

      assertThat(save(any(ABC), new DeleteRequest(viewer, null).tombstone())).isTrue();
      deleted.add(viewer);

      switch (group.random.nextInt(3)) {
        case 0 -> DEF.forEach(group::restart);
        case 1 -> DEF.forEach(group::reboot);
        default -> DEF.forEach(store -> group.restartWith(store, new MemoryStorage()));
      }
      for (String store : ABC) {
        group.run(group.random.nextDouble(1));
        assertThat(save(any(DEF), Chunks.of(viewer, 0))).isFalse();
        group.restart(store, Group.TWO);
      }
      group.run(5);
      for (String store : DEF) {
        for (String name : lookalikes) {
          assertThat(save(store, Chunks.of(name, 0))).isEqualTo(!deleted.contains(name));
        }
      }
    }
  }

  /** One store misses each delete, and one of the two that have it may lose it again. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aStoreThatMissedOrLostADeleteDoesNotConfirmARepeatedUpload(long seed) {
    group = new Group(Group.ONE, "", seed);
    for (int round = 0; round < 4; round++) {
      List<String> stores = new ArrayList<>(ABC);
      Collections.shuffle(stores, group.random);
      String behind = stores.get(0);
      String taker = stores.get(1);
      Entry.Chunk chunk = Chunks.of("v" + round, 0);
      assertThat(save(any(ABC), chunk)).isTrue();
      group.run(1);
      MemoryStorage oldDisk = group.disks.get(taker).backup();
      group.cutFromLog.add(behind);
      group.lose = (to, bytes) -> to.equals(behind) && TraceCodec.decode(bytes) instanceof Forward;
      assertThat(save(taker, new DeleteRequest(chunk.viewer(), null).tombstone())).isTrue();
      group.crash(stores.get(2));
      if (group.random.nextBoolean()) {
        group.restartWith(taker, oldDisk);
      }
      group.run(group.random.nextDouble(2));
      assertThat(save(behind, chunk)).isFalse();

      group.lose = (_, _) -> false;
      group.cutFromLog.clear();
      group.restart(stores.get(2));
      group.run(3);
      assertThat(ABC).allSatisfy(store -> assertThat(held(store)).isEmpty());
    }
  }

  /** The former process of a moved store keeps starting, with its old file and any folder. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aMovedStoreKeepsItsIdAndTheFolderThatItCopiedVotesNoMore(long seed) {
    group = new Group(Group.ONE, "", seed);
    String store = any(ABC);
    List<String> peers = ABC.stream().filter(other -> !other.equals(store)).toList();
    MemoryStorage former = group.disks.get(store);
    group.move(
        store, "elsewhere", group.random.nextBoolean() ? former.backup() : new MemoryStorage());
    group.run(2);
    peers.forEach(peer -> group.staleAddresses.put(peer + ">" + store, "elsewhere"));
    TraceStore moved = group.stores.get(store);
    group.disks.remove(store);
    for (int round = 0; round < 3; round++) {
      group.move(store, store, group.random.nextBoolean() ? former : new MemoryStorage());
      group.run(group.random.nextDouble(3));
      assertThat(save(store, Chunks.of("former", round))).isFalse();
      group.stores.put(store, moved);
      group.run(2);
      assertThat(save(store, Chunks.of("moved", round))).isTrue();
    }
  }

  private boolean knowsAnExpiry(String store) {
    return group.stores.get(store).deletes().expiries().anyEraser() != null;
  }

  private void isolate(String store) {
    ABC.forEach(peer -> group.cut.addAll(List.of(peer + ">" + store, store + ">" + peer)));
  }

  private boolean save(String store, Entry entry) {
    return group.await(group.saveAt(store, entry)) == SAVED;
  }

  private List<Digest> held(String store) {
    return Ledger.chunksIn(group.disks.get(store)).stream()
        .map(chunk -> Chunks.id(chunk.inGeneration(0)))
        .toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(group.random.nextInt(choices.size()));
  }
}
