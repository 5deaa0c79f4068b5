package com.lumendome.traces.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.Chunks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real engine, whose files are damaged, removed or mixed with old ones. */
class RandomDiskFaultsTest {
  private static final long NO_ROOM = Long.MAX_VALUE;

  @TempDir Path folder;
  @TempDir Path backup;
  private Random random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 12));
  }

  /** A store that goes on with less would use its positions again, or pass a gap to its peers. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aStoreHasAllThatItsHeadsSayOrStops(long seed) throws IOException {
    random = new Random(seed);
    fill();
    copy(folder, backup);
    for (int start = random.nextInt(1, 4); start > 0; start--) {
      fill();
    }
    int fault = (int) (seed % 3);
    if (fault == 0) {
      copy(backup, folder);
    }
    // A full store reads its files anew when it next tries to write.
    try (RocksStorage storage = new RocksStorage(folder, NO_ROOM)) {
      Ledger ledger = new Ledger(storage, 2, "");
      if (fault == 1) {
        files(folder).forEach(Folders::delete);
      } else if (fault == 2) {
        damageLog();
      }
      try {
        ledger.add(Chunks.of("bob", 0));
      } catch (Storage.WriteFailedException full) {
        assertThat((long) Ledger.chunksIn(storage).size()).isEqualTo(ledger.entries());
      }
    } catch (BadInputException | UncheckedIOException stopped) {
      assertThat(stopped).hasMessageFindingMatch("lost what it had synced|mixes files");
    }
  }

  private void fill() {
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      for (int chunks = random.nextInt(5, 50); chunks > 0; chunks--) {
        ledger.add(Chunks.of("ann", (int) ledger.entries()));
        if (random.nextInt(8) == 0) {
          ledger.sync();
        }
      }
      ledger.sync();
    }
  }

  private void damageLog() throws IOException {
    Path log =
        files(folder).stream().filter(file -> file.toString().endsWith(".log")).toList().getLast();
    byte[] bytes = Files.readAllBytes(log);
    bytes[random.nextInt(bytes.length)] ^= 1;
    Files.write(log, bytes);
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : files(from)) {
      Files.copy(file, to.resolve(file.getFileName()), REPLACE_EXISTING);
    }
  }

  private static List<Path> files(Path of) throws IOException {
    try (Stream<Path> files = Files.list(of)) {
      return files.sorted().toList();
    }
  }
}
