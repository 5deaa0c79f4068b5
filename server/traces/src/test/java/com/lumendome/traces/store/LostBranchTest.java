package com.lumendome.traces.store;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static com.lumendome.traces.store.BranchingCluster.STORES;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.testing.KnownBug;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.operator.ShowErasure;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster is put back, and a store has seen the branch that was given up. */
class LostBranchTest {
  private static final Entry DELETE = new ShowDelete(Chunks.SHOW, FIRST_GENERATION).tombstone();
  private static final Entry.Chunk OLD = Chunks.of("ann", 0);
  private static final Entry.Chunk LATER = Chunks.of("ann", 1);

  private final Group group = new Group();

  @ParameterizedTest
  @EnumSource(names = {"OF_0_7", "OF_0_8"})
  void aDiskWithOneThatTheLogHasLostErasesNothingAtItsPeers(Format ofTheDelete) {
    group.result(OLD);
    group.run(1);
    Map<String, MemoryStorage> monday = copyDisks();
    if (ofTheDelete == Format.OF_0_8) {
      assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
      group.run(1);
    }
    MemoryStorage tuesday = group.disks.get("c").backup();
    if (ofTheDelete == Format.OF_0_7) {
      Ledger ledger = new Ledger(tuesday, 77, "");
      List.of(DELETE, Chunks.of("tue", 0).inGeneration(FIRST_GENERATION)).forEach(ledger::add);
      ledger.sync();
    }
    putBack(monday);
    assertThat(group.result(LATER)).isEqualTo(SAVED);

    group.restartWith("c", tuesday);
    group.run(10);

    Set<Digest> exported = new HashSet<>();
    assertThat(group.export(List.of(List.of("c", "a", "b")), exported)).isEmpty();
    assertThat(exported).contains(Chunks.id(OLD), Chunks.id(group.present(LATER)));
    assertThat(group.health("c").obstacle()).isNull();
  }

  @Test
  @KnownBug(journal = "lost-delete-erases-before-upgrade-finish", failsWith = "the later chunk")
  void norDoesItBeforeTheUpgradeIsFinished() {
    AtomicBoolean restored = new AtomicBoolean();
    Group upgrading =
        new Group(
            Group.ONE.getFirst(),
            1,
            _ -> {
              MemoryLog log = new MemoryLog().beginIn(Format.OF_0_7);
              if (restored.get()) {
                log.rebuild(1);
              }
              return log;
            },
            () -> {});
    assertThat(upgrading.result(OLD)).isEqualTo(SAVED);
    upgrading.run(1);
    MemoryStorage tuesday = upgrading.disks.get("c").backup();
    Ledger ledger = new Ledger(tuesday, 77, "");
    ledger.add(DELETE);
    ledger.sync();
    restored.set(true);
    upgrading.regroup(Group.ONE);
    assertThat(upgrading.result(LATER)).isEqualTo(SAVED);
    upgrading.run(1);
    assertThat(upgrading.held("a")).contains(Chunks.id(LATER));

    upgrading.restartWith("c", tuesday);
    upgrading.run(10);

    assertThat(upgrading.held("a")).as("the later chunk").contains(Chunks.id(LATER));
  }

  @Test
  void aDeleteCoversTheChunksThatReturnFromIt() {
    MemoryStorage lost = deleteWithoutALostDisk();
    assertThat(group.result(LATER)).isEqualTo(SAVED);
    group.restartWith("c", lost);
    group.run(10);
    assertThat(Group.ONE.getFirst())
        .allMatch(store -> group.held(store).equals(List.of(Chunks.id(group.present(LATER)))));
  }

  @Test
  @KnownBug(journal = "lost-branch-outlives-delete", failsWith = "chunks from before the delete")
  void aDeleteCoversThemAlsoAfterAFurtherRebuild() {
    MemoryStorage lost = deleteWithoutALostDisk();
    group.commit(log -> log.rebuild(2));
    group.restartWith("c", lost);
    group.run(10);
    assertThat(group.held("a")).as("chunks from before the delete").isEmpty();
  }

