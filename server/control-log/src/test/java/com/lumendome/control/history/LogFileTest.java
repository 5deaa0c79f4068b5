package com.lumendome.control.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Tally;
import com.lumendome.host.files.RestartWitness;
import com.lumendome.testing.SmallFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFileTest {
  @TempDir Path root;

  private static List<LoggedChange> entry(long index, long id) {
    return List.of(
        new LoggedChange(index, 1, new LogChange(id, 0, "tally", Tally.change(id, 100))));
  }

  private Path sealedFolder() throws IOException {
    Path folder = root.resolve("control");
    try (LogFile file = open(folder, "boot")) {
      assertThat(file.load().sure()).isFalse();
      file.rewrite(new LogHistory(LogSnapshot.NONE), 1);
      file.seal();
      LogHistory history =
          new LogHistory(
              new LogSnapshot(
                  new LogPosition("c", 1, 4, 44), List.of("r1"), SnapshotBytes.of(new byte[9])));
      file.rewrite(history, 2);
      file.append(entry(5, 55));
      file.append(entry(6, 66));
      file.appendTerm(3);
      file.append(entry(5, 77));
    }
    return folder;
  }

  private LogFile open(Path folder, String boot) {
    return new LogFile(folder, "r1", its -> new RestartWitness(root.resolve("memory"), its, boot));
  }

  private LogDisk.Found load(Path folder, String boot) {
    return open(folder, boot).load();
  }

  @Test
  void itsOwnFilesAreTrustedUntilAReboot() throws IOException {
    Path folder = sealedFolder();
    LogDisk.Found found = load(folder, "boot");

    assertThat(found.history().last()).isEqualTo(new LogPosition("c", 1, 5, 77));
    assertThat(found.history().snapshot().members()).containsExactly("r1");
    assertThat(found.term()).isEqualTo(3);
    assertThat(found.sure()).isTrue();
    assertThat(load(folder, "next boot").sure()).isFalse();
  }

  @Test
  void aLogThatIsDeletedWhileOpenConfirmsNothingUntilItIsWrittenAnew() throws IOException {
    Path folder = sealedFolder();
    try (LogFile file = open(folder, "boot")) {
      LogHistory history = file.load().history();
      file.rewrite(history, 3);
      FileUtils.deleteDirectory(folder.toFile());
      file.append(entry(6, 88));
      assertThatThrownBy(file::sync).hasMessageContaining("is gone");
      assertThatThrownBy(file::probe).hasMessageContaining("is gone");

      file.rewrite(history, 3);
      file.probe();
    }
    assertThat(load(folder, "boot").history().last().index()).isEqualTo(5);
  }

  @Test
  void anOlderCopyThatIsPutBackInPlaceIsNoticed() throws IOException {
    Path folder = sealedFolder();
    Path backup = root.resolve("backup");
    FileUtils.copyDirectory(folder.toFile(), backup.toFile());
    assertThat(load(backup, "boot").sure()).isFalse();
    try (LogFile file = open(folder, "boot")) {
      file.rewrite(file.load().history(), 4);
    }

    Files.move(backup.resolve("log"), folder.resolve("log"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(load(folder, "boot").sure()).isFalse();
  }

  @Test
  void aFolderThatWasSetAsideWhileAnotherWasUsedIsNotTrusted() throws IOException {
    Path folder = sealedFolder();
    Files.move(folder, root.resolve("aside"));
    FileUtils.deleteDirectory(sealedFolder().toFile());
    Files.move(root.resolve("aside"), folder);

    assertThat(load(folder, "boot").sure()).isFalse();
  }

  @Test
  void nothingVouchesForAHaltedMemberOrForAnotherOwner() throws IOException {
    Path folder = sealedFolder();
    Function<Path, RestartWitness> same =
        its -> new RestartWitness(root.resolve("memory"), its, "boot");
    assertThat(new LogFile(folder, "r2", same).load().sure()).isFalse();
    try (LogFile file = open(folder, "boot")) {
      assertThat(file.load().sure()).isTrue();
      file.unseal();
    }
    assertThat(load(folder, "boot").sure()).isFalse();
  }

  @Test
  void noDamagedByteGoesUnnoticed() throws IOException {
    Path folder = sealedFolder();
    byte[] whole = Files.readAllBytes(folder.resolve("log"));
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) 0x81;
      Files.write(folder.resolve("log"), damaged);
      assertThat(load(folder, "boot").sure()).as("byte %d", at).isFalse();
    }
  }

  /**
   * Cutting the file leaves the inodes and the folders' times, as a rollback of a snapshot does.
   */
  @Test
  void aRollbackInPlaceIsNoticedAndStaysSo() throws IOException {
    Path folder = sealedFolder();
    long earlierBytes;
    try (LogFile file = open(folder, "boot")) {
      file.rewrite(file.load().history(), 3);
      earlierBytes = Files.size(folder.resolve("log"));
      file.append(entry(6, 88));
      file.sync();
    }
    assertThat(load(folder, "boot").sure()).isTrue();
    try (FileChannel log = FileChannel.open(folder.resolve("log"), StandardOpenOption.WRITE)) {
      log.truncate(earlierBytes);
    }

    try (LogFile file = open(folder, "boot")) {
      LogDisk.Found found = file.load();
      assertThat(found.sure()).isFalse();
      file.rewrite(found.history(), 3);
    }
    assertThat(load(folder, "boot").sure()).isFalse();
  }

  @Test
  void aNoteOfTheLogsLengthThatWasDeletedIsWrittenAgain() throws IOException {
    Path folder = sealedFolder();
    try (LogFile file = open(folder, "boot")) {
      file.rewrite(file.load().history(), 3);
      FileUtils.deleteDirectory(root.resolve("memory").toFile());
      assertThat(load(folder, "boot").sure()).isFalse();
      file.probe();
      assertThat(load(folder, "boot").sure()).isTrue();
    }
  }

  @Test
  void aProbeNoticesADiskThatHasFilledUp() throws IOException, InterruptedException {
    SmallFileSystem.run(FillingUp.class, root, 1);
  }

  static final class FillingUp {
    private FillingUp() {}

    public static void main(String[] args) throws IOException {
      Path filler = Path.of(args[0], "filler");
      try (LogFile file = new LogFile(Path.of(args[0], "control"), "r1")) {
        file.lock();
        file.probe();
        assertThatIOException().isThrownBy(() -> Files.write(filler, new byte[2 << 20]));
        assertThatIOException().isThrownBy(file::probe);
        Files.delete(filler);
        file.probe();
      }
    }
  }
}
