package com.lumendome.traces.store;

import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a delete has succeeded, no chunk of its viewer is called saved. */
class FinalDeleteTest {
  private static final Entry.Chunk CHUNK = Chunks.of("ann", 0);
  private static final Tombstone DELETE_ANN = new Tombstone(Tombstone.EVERY_SHOW, "ann");

  private final Group group = new Group();

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aStoreThatLostADeleteDoesNotSaveWithOneThatMissedIt(boolean empty, boolean restarts) {
    MemoryStorage disk = empty ? new MemoryStorage() : group.disks.get("a").backup();
    group.cut.addAll(List.of("a>c", "b>c"));
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    group.crash("b");
    group.cutFromLog.addAll(List.of("a", "c"));
    group.restartWith("a", disk);
    if (restarts) {
      group.restart("c");
    }
    group.cut.clear();
    group.run(1);

    assertThat(group.await(group.saveAt("a", CHUNK))).isEqualTo(RETRY);
    assertThat(group.await(group.saveAt("c", CHUNK))).isEqualTo(RETRY);
    group.restart("b");
    group.cutFromLog.clear();
    group.run(1);
    assertThat(group.result(CHUNK)).isEqualTo(REFUSED);
    assertThat(group.result(Chunks.of("bob", 0))).isEqualTo(SAVED);
  }

