package com.lumendome.traces.store;

import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The groups of the map are edited, and the stores take that up in any order. */
class GroupChangesTest {

  private static final List<String> ABC = List.of("a", "b", "c");
  private static final List<String> ABG = List.of("a", "b", "g");
  private static final List<String> DEF = List.of("d", "e", "f");
  private static final List<List<String>> NEW_ON_TOP = List.of(DEF, ABC);
  private static final Entry.Chunk ANN = Chunks.of("ann", 0);
  private static final Entry.Chunk BOB = Chunks.of("bob", 0);

  private Group group = new Group();

  @Test
  void aNewGroupSavesNothingUntilItHasTheDeletesOfTheLog() {
    assertThat(group.await(group.saveAt("a", delete("ann")))).isEqualTo(SAVED);
    ABC.forEach(group::crash);
    group.cutFromLog.addAll(DEF);
    restart(NEW_ON_TOP, "d", "e", "f");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(RETRY);
    assertThat(group.health("d").obstacle()).contains("control log");
    group.cutFromLog.clear();
    group.run(1);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @Test
  void theOldGroupGoesOnSavingBeforeTheNewOneHasStarted() {
    restart(NEW_ON_TOP, "a", "b", "c");
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    assertThat(gaps(Group.ONE)).as("a group that never ran may be dropped again").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedGroupThatIsPutBackErasesWhatWasDeletedMeanwhile(boolean rebooted) {
    group.regroup(Group.TWO);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(SAVED);
    DEF.forEach(group::crash);
    assertThat(deleteAsTheCommandDoes(Group.ONE, "ann")).isTrue();
    ABC.forEach(group::crash);
    DEF.forEach(rebooted ? group::reboot : group::restart);
    assertThat(group.await(group.saveAt("d", ANN))).isNotEqualTo(SAVED);
    group.run(1);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
    assertThat(group.held("d")).containsExactly(Chunks.id(BOB));
  }

  /** One of its stores has the old map, as a site has, and none hears the log. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSealedOrRemovedGroupThatStillRunsSavesNothingUntilItIsOpened(boolean removed) {
    group.regroup(Group.TWO);
    Entry.Chunk chunk = chunkFor("d");
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
    List.of("e", "f")
        .forEach(
            store -> group.stores.get(store).useGroups(removed ? Group.ONE : Group.TWO, Group.ONE));
    group.cutFromLog.addAll(List.of("d", "e", "f", "site"));
    assertThat(deleteAsTheCommandDoes(Group.ONE, chunk.viewer())).isTrue();
    assertThat(group.result(chunk)).as("a deleted viewer's upload").isEqualTo(RETRY);

    Set<Digest> read = new HashSet<>();
    assertThat(group.export(Group.TWO, read)).isEmpty();
    assertThat(read).containsExactly(Chunks.id(BOB));
    group.cutFromLog.clear();
    DEF.forEach(store -> group.stores.get(store).useGroups(Group.TWO, Group.TWO));
    assertThat(group.await(group.saveAt("d", chunk))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(SAVED);
  }

  @Test
  void aSiteSendsToTheGroupsOfItsLatestMapAndNeedsNoOther() {
    group.regroup(Group.TWO);
    Entry.Chunk chunk = chunkFor("d");
    group.relay.useGroups(Group.ONE);
    assertThat(group.result(chunk)).isEqualTo(SAVED);
    assertThat(group.syncedOn(chunk)).isSubsetOf(ABC);
    ABC.forEach(group::crash);
    group.relay.useGroups(Group.TWO);
    assertThat(group.result(Chunks.of(chunk.viewer(), 1))).isEqualTo(SAVED);
  }

  private static Entry.Chunk chunkFor(String store) {
    return IntStream.range(0, 100)
        .mapToObj(i -> Chunks.of("viewer" + i, 0))
        .filter(chunk -> new StoreGroups(Group.TWO).forViewer(chunk.viewer()).contains(store))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void storesThatRestartTogetherSaveWithOneOfEachGroupDown() {
    group.regroup(Group.TWO);
    List.of("c", "f").forEach(group::crash);
    List.of("a", "b", "d", "e").forEach(group::restart);
    group.run(1);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(SAVED);
  }

  @Test
  void afterAPowerCutOneDeadStoreStopsOnlyItsOwnGroup() {
    group.regroup(Group.TWO);
    group.crash("f");
    List.of("a", "b", "c", "d", "e").forEach(group::reboot);
    group.run(2);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
  }

  @Test
  void aFormerProcessThatReachesOnlyAnotherGroupDoesNotTakeItsIdBack() {
    group.regroup(Group.TWO);
    TraceStore former = group.stores.get("a");
    group.move("a", "elsewhere", new MemoryStorage());
    group.run(10);
    var claim = group.stores.get("b").deletes().claimOn("a");
    TraceStore moved = group.stores.put("a", former);
    group.cut.addAll(List.of("a>b", "a>c", "b>a", "c>a"));
    group.run(10);
    group.stores.put("a", moved);
    group.cut.clear();
    group.run(10);
    assertThat(group.stores.get("b").deletes().claimOn("a")).isEqualTo(claim);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
  }

  @Test
  void aGroupThatIsRebuiltBesideAnotherKeepsItsIds() {
    group.regroup(Group.TWO);
    group.restartWith("d", new MemoryStorage());
    group.run(10);
    DEF.forEach(group::crash);
    group.run(1);
    DEF.forEach(store -> group.restartWith(store, new MemoryStorage()));
    group.run(10);
    assertThat(DEF).allSatisfy(store -> assertThat(group.health(store).obstacle()).isNull());
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @Test
  void whileAStoreIsBeingReplacedOnlyOnePairSaves() {
    restart(List.of(ABG), "a", "g");
    assertThat(group.await(group.saveAt("c", BOB))).isEqualTo(SAVED);
    assertThat(group.await(group.saveAt("a", ANN))).isEqualTo(RETRY);
    assertThat(group.health("a").obstacle()).contains("b was started with a map");

    restart(List.of(ABG), "b");
    assertThat(group.await(group.saveAt("a", delete("ann")))).isEqualTo(SAVED);
    assertThat(group.held("g")).containsExactly(Chunks.id(BOB));
    restart(Group.ONE, "b");
    assertThat(group.await(group.saveAt("c", Chunks.of("cat", 0)))).isEqualTo(RETRY);
    assertThat(gaps(List.of(ABG))).isEmpty();
  }

  @Test
  void replacingTwoStoresAtOnceIsRefusedAndOneAfterTheOtherIsNot() {
    group.result(BOB);
    List<List<String>> twoNew = List.of(List.of("a", "g", "h"));
    assertThatThrownBy(() -> restart(twoNew, "a"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("holds the traces of the group a,b,c");

    restart(List.of(ABG), "a", "b", "g");
    restart(twoNew, "a", "g", "h");
    assertThat(group.held("h")).containsExactly(Chunks.id(BOB));
    assertThat(gaps(twoNew)).isEmpty();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 100));
  }

  /**
   * Stores start on any of the maps. Commands go by the latest, and what they call done must hold.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyOrderOfEditsAndRestartsIsSafe(long seed) {
    List<List<List<String>>> files =
        List.of(Group.ONE, Group.TWO, NEW_ON_TOP, List.of(ABG), List.of(DEF, ABG));
    List<String> all = List.of("a", "b", "c", "d", "e", "f", "g");
    group = new Group(Group.ONE, "", seed);
    group.lossShare = group.random.nextDouble(0.05);
    List<Entry.Chunk> saved = new ArrayList<>();
    Set<String> tried = new HashSet<>();
    Set<String> deleted = new HashSet<>();
    List<List<String>> newest = Group.ONE;
    boolean hasDef = false;
    for (int step = 0; step < 120; step++) {
      newest = step % 30 == 10 ? any(files) : newest;
      List<List<String>> file = group.random.nextInt(8) == 0 ? any(files) : newest;
      String store = any(any(file));
      // A group that has been on the map stays there, since only a sealed one may leave.
      hasDef |= file.contains(DEF);
      List<String> first = newest.contains(ABG) ? ABG : ABC;
      List<List<String>> map = hasDef ? List.of(first, DEF) : List.of(first);
      // Chunks aim at the last delete, which is the least likely to have reached everybody.
      String viewer = "v" + tried.size();
      if (step % 6 == 0) {
        String alone = any(all);
        group.cut.clear();
        (DEF.contains(alone) ? DEF : List.of("a", "b", "c", "g"))
            .forEach(peer -> group.cut.add(peer + ">" + alone));
      }
      switch (group.random.nextInt(6)) {
        case 0, 1 -> group.restart(store, file);
        case 2 -> {
          tried.add(viewer);
          if (deleteAsTheCommandDoes(map, viewer)) {
            deleted.add(viewer);
          }
        }
        case 3 -> {
          Set<Digest> read = new HashSet<>();
          if (group.export(map, read).isEmpty()) {
            assertThat(saved)
                .allMatch(c -> read.contains(Chunks.id(c)) || tried.contains(c.viewer()));
          }
        }
        default -> {
          viewer = "v" + (tried.size() - group.random.nextInt(2));
          Entry.Chunk chunk = Chunks.of(viewer, step);
          if (group.stores.containsKey(store) && group.await(group.saveAt(store, chunk)) == SAVED) {
            assertThat(deleted).doesNotContain(viewer);
            saved.add(chunk);
          }
        }
      }
      group.run(0.005 * group.random.nextInt(40));
    }
    assertThat(saved.size() + deleted.size()).isPositive();
  }

  private boolean deleteAsTheCommandDoes(List<List<String>> map, String viewer) {
    CompletableFuture<UploadResult> result = new CompletableFuture<>();
    group.delete(map, delete(viewer), result);
    return group.await(result) == SAVED;
  }

  private <T> T any(List<T> choices) {
    return choices.get(group.random.nextInt(choices.size()));
  }

  private void restart(List<List<String>> file, String... stores) {
    for (String store : stores) {
      group.restart(store, file);
      group.run(1);
    }
  }

  private List<String> gaps(List<List<String>> file) {
    return group.export(file, new HashSet<>());
  }

  private static Tombstone delete(String viewer) {
    return new Tombstone(Tombstone.EVERY_SHOW, viewer);
  }
}
