package com.lumendome.traces.store;

import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any number of stores crash, pause, fill up and are cut off at once. Disks are lost or turned back
 * one at a time: the next only when the last has caught up.
 */
class RandomFaultsTest {
  private static final List<String> STORES = Group.ONE.getFirst();
  private static final int SHOW_DELETES = 2;

  private final List<Entry.Chunk> saved = new ArrayList<>();
  private final List<Entry.Chunk> savedAfterDelete = new ArrayList<>();
  private final Set<String> maybeDeleted = new HashSet<>();
  private final Set<String> deleted = new HashSet<>();
  private final Map<String, MemoryStorage> backups = new HashMap<>();

  private Group group;
  private String lostDisk;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingSavedIsLostAndNothingDeletedReturns(long seed) {
    group = new Group(Group.ONE, "", seed);
    group.lossShare = group.random.nextDouble(0.2);
    group.jitterUs = group.random.nextInt(150_000);
    for (int step = 0; step < 400; step++) {
      Entry.Chunk chunk = Chunks.of("v" + group.random.nextInt(40), group.random.nextInt(20));
      upload(chunk);
      if (group.random.nextInt(6) == 0) {
        fault(STORES.get(group.random.nextInt(3)));
        checkReads();
      }
      group.run(0.005 * (1 + group.random.nextInt(20)));
    }
    STORES.forEach(this::mend);
    group.lossShare = 0;
    group.run(8);

    assertThat(saved).isNotEmpty();
    assertThat(savedAfterDelete).isEmpty();
    assertThat(STORES).allMatch(store -> group.health(store).caughtUp());
    assertThat(group.held("a")).isEqualTo(group.held("b")).isEqualTo(group.held("c"));
    checkReads();
  }

  /** Each chunk has a viewer of its own. Disks are also nearly full. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aDeleteOfTheShowTakesAllThatWasSavedBeforeItAndNothingAfter(long seed) {
    group = new Group(Group.ONE, "", seed);
    group.lossShare = group.random.nextDouble(0.2);
    group.jitterUs = group.random.nextInt(150_000);
    Set<Digest> mustGo = new HashSet<>();
    Set<Digest> mustStay = new HashSet<>();
    Set<Digest> savedSoFar = new HashSet<>();
    int[] done = {0};
    Map<Integer, Set<Digest>> savedWhenFirstAsked = new HashMap<>();
    for (int step = 0; step < 400; step++) {
      Entry.Chunk chunk = Chunks.of("w" + step, 0);
      int generation = done[0];
      group
          .upload(chunk)
          .thenAccept(
              result -> {
                if (result == UploadResult.SAVED) {
                  savedSoFar.add(Chunks.id(chunk));
                  if (generation == SHOW_DELETES) {
                    mustStay.add(Chunks.id(chunk));
                  }
                }
              });
      String store = STORES.get(group.random.nextInt(3));
      if (step % 10 == 0
          && step > 80 * (done[0] + 1)
          && done[0] < SHOW_DELETES
          && group.stores.containsKey(store)) {
        int next = done[0] + 1;
        Set<Digest> covered =
            savedWhenFirstAsked.computeIfAbsent(next, _ -> Set.copyOf(savedSoFar));
        group
            .saveAt(store, new ShowDelete(Chunks.SHOW, FIRST_GENERATION + next).tombstone())
            .thenAccept(
                result -> {
                  if (result == UploadResult.SAVED) {
                    done[0] = Math.max(done[0], next);
                    mustGo.addAll(covered);
                  }
                });
      } else if (group.random.nextInt(40) == 0) {
        group.disks.get(store).setNearlyFull(true);
      } else if (group.random.nextInt(6) == 0) {
        fault(store);
      }
      group.run(0.005 * (1 + group.random.nextInt(20)));
    }
    STORES.forEach(this::mend);
    group.lossShare = 0;
    group.run(8);
    assertThat(group.held("a")).isEqualTo(group.held("b")).isEqualTo(group.held("c"));
    List<Digest> held =
        Ledger.chunksIn(group.disks.get("a")).stream()
            .map(chunk -> Chunks.id(chunk.inGeneration(0)))
            .toList();
    assertThat(held).containsAll(mustStay).noneMatch(mustGo::contains);
  }

  private void upload(Entry.Chunk chunk) {
    boolean afterDelete = deleted.contains(chunk.viewer());
    group
        .upload(chunk)
        .thenAccept(
            result -> {
              if (result == UploadResult.SAVED) {
                saved.add(chunk);
                if (afterDelete) {
                  savedAfterDelete.add(chunk);
                }
              }
            });
  }

  private void fault(String store) {
    if (lostDisk != null
        && group.stores.containsKey(lostDisk)
        && group.health(lostDisk).caughtUp()) {
      lostDisk = null;
    }
    switch (group.random.nextInt(14)) {
      case 0 -> group.crash(store);
      case 1 -> group.restart(store);
      case 10 -> group.reboot(store);
      case 2 -> group.paused.add(store);
      case 3 -> group.cut.add(store + ">" + STORES.get(group.random.nextInt(3)));
      case 4 -> group.disks.get(store).setFull(true);
      case 5 -> group.disks.get(store).failNextSync();
      case 6 -> backups.put(store, group.disks.get(store).backup());
      case 7 -> loseDisk(store);
      case 8 -> delete(store, "v" + group.random.nextInt(40));
      case 9 -> STORES.forEach(this::mend);
      default -> mend(store);
    }
  }

  private void loseDisk(String store) {
    if (lostDisk == null) {
      lostDisk = store;
      group.restartWith(store, backups.getOrDefault(store, new MemoryStorage()).backup());
    }
  }

  private void delete(String store, String viewer) {
    if (group.stores.containsKey(store)) {
      maybeDeleted.add(viewer);
      group
          .saveAt(store, new Tombstone(Tombstone.EVERY_SHOW, viewer))
          .thenAccept(
              result -> {
                if (result == UploadResult.SAVED) {
                  deleted.add(viewer);
                }
              });
    }
  }

  private void mend(String store) {
    group.paused.remove(store);
    group.cut.removeIf(direction -> direction.contains(store));
    group.disks.get(store).setFull(false);
    group.disks.get(store).setNearlyFull(false);
    if (!group.stores.containsKey(store)) {
      group.restart(store);
    }
  }

  /** Any two stores that answer reads hold every saved chunk and every tombstone between them. */
  private void checkReads() {
    for (String leftOut : STORES) {
      List<List<Entry>> reads =
          group.stores.entrySet().stream()
              .filter(store -> !store.getKey().equals(leftOut))
              .flatMap(store -> store.getValue().read(null, Integer.MAX_VALUE, true).stream())
              .toList();
      if (reads.size() == 2) {
        var merged = new HashSet<>(Chunks.ids(reads.stream().flatMap(List::stream).toList()));
        assertThat(saved)
            .allMatch(c -> merged.contains(Chunks.id(c)) || maybeDeleted.contains(c.viewer()));
        Deletes known = new Deletes();
        reads.stream()
            .flatMap(List::stream)
            .filter(Tombstone.class::isInstance)
            .forEach(it -> known.learn((Tombstone) it));
        assertThat(deleted).allMatch(v -> known.bans(Chunks.SHOW, v));
        for (List<Entry> read : reads) {
          assertThat(read.stream().filter(Entry.Chunk.class::isInstance))
              .noneMatch(c -> read.contains(new Tombstone(Tombstone.EVERY_SHOW, c.viewer())));
        }
      }
    }
  }
}
