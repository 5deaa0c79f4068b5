package com.lumendome.traces.store;

import static com.lumendome.state.erasures.Erasures.FIRST_GENERATION;
import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.Storage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store is more than its id: its peers know its disk, and where that disk comes from. */
class DiskIdentityTest {
  private static final Entry.Chunk ANN = Chunks.of("ann", 0);
  private static final Entry.Chunk BOB = Chunks.of("bob", 0);
  private static final Tombstone DELETE_ANN = new Tombstone(Tombstone.EVERY_SHOW, "ann");

  private final Group group = new Group();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveThatIsUndoneSavesNothingUntilTheOldFolderHasCaughtUp(boolean copied) {
    MemoryStorage oldFolder = group.disks.get("a");
    group.move("a", "elsewhere", copied ? oldFolder.backup() : new MemoryStorage());
    group.run(2);
    group.crash("c");
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    group.crash("b");
    group.cutFromLog.addAll(List.of("a", "c"));
    group.move("a", "a", oldFolder);
    group.restart("c");
    group.run(2);
    assertThat(group.await(group.saveAt("a", ANN))).isEqualTo(RETRY);
    assertThat(group.await(group.saveAt("c", ANN))).isEqualTo(RETRY);
    assertThat(group.health("a").obstacle()).contains("saves nothing until it hears from b");

    group.restart("b");
    group.cutFromLog.clear();
    group.run(2);
    assertThat(group.await(group.saveAt("a", ANN))).isEqualTo(REFUSED);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
  }

  @Test
  void theProcessThatAMoveLeftRunningSavesWithNobody() {
    TraceStore oldProcess = group.stores.get("a");
    group.move("a", "elsewhere", new MemoryStorage());
    group.run(2);
    assertThat(group.health("a").obstacle()).isNull();

    group.stores.put("a", oldProcess);
    group.crash("b");
    assertThat(group.await(group.saveAt("c", ANN))).isEqualTo(RETRY);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(RETRY);
    assertThat(group.health("a").obstacle()).contains("taken over its id");
    assertThat(oldProcess.isInTheWay()).as("so its node hangs up").isTrue();
    assertThat(group.stores.get("c").isInTheWay()).isFalse();
    assertThat(oldProcess.read(null, 1 << 20, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFormerProcessOfAMovedStoreDoesNotTakeItsIdBack(boolean wiped) {
    MemoryStorage oldFolder = wiped ? new MemoryStorage() : group.disks.get("a");
    group.move("a", "elsewhere", new MemoryStorage());
    group.run(2);
    TraceStore moved = group.stores.remove("a");
    group.disks.remove("a");

    List.of("b>a", "c>a").forEach(file -> group.staleAddresses.put(file, "elsewhere"));
    group.move("a", "a", oldFolder);
    group.run(3);
    String formerSaid = group.health("a").obstacle();

    group.stores.put("a", moved);
    group.run(2);
    group.crash("b");
    assertThat(group.await(group.saveAt("c", ANN))).isEqualTo(SAVED);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    assertThat(formerSaid).contains("gives it another address");
  }

  /** This is how a move is undone, so the former process may have its id. */
  @Test
  void withTheOldFileOnBothPeersTheFormerProcessCatchesUpAndTheMovedOneStops() {
    MemoryStorage oldFolder = group.disks.get("a");
    group.move("a", "elsewhere", new MemoryStorage());
    group.run(2);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    TraceStore moved = group.stores.get("a");

    group.move("a", "a", oldFolder);
    group.run(2);
    assertThat(group.await(group.saveAt("a", ANN))).isEqualTo(REFUSED);
    assertThat(group.held("a")).containsExactly(Chunks.id(BOB));

    group.stores.put("a", moved);
    assertThat(group.await(group.saveAt("a", Chunks.of("cyd", 0)))).isEqualTo(RETRY);
  }

  @Test
  void aMovedStoreWaitsForThePeerThatHasTheOldFile() {
    group.staleAddresses.put("c>a", "a");
    group.move("a", "elsewhere", new MemoryStorage());
    group.run(2);
    assertThat(group.health("a").obstacle()).contains("the map of c");
    assertThat(group.result(ANN)).isEqualTo(SAVED);

    group.staleAddresses.clear();
    group.run(2);
    group.crash("b");
    assertThat(group.await(group.saveAt("a", BOB))).isEqualTo(SAVED);
    assertThat(group.held("a")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskFromBeforeARebuildErasesNothing(boolean ofAnEarlierVersion) {
    group.await(group.saveAt("a", new ShowDelete(Chunks.SHOW, 7).tombstone()));
    group.run(1);
    MemoryStorage oldDisk = group.disks.get("c").backup();
    Ledger ahead = new Ledger(oldDisk, 77, "");
    ahead.add(new ShowDelete(Chunks.SHOW, FIRST_GENERATION + 7).tombstone());
    ahead.sync();
    if (ofAnEarlierVersion) {
      oldDisk.write(List.of(new Storage.Change(new byte[] {'o'}, null)));
      oldDisk.sync();
    }
    rebuild();
    assertThat(group.result(ANN)).isEqualTo(SAVED);
    group.run(1);

    group.restartWith("c", oldDisk);
    group.run(5);
    assertThat(group.held("a"))
        .isEqualTo(group.held("b"))
        .containsExactly(Chunks.id(group.present(ANN)));
    assertThat(group.health("c").obstacle()).contains("rebuilt", "empty folder");
    assertThat(group.result(BOB)).isEqualTo(SAVED);

    group.restartWith("a", new MemoryStorage());
    group.run(5);
    assertThat(group.held("b")).as("with an empty disk between them").hasSize(2);
  }

  @Test
  void storesThatBeginEmptySaveNothingUntilTheyHaveTheLogsDeletes() {
    group.await(group.saveAt("a", DELETE_ANN));
    group.cutFromLog.addAll(Group.ONE.getFirst());
    rebuild();
    assertThat(group.result(BOB)).isEqualTo(RETRY);
    assertThat(group.stores.get("a").read(null, 1 << 20, false)).isEmpty();
    group.cutFromLog.clear();
    group.run(1);
    assertThat(group.await(group.saveAt("a", ANN))).isEqualTo(REFUSED);
    assertThat(group.result(BOB)).isEqualTo(SAVED);
  }

  private void rebuild() {
    Group.ONE.getFirst().forEach(group::crash);
    group.run(1);
    Group.ONE.getFirst().forEach(store -> group.disks.put(store, new MemoryStorage()));
    group.regroup(Group.ONE);
  }
}
