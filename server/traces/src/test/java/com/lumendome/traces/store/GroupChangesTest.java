package com.lumendome.traces.store;

import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.TombstoneReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The list of groups is edited, and the stores restart in any order, each with its own file. */
class GroupChangesTest {
  private static final List<String> ABC = List.of("a", "b", "c");
  private static final List<String> ABG = List.of("a", "b", "g");
  private static final List<String> DEF = List.of("d", "e", "f");
  private static final List<String> XYZ = List.of("x", "y", "z");
  private static final List<List<String>> NEW_ON_TOP = List.of(DEF, ABC);
  private static final Entry.Chunk ANN = Chunks.of("ann", 0);
  private static final Entry.Chunk BOB = Chunks.of("bob", 0);

  private Group group = new Group();

  @Test
  void aNewGroupSavesNothingUntilItHasTheDeletesOfTwoOldStores() {
    restart(NEW_ON_TOP, "c");
    group.cut.addAll(List.of("a>c", "b>c"));
    assertThat(group.await(group.saveAt("a", delete("ann")))).isEqualTo(SAVED);
    restart(NEW_ON_TOP, "d", "e", "f");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(RETRY);
    assertThat(group.health("d").obstacle()).contains("the deletes of a,b,c");

    group.cut.clear();
    restart(NEW_ON_TOP, "a");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @Test
  void aDeleteWithAnOlderFileFailsFromTheMomentThatANewGroupSaves() {
    group.lose =
        (to, message) -> ABC.contains(to) && TraceCodec.decode(message) instanceof TombstoneReply;
    group.regroup(Group.TWO);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(SAVED);
    assertThat(deleteAsTheCommandDoes(Group.ONE, "ann")).isFalse();
    assertThat(deleteAsTheCommandDoes(Group.TWO, "ann")).isTrue();
  }

  @Test
  void theOldGroupGoesOnSavingBeforeTheNewOneHasStarted() {
    restart(NEW_ON_TOP, "a", "b", "c");
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    assertThat(gaps(Group.ONE)).as("a group that never ran may be dropped again").isEmpty();
  }

  @Test
  void aFileThatLacksAGroupIsNoticedEvenByStoresThatRunWithIt() {
    group.regroup(NEW_ON_TOP);
    restart(Group.ONE, "a", "b", "c");
    group.restartWith("a", new MemoryStorage());
    group.run(1);

    assertThat(gaps(Group.ONE)).singleElement().asString().contains("lacks the trace group d,e,f");
    assertThat(gaps(List.of(DEF))).singleElement().asString().contains("group a,b,c");
    assertThat(gaps(List.of(ABC.reversed(), DEF))).isEmpty();
  }

  @Test
  void deletesOutlastTheGroupThatTookThem() {
    group.await(group.saveAt("a", delete("ann")));
    group.regroup(Group.TWO);
    ABC.forEach(group::crash);
    group.regroup(List.of(DEF));
    assertThat(group.result(ANN)).isEqualTo(REFUSED);
    assertThat(gaps(List.of(DEF))).hasSize(1);
    group.await(group.saveAt("d", group.stores.get("d").knownGroups().note("a,b,c", false)));
    assertThat(gaps(List.of(DEF))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForgottenGroupThatIsPutBackFirstCopiesTheDeletesThatItMissed(boolean rebooted) {
    forgetDefAndDeleteAnn();

    DEF.forEach(rebooted ? group::reboot : group::restart);
    group.run(1);
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(RETRY);
    assertThat(group.health("d").obstacle()).contains("the deletes of another group");

    restart(Group.TWO, "a", "b", "c");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
    assertThat(gaps(Group.TWO)).isEmpty();
  }

  @Test
  void aGroupThatIsPutBackWaitsAlsoIfEveryGroupThatItKnewHasGone() {
    forgetDefAndDeleteAnn();
    List<List<String>> second = List.of(ABC, XYZ);
    restart(second, "a", "b", "c", "x", "y", "z");
    ABC.forEach(group::crash);

    List<List<String>> third = List.of(XYZ, DEF);
    restart(third, "d", "e", "f");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(RETRY);
    restart(third, "x", "y", "z");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @Test
  void aGroupThatIsPutBackDoesNotTakeANewGroupsWordForTheDeletes() {
    forgetDefAndDeleteAnn();
    List<List<String>> all = List.of(ABC, DEF, XYZ);
    restart(all, "x", "y", "z", "d", "e", "f");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(RETRY);
    restart(all, "a", "b", "c");
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @Test
  void aGroupThatIsForgottenWhileItRunsDoesNotSaveADeletedViewer() {
    group.regroup(Group.TWO);
    assertDefSavesNothingOfAnnOnceForgotten();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSiteThatStartsWithAnOldFileSavesNothingInAForgottenGroupThatIsCutOff(boolean listsAbc) {
    group.regroup(Group.TWO);
    DEF.forEach(from -> ABC.forEach(to -> group.cut.add(from + ">" + to)));
    restart(Group.ONE, "a", "b", "c");
    group.await(group.saveAt("a", group.stores.get("a").knownGroups().note("d,e,f", false)));
    Entry.Chunk chunk = chunkFor("d");
    assertThat(deleteAsTheCommandDoes(Group.ONE, chunk.viewer())).isTrue();

    group.relay = new TraceRelay(listsAbc ? Group.TWO : List.of(DEF), group.peersOf("site"));
    assertThat(group.result(chunk)).as("a deleted viewer's upload").isEqualTo(RETRY);
    assertThat(group.syncedOn(chunk)).isEmpty();
  }

  @Test
  void aSiteNeedsTwoStoresOfTheOtherGroupOnlyForItsFirstUpload() {
    group.regroup(Group.TWO);
    Entry.Chunk chunk = chunkFor("d");
    List.of("a", "b").forEach(group::crash);
    assertThat(group.result(chunk)).isEqualTo(RETRY);
    group.restart("a");
    assertThat(group.result(chunk)).isEqualTo(SAVED);

    ABC.forEach(group::crash);
    group.restart("d");
    group.run(1);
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
  void aGroupThatOnlyTheOthersFileLacksGoesOnSaving() {
    group.regroup(Group.TWO);
    restart(Group.ONE, "a", "b", "c");
    group.run(5);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGroupThatWasToldSavesOnceItIsAddedAgainWhateverOldAnswersCome(boolean emptied) {
    group.regroup(Group.TWO);
    forgetDefAtAbcAndDeleteAnn();
    group.run(5);
    int oldAnswer = group.stores.get("a").forgottenGroups().getOrDefault("d,e,f", 0);
    assertThat(group.health("d").obstacle()).contains("forgotten");
    for (String store : DEF) {
      restart(Group.TWO, store);
      assertThat(group.await(group.saveAt(store, ANN))).isEqualTo(RETRY);
    }

    DEF.forEach(group::crash);
    DEF.forEach(
        store -> group.restartWith(store, emptied ? new MemoryStorage() : group.disks.get(store)));
    group.run(2);
    restart(Group.TWO, "a", "b", "c");
    group.run(2);
    DEF.forEach(store -> group.stores.get(store).hearForgotten(oldAnswer));
    assertThat(group.await(group.saveAt("d", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(SAVED);
  }

  private void assertDefSavesNothingOfAnnOnceForgotten() {
    forgetDefAtAbcAndDeleteAnn();
    group.run(5);
    assertThat(group.await(group.saveAt("d", ANN)))
        .as("a deleted viewer's upload")
        .isNotEqualTo(SAVED);
  }

  private void forgetDefAndDeleteAnn() {
    group.regroup(Group.TWO);
    DEF.forEach(group::crash);
    forgetDefAtAbcAndDeleteAnn();
  }

  private void forgetDefAtAbcAndDeleteAnn() {
    restart(Group.ONE, "a", "b", "c");
    group.await(group.saveAt("a", group.stores.get("a").knownGroups().note("d,e,f", false)));
    assertThat(deleteAsTheCommandDoes(Group.ONE, "ann")).isTrue();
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
    var claim = group.stores.get("d").deletes().orElseThrow().claimOn("a");
    TraceStore moved = group.stores.put("a", former);
    group.cut.addAll(List.of("a>b", "a>c", "b>a", "c>a"));
    group.run(10);
    assertThat(group.stores.get("d").deletes().orElseThrow().claimOn("a")).isEqualTo(claim);

    group.stores.put("a", moved);
    group.cut.clear();
    group.run(10);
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
    assertThat(group.await(group.saveAt("a", delete("ann")))).isEqualTo(RETRY);
    assertThat(group.health("a").obstacle()).contains("b runs with a cluster file");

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

  /** Commands and sites use any of the files too. What they call done must hold. */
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
    for (int step = 0; step < 120; step++) {
      newest = step % 30 == 10 ? any(files) : newest;
      List<List<String>> file = group.random.nextInt(8) == 0 ? any(files) : newest;
      String store = any(any(file));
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
          if (deleteAsTheCommandDoes(file, viewer)) {
            deleted.add(viewer);
          }
        }
        case 3 -> {
          Set<Digest> read = new HashSet<>();
          if (group.export(file, read).isEmpty()) {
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

  private boolean deleteAsTheCommandDoes(List<List<String>> file, String viewer) {
    List<String> listed = file.stream().map(KnownGroups::name).toList();
    boolean done = true;
    for (List<String> stores : file) {
      int answers = 0;
      for (String store : stores) {
        if (answers < 2
            && group.stores.containsKey(store)
            && group.await(group.saveAt(store, delete(viewer))) == SAVED) {
          answers++;
          done &= listed.containsAll(group.stores.get(store).knownGroups().names());
        }
      }
      done &= answers == 2;
    }
    return done;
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
