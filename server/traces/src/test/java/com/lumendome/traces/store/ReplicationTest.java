package com.lumendome.traces.store;

import static com.lumendome.traces.Chunks.OTHER_SHOW;
import static com.lumendome.traces.Chunks.SHOW;
import static com.lumendome.traces.Chunks.id;
import static com.lumendome.traces.UploadResult.REFUSED;
import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private static final Entry.Chunk CHUNK = Chunks.of("ann", 0);
  private static final Tombstone DELETE_ANN = new Tombstone(Tombstone.EVERY_SHOW, "ann");

  private final Group group = new Group();

  @Test
  void aChunkIsSyncedTwiceWhenItIsAcknowledgedAndSoonOnAllThree() {
    assertThat(group.result(CHUNK)).isEqualTo(SAVED);
    assertThat(group.syncedOn(CHUNK)).hasSizeGreaterThanOrEqualTo(2);
    group.run(0.2);
    assertThat(group.syncedOn(CHUNK)).hasSize(3);
  }

  @Test
  void aRepeatedUploadIsStoredOnce() {
    long entries = group.health("a").entries();
    var first = group.upload(CHUNK);
    var second = group.upload(CHUNK);
    assertThat(List.of(group.await(first), group.await(second), group.result(CHUNK)))
        .containsOnly(SAVED);
    assertThat(group.await(group.saveAt("a", CHUNK))).isEqualTo(SAVED);
    assertThat(group.held("a")).containsExactly(id(CHUNK));
    assertThat(group.health("a").entries()).isEqualTo(entries + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void anyOneStoreMayBeDown(String store) {
    group.crash(store);
    assertThat(group.result(CHUNK)).isEqualTo(SAVED);
    long beforeUs = group.nowUs;
    assertThat(group.result(Chunks.of("ann", 1))).isEqualTo(SAVED);
    assertThat(group.nowUs - beforeUs).as("no second timeout").isLessThan(200_000);
    group.restart(store);
    group.run(1);
    assertThat(group.held(store)).hasSize(2);
  }

  @Test
  void oneCopyIsNeverAcknowledged() {
    group.crash("b");
    group.crash("c");
    assertThat(group.result(CHUNK)).isEqualTo(RETRY);
    assertThat(group.result(CHUNK)).isEqualTo(RETRY);
    group.restart("b");
    assertThat(group.result(CHUNK)).isEqualTo(SAVED);
  }

  @Test
  void whatAPeerOnceHeldDoesNotCountForALaterUpload() {
    group.result(CHUNK);
    group.run(0.5);
    group.crash("b");
    group.crash("c");
    assertThat(group.await(group.saveAt("a", CHUNK))).isEqualTo(RETRY);
  }

  @Test
  void anEntryReachesAStoreThatIsCutOffFromItsWriter() {
    group.cut.addAll(List.of("a>c", "c>a"));
    assertThat(group.await(group.saveAt("a", CHUNK))).isEqualTo(SAVED);
    group.run(3);
    assertThat(group.held("c")).containsExactly(id(CHUNK));
  }

  @Test
  void aStartedStoreTakesWritesAtOnceButReadsOnlyWhenCaughtUpFromBothPeers() {
    group.result(CHUNK);
    group.crash("c");
    group.restart("a");
    assertThat(group.await(group.saveAt("a", Chunks.of("bob", 0)))).isEqualTo(SAVED);
    group.run(5);
    assertThat(group.stores.get("a").read(null, 1 << 20, false)).isEmpty();
    group.restart("c");
    group.run(1);
    assertThat(group.stores.get("a").read(null, 1 << 20, false).orElseThrow()).hasSize(2);
  }

  @Test
  void catchingUpCostsWhatWasMissedAndNotWhatIsStored() {
    uploadMany("old", 4_000);
    group.crash("c");
    uploadMany("new", 100);
    group.bytesTo.clear();
    group.restart("c");
    group.run(2);
    assertThat(group.held("c")).hasSize(4_100);
    assertThat(group.bytesTo.get("c")).isLessThan(250L * CHUNK.encode().length);
  }

  @Test
  void anOldDiskNeitherBringsBackADeletedViewerNorMissesLaterChunks() {
    group.await(group.saveAt("a", CHUNK));
    MemoryStorage old = group.disks.get("a").backup();
    group.await(group.saveAt("a", Chunks.of("bob", 0)));
    assertThat(group.await(group.saveAt("a", DELETE_ANN))).isEqualTo(SAVED);
    group.restartWith("a", old);
    assertThat(group.saveAt("a", Chunks.of("cat", 0))).isCompletedWithValue(RETRY);
    group.run(0.3);
    group.saveAt("a", Chunks.of("cat", 0));
    group.run(1);
    for (String store : List.of("a", "b", "c")) {
      assertThat(group.held(store))
          .containsExactly(id(Chunks.of("bob", 0)), id(Chunks.of("cat", 0)));
    }
  }

  @Test
  void aDeleteIsPermanentAndSurvivesAnEmptyDisk() {
    group.result(CHUNK);
    group.await(group.saveAt("b", DELETE_ANN));
    group.restartWith("b", new MemoryStorage());
    group.run(1);
    assertThat(group.await(group.saveAt("b", Chunks.of("ann", 9)))).isEqualTo(REFUSED);
    assertThat(group.held("b")).isEmpty();
  }

  @Test
  void aStoreThatMissedADeleteDoesNotCallALaterChunkSaved() {
    group.cut.addAll(List.of("b>a", "c>a"));
    assertThat(group.await(group.saveAt("b", DELETE_ANN))).isEqualTo(SAVED);
    var late = group.saveAt("a", CHUNK);
    var behindIt = group.saveAt("a", Chunks.of("bob", 0));
    group.run(0.1);
    group.cut.clear();

    assertThat(group.await(late)).isEqualTo(REFUSED);
    assertThat(group.await(behindIt)).isEqualTo(SAVED);
  }

  @Test
  void twoStoresThatEachHoldAChunkThatTheOtherHasDeletedGoOn() {
    group.crash("c");
    group.cut.addAll(List.of("a>b", "b>a"));
    var results =
        List.of(
            group.saveAt("a", CHUNK),
            group.saveAt("a", new Tombstone(SHOW, "bob")),
            group.saveAt("b", Chunks.of("bob", 0)),
            group.saveAt("b", DELETE_ANN));
    group.run(0.1);
    group.cut.clear();

    assertThat(results.stream().map(group::await)).containsExactly(REFUSED, SAVED, REFUSED, SAVED);
  }

  @Test
  void aDeleteOfOneShowLeavesOtherShowsAndSimilarNames() {
    List<Entry.Chunk> kept = List.of(Chunks.of(OTHER_SHOW, "ann", 0, 0), Chunks.of("anna", 0));
    kept.forEach(group::result);
    group.result(CHUNK);
    group.await(group.saveAt("a", new Tombstone(SHOW, "ann")));
    assertThat(group.held("a")).containsExactlyInAnyOrderElementsOf(Chunks.ids(kept));
    group.await(group.saveAt("a", DELETE_ANN));
    assertThat(group.held("a")).containsExactly(id(kept.getLast()));
  }

  @Test
  void aNewGroupLearnsEveryOldTombstone() {
    int viewers = 2 * ErasureFollower.BANS_A_TICK + 1;
    IntStream.range(0, viewers).forEach(i -> group.saveAt("a", new Tombstone(SHOW, "v" + i)));
    group.run(1);
    group.cutFromLog.add("site");
    group.regroup(Group.TWO);
    group.run(1);
    var results = IntStream.range(0, viewers).mapToObj(i -> group.upload(Chunks.of("v" + i, 0)));
    assertThat(results.toList().stream().map(group::await)).containsOnly(REFUSED);
    assertThat(group.health("d").refused()).isPositive();
  }

  @Test
  void aFullDiskRefusesUploadsAndLosesNothing() {
    group.result(CHUNK);
    group.run(0.5);
    group.disks.get("a").setFull(true);
    assertThat(group.await(group.saveAt("a", Chunks.of("bob", 0)))).isEqualTo(RETRY);
    assertThat(group.result(Chunks.of("bob", 0))).isEqualTo(SAVED);
    group.disks.get("b").setFull(true);
    assertThat(group.result(Chunks.of("cat", 0))).isEqualTo(RETRY);
    assertThat(group.held("a")).containsExactly(id(CHUNK));
    group.disks.values().forEach(disk -> disk.setFull(false));
    group.run(1);
    assertThat(group.held("a")).hasSize(3);
  }

  @Test
  void aWriteLostInAFailedSyncIsNotAcknowledgedWhenItsPositionIsUsedAgain() {
    group.disks.get("a").failNextSync();
    var lost = group.saveAt("a", CHUNK);
    group.run(0.025);
    assertThat(group.await(group.saveAt("a", Chunks.of("bob", 0)))).isEqualTo(SAVED);
    assertThat(lost).isCompletedWithValue(RETRY);
  }

  @Test
  void aPeerThatStopsReadingForAMinuteIsSentLittleAndDelaysNobody() {
    group.paused.add("c");
    group.bytesTo.clear();
    for (int second = 0; second < 60; second++) {
      var results =
          IntStream.range(0, 200)
              .mapToObj(i -> Chunks.of("v" + i, (int) (group.nowUs / 1_000_000 + 100)));
      var pending = results.map(chunk -> group.saveAt("a", chunk)).toList();
      group.run(0.1);
      assertThat(pending).allSatisfy(result -> assertThat(result).isCompletedWithValue(SAVED));
      group.run(0.9);
    }
    assertThat(group.bytesTo.get("c")).isLessThan(2_000L * CHUNK.encode().length);
    group.paused.clear();
    group.run(3);
    assertThat(group.held("c")).hasSize(12_000);
  }

  @Test
  void writesPastTheLimitAreTurnedAway() {
    group.paused.addAll(List.of("b", "c"));
    for (int i = 0; i < PendingWrites.MAX_WAITING; i++) {
      assertThat(group.saveAt("a", CHUNK)).isNotDone();
    }
    assertThat(group.saveAt("a", CHUNK)).isCompletedWithValue(RETRY);
  }

  @Test
  void aMalformedChunkIsRefusedAndAMalformedMessageCounted() {
    assertThat(group.result(new Entry.Chunk(SHOW, "ann", new byte[21]))).isEqualTo(REFUSED);
    assertThat(group.result(new Entry.Chunk(SHOW, "ann", new byte[0]))).isEqualTo(REFUSED);
    group.stores.get("a").receive("b", new byte[] {0x22, 1}, group.nowUs);
    assertThat(group.health("a").badMessages()).isEqualTo(1);
    assertThat(group.held("a")).isEmpty();
  }

  private void uploadMany(String prefix, int count) {
    var results =
        IntStream.range(0, count).mapToObj(i -> group.upload(Chunks.of(prefix + i, 0))).toList();
    assertThat(results.stream().map(group::await)).containsOnly(SAVED);
    group.run(0.5);
  }
}