  @Test
  void aBanWithoutANameHoldsAtAStoreThatHasMissedIt() {
    group.cut.addAll(List.of("a>c", "b>c"));
    assertThat(group.await(group.saveAt("a", BanNote.of(Ban.of("ann", Tombstone.EVERY_SHOW)))))
        .isEqualTo(SAVED);
    assertThat(group.await(group.saveAt("b", CHUNK))).isEqualTo(REFUSED);

    var upload = group.saveAt("c", CHUNK);
    group.cutFromLog.add("c");
    group.cut.clear();
    assertThat(group.await(upload)).isEqualTo(REFUSED);
    group.run(1);
    assertThat(Group.ONE.getFirst()).allMatch(store -> group.held(store).isEmpty());
    assertThat(group.result(Chunks.of("bob", 0))).isEqualTo(SAVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBanWithoutANameErasesItsViewerAndNoOther(boolean restarted) {
    for (int i = 1_000; i < 2_000; i++) {
      group.saveAt("a", Chunks.of("v" + i, 0));
    }
    group.run(2);
    Tombstone ban = BanNote.of(Ban.of("v1997", Tombstone.EVERY_SHOW));
    assertThat(group.await(group.saveAt("a", ban))).isEqualTo(SAVED);
    if (restarted) {
      Group.ONE.getFirst().forEach(group::reboot);
    }
    group.run(5);
    for (String store : Group.ONE.getFirst()) {
      assertThat(group.held(store)).hasSize(999).doesNotContain(Chunks.id(Chunks.of("v1997", 0)));
    }
  }

  @Test
  void aBanWithoutANameHidesItsViewerAndCountsAsUnpurgedDuringTheSearch() {
    for (int i = 10_000; i < 16_000; i++) {
      group.saveAt("a", Chunks.of("v" + i, 0));
      if (i % 1_000 == 999) {
        group.run(2);
      }
    }
    Digest last = Chunks.id(Chunks.of("v15999", 0));
    Tombstone ban = BanNote.of(Ban.of("v15999", Tombstone.EVERY_SHOW));
    assertThat(group.await(group.saveAt("a", ban))).isEqualTo(SAVED);
    group.run(3);
    assertThat(group.held("a")).contains(last);

    Set<Digest> exported = new HashSet<>();
    assertThat(group.export(Group.ONE, exported)).isEmpty();
    assertSoftly(
        softly -> {
          softly.assertThat(exported.size()).as("exported").isEqualTo(5_999);
          softly.assertThat(exported.contains(last)).as("the banned chunk is exported").isFalse();
          softly.assertThat(group.health("a").unpurgedDeletes()).as("unpurged").isPositive();
        });

    group.run(130);
    assertThat(group.held("a")).hasSize(5_999).doesNotContain(last);
    assertThat(group.health("a").unpurgedDeletes()).isZero();
  }

  @Test
  void aChunkThatWasCopiedBeforeTheDeleteIsNotCalledSavedAfterIt() {
    group.saveAt("c", CHUNK);
    group.run(0.5);
    group.cutFromLog.add("c");
    group.lose = (to, message) -> to.equals("c") && !(TraceCodec.decode(message) instanceof Status);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);

    assertThat(group.await(group.saveAt("c", CHUNK))).isEqualTo(RETRY);
  }

  @Test
  void aStoreWhoseMachineRestartedNeedsBothPeersAndOneWhoseProcessDidNeedsOne() {
    group.crash("c");
    group.restart("a");
    assertThat(group.result(CHUNK)).isEqualTo(SAVED);
    group.reboot("a");
    assertThat(group.result(Chunks.of("ann", 1))).isEqualTo(RETRY);
    assertThat(group.health("a").obstacle()).contains("both peers");
  }

  @Test
  void aStoreWithNoRoomStillErasesAndPurges() {
    group.result(CHUNK);
    group.run(0.5);
    group.disks.get("c").setNearlyFull(true);
    group.run(0.5);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    group.run(1.5);
    assertThat(group.held("c")).isEmpty();
    assertThat(group.health("c").unpurgedDeletes()).as("the ban, and its name").isEqualTo(2);
    group.run(2.5);
    assertThat(group.health("c").unpurgedDeletes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesThatFilledAtDifferentTimesStillDelete(boolean rebooted) {
    group.result(CHUNK);
    for (String store : Group.ONE.getFirst()) {
      group.disks.get(store).setNearlyFull(true);
      group.run(0.5);
      for (int number = 0; number <= Replica.MAX_UNCONFIRMED; number++) {
        group.saveAt("c", Chunks.of("on " + store, number));
      }
      group.run(1);
    }
    if (rebooted) {
      Group.ONE.getFirst().forEach(group::reboot);
    } else {
      group.crash("c");
    }
    group.run(0.5);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    assertThat(List.of("a", "b", "c"))
        .filteredOn(store -> group.disks.get(store).backup().get(Layout.key(DELETE_ANN)) != null)
        .hasSizeGreaterThan(1);
    group.run(3);
    for (String store : group.stores.keySet()) {
      assertThat(group.held(store)).doesNotContain(Chunks.id(CHUNK));
      assertThat(group.health(store).unpurgedDeletes()).isZero();
    }
  }

  @Test
  void fullStoresThatRestartAfterADeleteCanBeRead() {
    group.disks.values().forEach(disk -> disk.setNearlyFull(true));
    group.run(0.5);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    Group.ONE.getFirst().forEach(group::reboot);
    group.run(2);
    assertThat(group.stores.values())
        .allMatch(store -> store.read(null, 1 << 20, false).isPresent());
  }

  @Test
  void aStoreThatCannotEraseSaysSoAndServesNothing() {
    group.result(CHUNK);
    group.run(0.5);
    group.disks.get("c").setFull(true);
    group.run(0.5);
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    group.run(0.5);
    assertThat(group.health("c").unpurgedDeletes()).isOne();
    assertThat(group.health("c").caughtUp()).isFalse();
    assertThat(group.stores.get("c").read(null, 1 << 20, false)).isEmpty();
    group.disks.get("c").setFull(false);
    group.run(3);
    assertThat(group.health("c").unpurgedDeletes()).isZero();
    assertThat(group.stores.get("c").read(null, 1 << 20, false)).hasValue(List.of(DELETE_ANN));
  }

  @Test
  void aStoreThatIsCutOffFromItsPeersStopsServingMaps() {
    for (int i = 0; i < 5; i++) {
      group.result(Chunks.of(i == 0 ? "ann" : "v" + i, 0));
    }
    assertThat(group.mapAfter(3)).isNotNull();
    for (String alone : Group.ONE.getFirst()) {
      Group.ONE.getFirst().forEach(other -> group.cut.add(other + ">" + alone));
    }
    assertThat(group.mapAfter(123)).isNull();
  }

  @Test
  void aSiteRefusesABannedViewerWithoutAskingAStore() {
    group.await(group.saveAt("a", DELETE_ANN));
    Group.ONE.getFirst().forEach(group::crash);
    assertThat(group.upload(CHUNK)).isCompletedWithValue(REFUSED);
  }

  @Test
  void aSearchThatFoundNobodyIsNotRepeatedAtAStart() {
    for (int i = 0; i < 2_000; i++) {
      group.saveAt("a", Chunks.of("v" + i, 0));
    }
    group.run(2);
    group.saveAt("a", BanNote.of(Ban.of("nobody", Tombstone.EVERY_SHOW)));
    group.run(10);
    group.restart("a");
    assertThat(group.health("a").unpurgedDeletes()).isZero();
  }
}
