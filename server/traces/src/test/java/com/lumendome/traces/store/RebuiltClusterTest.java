package com.lumendome.traces.store;

import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.FormatGate;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange.TakeOverStores;
import com.lumendome.testing.KnownBug;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores begin again from nothing, and disks from before come back in a cluster of groups. */
class RebuiltClusterTest {
  private static final List<String> ABC = Group.TWO.getFirst();
  private static final List<String> DEF = Group.TWO.getLast();
  private static final List<String> XYZ = List.of("x", "y", "z");
  private static final Entry.Chunk ANN = Chunks.of("ann", 0);
  private static final Entry.Chunk BOB = Chunks.of("bob", 0);
  private static final Entry.Chunk LATER = Chunks.of("cat", 0);
  private static final Tombstone OLD_DELETE = new ShowDelete(Chunks.SHOW, 7).tombstone();

  /** That of disks of release 0.6.1. Those of 0.4.0 have 0. */
  private static final long OLD_LINEAGE = 61;

  private final Group group = new Group(Group.TWO, "", 1);

  @Test
  void aReplacedDiskWithADeleteThatTheLogHasLostErasesNothing() {
    Map<String, MemoryStorage> images = new HashMap<>(group.disks);
    images.replaceAll((_, disk) -> disk.backup());
    save("a", new ShowDelete(Chunks.SHOW, FIRST_GENERATION).tombstone());
    MemoryStorage skipped = group.disks.get("c").backup();
    group.loseLog();
    group.disks.putAll(images);
    group.disks.put("c", new MemoryStorage());
    group.regroup(Group.TWO);
    group.run(10);
    save("a", group.present(ANN));

    group.restartWith("c", skipped);
    group.run(15);

    assertThat(exported(Group.TWO)).containsExactly(Chunks.id(group.present(ANN)));
    assertThat(ABC)
        .allMatch(store -> group.held(store).equals(List.of(Chunks.id(group.present(ANN)))));
    save("c", group.present(BOB));
  }

  /** As when running machines are put back with their memory. */
  @Test
  void norDoesItIfTheLogHasGoneBackWithNoRebuild() {
    returnToALogThatHasGoneBackUnnoticed();

    assertThat(exported(Group.TWO)).containsExactly(Chunks.id(ANN));
    assertThat(group.result(BOB)).isEqualTo(SAVED);
  }

  @Test
  @KnownBug(journal = "stale-disk-passes-for-whole", failsWith = "the saved chunk")
  void norDoesItPassForWholeWhenTheOtherDisksAreReplacedInTurn() {
    returnToALogThatHasGoneBackUnnoticed();

    for (String store : List.of("a", "b")) {
      if (group.health("c").obstacle() == null) {
        group.restartWith(store, new MemoryStorage());
        group.run(15);
      }
    }

    assertThat(ABC.stream().flatMap(store -> group.held(store).stream()))
        .as("the saved chunk")
        .contains(Chunks.id(ANN));
  }

  private void returnToALogThatHasGoneBackUnnoticed() {
    Map<String, MemoryStorage> images = new HashMap<>(group.disks);
    images.replaceAll((_, disk) -> disk.backup());
    save("a", new ShowDelete(Chunks.SHOW, FIRST_GENERATION).tombstone());
    MemoryStorage skipped = group.disks.get("c").backup();
    group.undoLastChange();
    group.undoLastChange();
    group.disks.putAll(images);
    group.disks.put("c", new MemoryStorage());
    group.regroup(Group.TWO);
    group.run(10);
    save("a", ANN);

    group.restartWith("c", skipped);
    group.run(15);
  }

  /** They hold a delete that this cluster's log knows nothing of. */
  @ParameterizedTest
  @CsvSource({"1, 61", "2, 61", "3, 61", "1, 0", "2, 0", "3, 0"})
  void disksOfAnotherHistoryEraseNothing(int count, long lineage) {
    save("a", ANN);
    save("d", BOB);
    ABC.subList(3 - count, 3)
        .forEach(store -> group.restartWith(store, oldDisk(ABC, lineage, OLD_DELETE)));
    group.run(15);
    assertThat(group.held("a")).isEqualTo(count < 3 ? List.of(Chunks.id(ANN)) : List.of());
    assertThat(DEF).allMatch(store -> group.held(store).equals(List.of(Chunks.id(BOB))));
    assertThat(group.health("d").obstacle()).isNull();
    group.restartWith("a", new MemoryStorage());
    group.run(15);
    assertThat(group.held("d")).as("through an empty disk").containsExactly(Chunks.id(BOB));
  }

  @ParameterizedTest
  @ValueSource(longs = {OLD_LINEAGE, 0})
  void thisClustersDeletesEraseNothingOnDisksOfAnotherHistory(long lineage) {
    save("a", new ShowDelete(Chunks.SHOW, 1).tombstone());
    save("a", new Tombstone(Tombstone.EVERY_SHOW, "ann"));
    startOnOldDisks(DEF, lineage, ANN, BOB);
    assertThat(DEF).allMatch(store -> group.held(store).size() == 2);
    assertThat(group.health("d").obstacle()).contains("another cluster", "empty folder");
    assertThat(group.await(group.saveAt("d", Chunks.of("cat", 0)))).isEqualTo(RETRY);
    assertThat(group.export(Group.TWO, new HashSet<>())).as("its gaps").isNotEmpty();
    rebuild(List.of(DEF), Group.TWO);
    save("d", group.present(LATER));
    assertThat(exported(Group.TWO)).containsExactly(Chunks.id(group.present(LATER)));
  }

