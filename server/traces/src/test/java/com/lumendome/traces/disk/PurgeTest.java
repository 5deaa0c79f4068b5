package com.lumendome.traces.disk;

import static com.lumendome.traces.Chunks.SHOW;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Looks for the bytes in the real engine's files. They are random, so compression keeps them. */
@Timeout(60)
class PurgeTest {
  private static final Tombstone DELETE_ANN = new Tombstone(SHOW, "ann");

  private final Random random = new Random(1);
  @TempDir Path folder;

  @Test
  void nothingOfAChunkStaysInATableALogOrTheManifest() throws Exception {
    Entry.Chunk inTable = chunk("ann");
    Entry.Chunk inLog = chunk("ann");
    Entry.Chunk kept = chunk("bob");
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      ledger.add(inTable);
      ledger.copy(new Position(9, 1), inTable);
      ledger.sync();
    }
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 2, "");
      IntStream.range(0, Purge.ROWS_A_TICK).forEach(n -> ledger.add(Chunks.of("cat", n)));
      List.of(inLog, kept, DELETE_ANN).forEach(ledger::add);
      ledger.sync();
      assertThat(filesWith(inTable)).anyMatch(name -> name.endsWith(".sst"));
      assertThat(filesWith(inTable)).anyMatch(name -> name.startsWith("MANIFEST"));
      assertThat(filesWith(inLog)).anyMatch(name -> name.endsWith(".log"));

      purge(ledger, storage);

      assertThat(filesWith(inTable)).isEmpty();
      assertThat(filesWith(inLog)).isEmpty();
      assertThat(filesWith(kept)).isNotEmpty();
      assertThat(ledger.read(9, 0, 9, 1 << 20)).containsExactly(DELETE_ANN);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingOfADeletedShowStays(boolean takenByAnEarlierVersion) throws Exception {
    Entry.Chunk gone = chunk("ann");
    Entry.Chunk later = chunk("ann").inGeneration(1);
    Tombstone delete = new ShowDelete(SHOW, 1).tombstone();
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      if (takenByAnEarlierVersion) {
        LooseDisk.add(storage, 1, gone);
        storage.write(
            List.of(
                new Storage.Change(Layout.key(delete), Layout.value(new Position(1, 1), delete))));
        ledger.recordPurged(1);
        ledger.reload();
      } else {
        ledger.add(gone);
      }
      storage.rewrite(List.of(Layout.SLOTS, Layout.CHUNKS)).join();
      ledger.copy(new Position(9, 1), later);

      purge(ledger, storage);
      assertThat(filesWith(gone)).isEmpty();
      assertThat(ledger.read(1, 0, 1, 1 << 20)).containsExactly(delete);
      assertThat(Chunks.ids(Ledger.chunksIn(storage))).containsExactly(Chunks.id(later));
    }
  }

  @Test
  void aPurgeThatARestartCutShortIsDoneAgain() throws Exception {
    Entry.Chunk chunk = chunk("ann");
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      List.of(chunk, DELETE_ANN).forEach(ledger::add);
      ledger.sync();
      Purge purge = new Purge(ledger, storage);
      purge.tick(0);
      purge.tick(0);
    }
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      purge(new Ledger(storage, 2, ""), storage);
      assertThat(filesWith(chunk)).isEmpty();
      assertThat(new Ledger(storage, 3, "").unpurgedDeletes()).isZero();
    }
  }

  /** The folder was written by version 0.5.0, which had not yet purged bob's delete. */
  @Test
  void aDiskOfFormat2OpensWholeAndGoesOnInSlots() throws Exception {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/disk-format-2"))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    }
    List<Entry.Chunk> ann = List.of(Chunks.of("ann", 1), Chunks.of("ann", 2));
    Digest zoe = Chunks.id(Chunks.of(Chunks.OTHER_SHOW, "zoë", 4, 0).inGeneration(1));
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 2, "");
      assertThat(ledger.add(ann.getFirst())).isEqualTo(new Position(9, 1));
      ledger.add(ann.getLast());
      assertThat(filesWithHashOf(Chunks.of("bob", 3))).isNotEmpty();
      purge(ledger, storage);

      assertThat(filesWithHashOf(Chunks.of("bob", 3))).isEmpty();
      assertThat(Chunks.ids(Ledger.chunksIn(storage)))
          .hasSize(3)
          .contains(zoe)
          .containsSequence(Chunks.ids(ann));
      assertThat(Chunks.ids(ledger.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20)))
          .isEqualTo(Chunks.ids(ann));
      ledger.add(DELETE_ANN);
      purge(ledger, storage);
      assertThat(Chunks.ids(Ledger.chunksIn(storage))).containsExactly(zoe);
      for (Entry.Chunk chunk : ann) {
        assertThat(filesWithHashOf(chunk)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"viewer", "show", "expiry"})
  void aPurgeReadsAndRewritesNoMoreOnADiskThatIsTenTimesAsFull(String kind) {
    assertThat(costOf(kind, 30)).isEqualTo(costOf(kind, 3));
  }

  @Test
  void aViewerOfManyViewingsIsGoneAtOnceAndErasedInSteps() {
    LingeringStorage disk = new LingeringStorage(random);
    Ledger ledger = new Ledger(disk, 1, "");
    IntStream.range(0, 3_000).forEach(_ -> ledger.add(chunk("ann")));
    Entry.Chunk kept = Chunks.of("bob", 1);
    List.of(Chunks.of("ann", 1), kept).forEach(ledger::add);
    assertThat(ledger.chunksUnder(DELETE_ANN).step()).isEmpty();
    assertThat(ledger.chunksUnder(DELETE_ANN).total()).isEqualTo(3_001);
    disk.rowsRead = 0;

    ledger.add(DELETE_ANN);
    ledger.sync();

    assertThat(disk.rowsRead).isLessThan(1_000);
    Ledger restarted = new Ledger(disk, 2, "");
    Purge purge = new Purge(restarted, disk);
    for (Ledger each : List.of(ledger, restarted)) {
      assertThat(each.chunksUnder(DELETE_ANN).total()).isZero();
      assertThat(each.read(1, 0, 3_001, 1 << 20)).hasSize(3_001).containsOnly(DELETE_ANN);
      assertThat(Chunks.ids(each.page(Layout.CHUNKS, 1 << 20, false)))
          .containsExactly(Chunks.id(kept));
      assertThat(Chunks.ids(each.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20)))
          .containsExactly(Chunks.id(kept));
    }
    for (long nowUs = 0; restarted.unpurgedDeletes() > 0; nowUs += 25_000) {
      purge.tick(nowUs);
      disk.endRewrite();
    }
    assertThat(rowsWith(disk, Layout.chunksOf(SHOW, "ann"))).isZero();
    assertThat(rowsWith(disk, Layout.chunksOf(SHOW, "bob"))).isPositive();
    assertThat(restarted.read(1, 0, 3_001, 1 << 20)).hasSize(3_001).containsOnly(DELETE_ANN);
  }

  @Test
  void aViewersBytesDoNotWaitUntilALargeShowIsErased() {
    LingeringStorage disk = new LingeringStorage(random);
    Ledger ledger = new Ledger(disk, 1, "nobody");
    Entry.Chunk anns = chunk("ann");
    ledger.add(anns);
    IntStream.range(0, 45_000)
        .forEach(n -> ledger.add(Chunks.of(Chunks.OTHER_SHOW, "v" + n, 0, 0)));
    ledger.add(new ShowDelete(Chunks.OTHER_SHOW, 1).tombstone());
    Purge purge = new Purge(ledger, disk);

    for (long nowUs = 0; nowUs < 15_000_000; nowUs += 25_000) {
      if (nowUs == 4_000_000) {
        ledger.add(DELETE_ANN);
        assertThat(rowsWith(disk, anns.bytes())).isOne();
      }
      purge.tick(nowUs);
      disk.endRewrite();
    }

    assertThat(ledger.unpurgedDeletes()).as("the show's, and so ann's too").isEqualTo(2);
    assertThat(rowsWith(disk, anns.bytes())).isZero();
  }

  private static long rowsWith(LingeringStorage disk, byte[] bytes) {
    String wanted = new String(bytes, ISO_8859_1);
    return disk.inFiles.stream()
        .filter(row -> new String(Layout.join(row.key, row.value), ISO_8859_1).contains(wanted))
        .count();
  }

  @Test
  void aRewriteEndsThoughAReadHeldItsOldTables() {
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      byte[] row = Slot.rows(1);
      for (int round = 0; round < 30; round++) {
        byte[] value = new byte[1 << 20];
        random.nextBytes(value);
        storage.write(List.of(new Storage.Change(row, value)));
        CompletableFuture<?> rewrite = storage.rewrite(List.of(row));
        for (long endNs = System.nanoTime() + 20_000_000_000L;
            !rewrite.isDone() && System.nanoTime() < endNs; ) {
          assertThat(storage.get(row)).isNotNull();
        }
        assertThat(rewrite).isCompleted();
      }
    }
  }

  /** The rows read, and the living rows under the rewritten prefixes. */
  private static List<Long> costOf(String kind, int days) {
    LingeringStorage disk = new LingeringStorage(new Random(1));
    Ledger ledger = new Ledger(disk, 1, "");
    for (int chunk = 0; chunk < 100 * days; chunk++) {
      int viewer = chunk / 100 * 10 + chunk % 10;
      Digest show = viewer == 0 ? Chunks.OTHER_SHOW : SHOW;
      ledger.add(Chunks.of(show, "v" + viewer, chunk % 100 / 10, 0));
    }
    disk.rowsRead = 0;
    switch (kind) {
      case "viewer" -> ledger.add(new Tombstone(Tombstone.EVERY_SHOW, "v3"));
      case "show" -> ledger.add(new ShowDelete(Chunks.OTHER_SHOW, 1).tombstone());
      default ->
          List.of("a", "b").forEach(it -> ledger.add(new ExpiryVote(it, 1, 150).tombstone()));
    }
    Purge purge = new Purge(ledger, disk);
    for (long nowUs = 0; ledger.unpurgedDeletes() > 0; nowUs += 25_000) {
      purge.tick(nowUs);
      disk.endRewrite();
    }
    List<Long> cost = List.of(disk.rowsRead, disk.rowsRewritten);
    assertThat(Ledger.chunksIn(disk)).hasSize(100 * days - (kind.equals("expiry") ? 150 : 10));
    return cost;
  }

  private static void purge(Ledger ledger, Storage storage) throws InterruptedException {
    assertThat(ledger.unpurgedDeletes()).isOne();
    Purge purge = new Purge(ledger, storage);
    for (long nowUs = 0; ledger.unpurgedDeletes() > 0; nowUs += 25_000) {
      purge.tick(nowUs);
      ledger.sync();
      Thread.sleep(1);
    }
    assertThat(purge.failures()).isZero();
  }

  /** Those that hold its samples, or the hash from its key. */
  private List<String> filesWith(Entry.Chunk chunk) throws IOException {
    String samples = new String(Arrays.copyOfRange(chunk.bytes(), 32, 64), ISO_8859_1);
    String hash = new String(Digest.of(chunk.bytes()).toBytes(), ISO_8859_1);
    return filesWith(List.of(samples, hash));
  }

  private List<String> filesWithHashOf(Entry.Chunk chunk) throws IOException {
    return filesWith(List.of(new String(Digest.of(chunk.bytes()).toBytes(), ISO_8859_1)));
  }

  private List<String> filesWith(List<String> anyOf) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> anyOf.stream().anyMatch(text(file)::contains))
          .map(file -> file.getFileName().toString())
          .toList();
    }
  }

  private static String text(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException justDeleted) {
      return "";
    }
  }

  private Entry.Chunk chunk(String viewer) {
    var samples =
        IntStream.range(0, 12)
            .mapToObj(
                _ ->
                    new TraceChunk.Sample(
                        random.nextInt(1 << 30),
                        new Pose(random.nextDouble(-180, 180), random.nextDouble(-90, 90))))
            .toList();
    return new Entry.Chunk(SHOW, viewer, new TraceChunk(random.nextLong(), 0, samples).encode());
  }
}
