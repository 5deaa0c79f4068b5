package com.lumendome.control.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.lumendome.control.Tally;
import com.lumendome.testing.SmallFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots that are kept on the disk, and not on the heap. */
class LargeSnapshotTest {
  private static final int EDGE = SnapshotBytes.MOST_HELD_BYTES;
  private static final int LARGE = 2 * EDGE + 12_345;

  @TempDir Path folder;

  private static byte[] state(long index, int length) {
    byte[] bytes = new byte[length];
    new Random(index).nextBytes(bytes);
    return bytes;
  }

  private static LogHistory write(LogFile file, long index, int length) throws IOException {
    LogPosition at = new LogPosition("c", 1, index, index);
    SnapshotBytes.Writer writer = file.newSnapshot(at, List.of("r1", "r2"));
    writer.write(state(index, length));
    return new LogHistory(new LogSnapshot(at, List.of("r1", "r2"), writer.finish()));
  }

  private static void assertHolds(LogHistory history, long index, int length) throws IOException {
    assertThat(history.snapshot().at().index()).isEqualTo(index);
    byte[] read = history.snapshot().bytes().from(0).readAllBytes();
    assertThat(Arrays.mismatch(read, state(index, length))).isEqualTo(-1);
  }

  private static LoggedChange entry(long index) {
    return new LoggedChange(index, 1, new LogChange(index, 0, "tally", Tally.change(index, 8)));
  }

  private List<String> files() throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.map(path -> path.getFileName().toString()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, EDGE - 1, EDGE, EDGE + 1, 2 * EDGE, LARGE})
  void itBecomesTheLogWithTheEntriesThatCameMeanwhile(int length) throws IOException {
    try (LogFile file = new LogFile(folder, "r1")) {
      file.rewrite(new LogHistory(LogSnapshot.NONE), 1);
      LogHistory history = write(file, 5, length);
      history.put(entry(6));
      file.rewrite(history, 1);
      file.append(List.of(entry(7)));
      file.sync();
      assertHolds(history, 5, length);
    }

    try (LogFile file = new LogFile(folder, "r1")) {
      LogHistory found = file.load().history();
      assertThat(found.last().index()).isEqualTo(7);
      assertThat(found.snapshot().bytes().isOnHeap()).isEqualTo(length < EDGE);
      file.rewrite(found, 2);
      file.rewrite(found, 3);
      assertHolds(found, 5, length);
    }
    assertThat(files()).containsExactly("log");
  }

  @Test
  void draftsThatAreNeverUsedDoNotPileUpAndEndWithTheirProcess() throws IOException {
    LogFile crashed = new LogFile(folder, "r1");
    LogHistory inUse = write(crashed, 1, LARGE);
    crashed.rewrite(inUse, 1);
    for (int index = 2; index < 8; index++) {
      write(crashed, index, LARGE);
    }
    assertThat(files()).hasSize(4);
    assertHolds(inUse, 1, LARGE);

    try (LogFile file = new LogFile(folder, "r1")) {
      file.lock();
      assertThat(files()).containsExactlyInAnyOrder("log", "lock");
      assertHolds(file.load().history(), 1, LARGE);
    }
  }

  @Test
  void aByteThatChangesOnTheDiskIsNeverGivenOutAndANewSnapshotIsDue() throws IOException {
    try (LogFile file = new LogFile(folder, "r1")) {
      LogHistory history = write(file, 5, LARGE);
      history.put(entry(6));
      file.rewrite(history, 1);
      assertThat(history.isDueForCompaction(6)).isFalse();
      try (FileChannel log = FileChannel.open(LogFile.fileIn(folder), StandardOpenOption.WRITE)) {
        log.write(ByteBuffer.allocate(8), EDGE);
      }

      assertThatIOException().isThrownBy(() -> history.snapshot().bytes().from(0).readAllBytes());
      assertThat(history.isDueForCompaction(6)).isTrue();
    }
    assertThat(new LogFile(folder, "r1").load().history().last().index()).isZero();
  }

  @Test
  void whatAFullDiskRefusesIsStillServedAndIsSavedOnceThereIsRoom() throws Exception {
    SmallFileSystem.run(FullDisk.class, folder, 48);
  }

  static final class FullDisk {
    private FullDisk() {}

    public static void main(String[] args) throws IOException {
      Path filler = Files.write(Path.of(args[0], "filler"), new byte[36 << 20]);
      Path control = Path.of(args[0], "control");
      try (LogFile file = new LogFile(control, "s1")) {
        LogHistory history = write(file, 5, LARGE);
        assertThatIOException().isThrownBy(() -> file.rewrite(history, 0));
        assertHolds(history, 5, LARGE);
        Files.delete(filler);
        file.rewrite(history, 0);
        assertHolds(history, 5, LARGE);
      }
      assertHolds(new LogFile(control, "s1").load().history(), 5, LARGE);
    }
  }
}