  @Test
  @KnownBug(journal = "lost-branch-outlives-delete", failsWith = "chunks from before the delete")
  void aDeleteCoversThemAlsoIfTheDisksOwnReturnNeedsTheRebuild() throws IOException {
    BranchingCluster cluster = new BranchingCluster(LogWorld.founded(1), 1);
    BranchingCluster.Folders monday = cluster.copyFolders();
    startFrom(monday, cluster);
    assertThat(cluster.group.result(OLD)).isEqualTo(SAVED);
    cluster.group.run(1);
    BranchingCluster.Folders tuesday = cluster.copyFolders();
    startFrom(monday, cluster);
    new ShowErasure(cluster, cluster, cluster.group.random).decide(Chunks.SHOW, 0);

    List<String> returning = List.of(STORES.getLast());
    cluster.putBack(tuesday, returning);
    cluster.start(returning);
    assertThat(cluster.within(10, cluster::works)).as("works without a rebuild").isFalse();
    cluster.rebuild("r1");
    assertThat(cluster.within(10, cluster::works)).as("works after the rebuild").isTrue();
    cluster.group.run(10);

    assertThat(STORES).flatMap(cluster.group::held).as("chunks from before the delete").isEmpty();
  }

  /** The registrars move back to machines that never rebooted, and so need no rebuild. */
  @Test
  void aLogThatGoesBackToTheRunOfItsDeleteTakesNothingThatWasSavedSince() {
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    group.commit(log -> log.rebuild(1));
    group.run(1);
    assertThat(group.result(LATER)).isEqualTo(SAVED);
    Digest saved = Chunks.id(group.present(LATER));
    group.run(1);
    group.undoLastChange();
    group.regroup(Group.ONE);
    group.run(10);
    assertThat(Group.ONE.getFirst()).allMatch(store -> group.held(store).equals(List.of(saved)));
  }

  @Test
  void aStoreThatHasMissedARebuildSavesNothingWithOneThatHasNot() {
    group.cutFromLog.addAll(List.of("c", "site"));
    group.commit(log -> log.rebuild(1));
    group.run(1);
    assertThat(group.await(group.saveAt("c", OLD))).isEqualTo(RETRY);
    group.crash("b");
    assertThat(group.result(LATER)).isEqualTo(RETRY);
    assertThat(group.result(LATER)).as("once a has told the site").isEqualTo(SAVED);
  }

  @Test
  void storesThatHaveMissedTheRestoreConfirmNoEntryOfTheRestoredLog() throws IOException {
    BranchingCluster cluster = new BranchingCluster(LogWorld.founded(1), 1);
    BranchingCluster.Folders before = cluster.copyFolders();
    cluster.rebuild("r1");
    cluster.rebuild("r1");
    cluster.group.run(5);
    EntryName lost = cluster.position();
    STORES.forEach(store -> cluster.world.separate(store, MEMBERS));
    cluster.putBack(before, MEMBERS);
    cluster.start(MEMBERS);
    cluster.group.run(5);
    cluster.rebuild(null);

    EntryName restored = cluster.position();

    assertThat(restored.index()).isLessThan(lost.index());
    assertThat(cluster.group.stores.values())
        .allMatch(store -> store.hasErasedThrough(lost) && !store.hasErasedThrough(restored));
  }

  private static void startFrom(BranchingCluster.Folders folders, BranchingCluster cluster) {
    cluster.putBack(folders, ALL);
    cluster.start(ALL);
    cluster.group.run(5);
    cluster.rebuild("r1");
    assertThat(cluster.within(10, cluster::works)).as("works after the restore").isTrue();
    cluster.group.relay.follow(cluster.world.log("r1"));
    cluster.group.run(1);
  }

  /** Returns that disk, which has a chunk in a generation that only the lost branch opened. */
  private MemoryStorage deleteWithoutALostDisk() {
    Map<String, MemoryStorage> monday = copyDisks();
    group.commit(log -> log.rebuild(1));
    group.run(1);
    assertThat(group.result(OLD)).isEqualTo(SAVED);
    group.run(1);
    MemoryStorage lost = group.disks.get("c").backup();
    putBack(monday);
    assertThat(group.await(group.saveAt("a", DELETE))).isEqualTo(SAVED);
    return lost;
  }

  private Map<String, MemoryStorage> copyDisks() {
    Map<String, MemoryStorage> copies = new HashMap<>(group.disks);
    copies.replaceAll((_, disk) -> disk.backup());
    return copies;
  }

  private void putBack(Map<String, MemoryStorage> disks) {
    group.loseLog();
    group.disks.putAll(disks);
    group.regroup(Group.ONE);
  }
}
