package com.lumendome.traces.operator;

import static com.lumendome.traces.Chunks.SHOW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.TraceChunk.Sample;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTest {
  private static final List<List<String>> GROUPS =
      List.of(List.of("a", "b", "c"), List.of("d", "e", "f"));

  @TempDir Path out;
  private final Map<String, Ledger> ledgers = new ConcurrentHashMap<>();
  private final Map<String, Integer> pagesLeft = new ConcurrentHashMap<>();

  @Test
  void aViewingIsOneFileWithEverySampleAsRecorded() throws IOException {
    var first = chunk(0, new Sample(64, new Pose(-180, 90)), new Sample(64, new Pose(-0.05, -7.5)));
    var afterSeek = chunk(1, new Sample(55, new Pose(179.99, 0)));
    put("ab", afterSeek);
    put("ef", first);

    assertThat(export()).isEqualTo(new Export(1, 2, List.of()));
    String file = SHOW + "/ann-00000000000000ff.csv";
    assertThat(out.resolve(file))
        .hasContent("t_ms,yaw_deg,pitch_deg\n64,-180.00,90.00\n64,-0.05,-7.50\n55,179.99,0.00\n");
    assertThat(Files.readAllLines(out.resolve(Export.LISTING)))
        .containsExactly(
            "show,viewer,viewing,number,sha256,file",
            SHOW + ",ann,00000000000000ff,0," + Digest.of(first.bytes()) + "," + file,
            SHOW + ",ann,00000000000000ff,1," + Digest.of(afterSeek.bytes()) + "," + file);
    assertThat(out.resolve(Export.INCOMPLETE)).doesNotExist();
  }

  @Test
  void everyFileIsSyncedBeforeTheExportCallsItselfWhole(@TempDir Path scratch) throws IOException {
    put("ab", chunk(0, new Sample(0, Pose.FRONT)));
    Path events = scratch.resolve("syncs.jfr");
    try (Recording syncs = new Recording()) {
      syncs.enable("jdk.FileForce").withoutThreshold();
      syncs.start();
      export();
      syncs.dump(events);
    }
    List<Path> synced =
        RecordingFile.readAllEvents(events).stream()
            .sorted(Comparator.comparing(RecordedEvent::getEndTime))
            .map(event -> Path.of(event.getString("path")))
            .filter(path -> path.startsWith(out) && !path.equals(out))
            .toList();
    assertThat(synced)
        .startsWith(out.resolve(Export.INCOMPLETE))
        .contains(
            out.resolve(Export.LISTING),
            out.resolve(SHOW.toString()),
            out.resolve(SHOW + "/ann-00000000000000ff.csv"));
  }

  @Test
  void aViewingLongerThanABatchIsStillOneFileInOrder() throws IOException {
    int chunks = Export.BATCH_CHUNKS + 1;
    IntStream.range(0, chunks).forEach(n -> put("ab", chunk(n, new Sample(n, Pose.FRONT))));
    assertThat(export()).isEqualTo(new Export(1, chunks, List.of()));
    assertThat(Files.readAllLines(out.resolve(SHOW + "/ann-00000000000000ff.csv")).stream().skip(1))
        .isEqualTo(IntStream.range(0, chunks).mapToObj(n -> n + ",0.00,0.00").toList());
  }

  @Test
  void aStoreThatFailsHalfwayIsReplacedByTheThird() throws IOException {
    for (int number = 0; number < 30; number++) {
      put(List.of("ab", "bc", "ac").get(number % 3), Chunks.of("ann", number));
    }
    pagesLeft.put("a", 4);
    assertThat(export()).isEqualTo(new Export(1, 30, List.of()));
  }

  @Test
  void oneStoreOfAGroupGivesWhatItHasAndSaysThatMoreMayExist() throws IOException {
    put("ab", Chunks.of("ann", 0));
    put("ac", Chunks.of("ann", 1));
    pagesLeft.putAll(Map.of("a", 0, "c", 0));
    Export export = export();
    assertThat(export.chunks()).isEqualTo(1);
    assertThat(export.gaps())
        .containsExactly("fewer than two of a, b, c could be read (a is down; c is down)");
    assertThat(Files.readAllLines(out.resolve(Export.INCOMPLETE))).isEqualTo(export.gaps());
  }

  @Test
  void aStoreThatMissedADeleteDoesNotUndoIt() throws IOException {
    put("abcdef", Chunks.of("ann", 0));
    put("bc", new Entry.Tombstone(SHOW, "ann"));
    assertThat(export().chunks()).isZero();
  }

  @Test
  void namesStayText() throws IOException {
    List<String> names =
        List.of(
            "../../x",
            "/etc",
            "..",
            "-rf",
            "=1+1",
            "a,\"b\"",
            "a b",
            "a%20b",
            "*",
            "é".repeat(63) + "1",
            "é".repeat(63) + "2");
    names.forEach(name -> put("ab", Chunks.of(name, 0)));
    export();
    assertThat(out.toFile().list()).containsExactlyInAnyOrder(Export.LISTING, SHOW.toString());
    assertThat(out.resolve(SHOW.toString()).toFile().list())
        .hasSameSizeAs(names)
        .allMatch(file -> file.matches("[\\w%][\\w%~-]*\\.csv"));
    assertThat(Files.readAllLines(out.resolve(Export.LISTING)).stream().skip(1))
        .map(row -> URLDecoder.decode(row.split(",", -1)[1], UTF_8))
        .containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void nothingInItIsOpenToOtherUsers() throws IOException {
    Files.setPosixFilePermissions(out, PosixFilePermissions.fromString("rwxr-xr-x"));
    put("ab", Chunks.of("ann", 0));
    pagesLeft.putAll(Map.of("d", 0, "e", 0));
    export();
    try (Stream<Path> paths = Files.walk(out)) {
      assertThat(paths)
          .extracting(path -> PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .hasSize(5)
          .containsOnly("rwx------", "rw-------");
    }
  }

  @Test
  void aFolderInUseIsRefusedAndLeftAlone() throws IOException {
    Files.writeString(out.resolve(Export.LISTING), "mine");
    assertThatThrownBy(this::export)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("not empty");
    assertThat(out.resolve(Export.LISTING)).hasContent("mine");
  }

  private static Entry.Chunk chunk(int number, Sample... samples) {
    return new Entry.Chunk(SHOW, "ann", new TraceChunk(255, number, List.of(samples)).encode());
  }

  private void put(String stores, Entry entry) {
    stores.chars().forEach(store -> ledger(Character.toString(store)).add(entry));
  }

  private Ledger ledger(String store) {
    return ledgers.computeIfAbsent(store, _ -> new Ledger(new MemoryStorage(), 1, ""));
  }

  private Export export() throws IOException {
    StorePages pages =
        (store, afterKey) -> {
          if (pagesLeft.containsKey(store) && pagesLeft.merge(store, -1, Integer::sum) < 0) {
            throw new IOException(store + " is down");
          }
          return ledger(store).page(afterKey, 1_000, true);
        };
    return Export.write(new MergedRead(GROUPS, pages), out);
  }
}