  @Test
  void aNewGroupAndANewDiskLearnNothingFromAGroupOfAnotherHistory() {
    save("a", ANN);
    startOnOldDisks(DEF, OLD_LINEAGE, OLD_DELETE);
    group.disks.put("c", new MemoryStorage());
    group.regroup(List.of(ABC, DEF, XYZ));
    group.run(15);
    save("x", BOB);
    assertThat(ABC).allMatch(store -> group.held(store).equals(List.of(Chunks.id(ANN))));
  }

  /** The second is a delete that the log has lost, and that the other group never had. */
  @ParameterizedTest
  @ValueSource(ints = {7, FIRST_GENERATION})
  void anExportNoticesAGroupThatLacksAnothersDelete(int generation) {
    save("a", ANN);
    startOnOldDisks(DEF, OLD_LINEAGE, new ShowDelete(Chunks.SHOW, generation).tombstone());
    assertThat(group.export(Group.TWO, new HashSet<>()))
        .singleElement()
        .asString()
        .contains("a,b,c holds chunks of show " + Chunks.SHOW);
  }

  @ParameterizedTest
  @ValueSource(longs = {OLD_LINEAGE, 0})
  void oldDisksSaveAsTheyAreAndFollowTheLogOnceItHasTakenThemOver(long lineage) {
    group.beforeGate = true;
    group.restartSite(Group.TWO);
    startOnOldDisks(
        ABC, lineage, OLD_DELETE, ANN.inGeneration(7), new Tombstone(Chunks.SHOW, "bob"));
    rebuild(List.of(DEF), Group.TWO);
    assertThat(group.await(group.saveAt("a", BOB.inGeneration(7)))).isEqualTo(REFUSED);
    save("a", Chunks.of("ann", 1).inGeneration(7));
    assertThat(group.await(group.saveAt("d", BOB))).as("in a new group").isEqualTo(RETRY);
    assertThat(group.health("d").obstacle()).contains("upgrade finish");

    var takeOver =
        new TakeOverStores(
            Set.of(group.stores.get("a").lineage()), Map.of(Chunks.SHOW.toString(), 7));
    group.commit(log -> FormatGate.pass(log).join().orThrow());
    group.commit(log -> takeOver.proposeTo(log).join().orThrow());
    group.run(1);
    save("d", group.present(Chunks.of("ann", 2)));
    assertThat(exported(Group.TWO)).hasSize(3);
    save("a", new ShowDelete(Chunks.SHOW, 8).tombstone());
    assertThat(exported(Group.TWO)).isEmpty();
  }

  @Test
  void aGroupFromBeforeARebuildKeepsAllButWhatWasDeletedSince() {
    Entry.Chunk other = Chunks.of(Chunks.OTHER_SHOW, "bob", 0, 0);
    List.of(ANN, other, Chunks.of(Chunks.OTHER_SHOW, "ann", 0, 0))
        .forEach(chunk -> save("d", chunk));
    DEF.forEach(group::crash);
    rebuild(Group.ONE, Group.ONE);
    save("a", new ShowDelete(Chunks.SHOW, 1).tombstone());
    save("a", new Tombstone(Tombstone.EVERY_SHOW, "ann"));
    save("a", group.present(LATER));
    group.regroup(Group.TWO);
    group.run(5);
    assertThat(group.held("d")).containsExactly(Chunks.id(other));
    assertThat(exported(Group.TWO))
        .containsExactlyInAnyOrder(Chunks.id(other), Chunks.id(group.present(LATER)));
  }

  @Test
  void groupsThatAreRebuiltBeginInTheLogsGeneration() {
    save("a", new ShowDelete(Chunks.SHOW, 1).tombstone());
    List<MemoryStorage> old = ABC.stream().map(group.disks::get).toList();
    rebuild(Group.TWO, Group.TWO);
    assertThat(group.await(group.saveAt("d", BOB))).isEqualTo(RETRY);
    save("d", group.present(LATER));
    ABC.forEach(store -> group.restartWith(store, old.get(ABC.indexOf(store))));
    group.run(15);
    assertThat(exported(Group.TWO)).containsExactly(Chunks.id(group.present(LATER)));
  }

  /** It has no claims, and the same stream as its peers'. */
  private static MemoryStorage oldDisk(List<String> stores, long lineage, Entry... entries) {
    MemoryStorage disk = new MemoryStorage();
    Ledger ledger = new Ledger(disk, stores.hashCode(), "");
    List.of(entries).forEach(ledger::add);
    ledger.recordGroup(StoreGroups.name(stores));
    ledger.recordLineage(lineage);
    ledger.sync();
    return disk;
  }

  private void startOnOldDisks(List<String> stores, long lineage, Entry... entries) {
    stores.forEach(group::crash);
    group.run(1);
    stores.forEach(store -> group.restartWith(store, oldDisk(stores, lineage, entries)));
    group.run(10);
  }

  private void rebuild(List<List<String>> groups, List<List<String>> file) {
    List<String> stores = groups.stream().flatMap(List::stream).toList();
    stores.forEach(group::crash);
    group.run(1);
    for (String store : stores) {
      group.disks.put(store, new MemoryStorage());
      group.restart(store, file);
    }
    group.run(10);
  }

  private void save(String store, Entry entry) {
    assertThat(group.await(group.saveAt(store, entry))).isEqualTo(SAVED);
    group.run(1);
  }

  private Set<Digest> exported(List<List<String>> file) {
    Set<Digest> chunks = new HashSet<>();
    assertThat(group.export(file, chunks)).isEmpty();
    return chunks;
  }
}
