package com.lumendome.node.control.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.control.Tally;
import com.lumendome.testing.SmallFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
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
    try (LogFile file = new LogFile(folder, "r1", "boot")) {
      assertThat(file.load().trust()).isEqualTo(DiskTrust.LOST);
      file.rewrite(new LogHistory(LogSnapshot.NONE), 1);
      file.seal();
      LogHistory history =
          new LogHistory(
              new LogSnapshot(new LogPosition("c", 1, 4, 44), List.of("r1"), new byte[9]));
      file.rewrite(history, 2);
      file.append(entry(5, 55));
      file.append(entry(6, 66));
      file.appendTerm(3);
      file.append(entry(5, 77));
    }
    return folder;
  }

  private static LogDisk.Found load(Path folder, String boot) {
    return new LogFile(folder, "r1", boot).load();
  }

  @Test
  void itsOwnFilesAreTrustedUntilAReboot() throws IOException {
    Path folder = sealedFolder();
    LogDisk.Found found = load(folder, "boot");

    assertThat(found.history().last()).isEqualTo(new LogPosition("c", 1, 5, 77));
    assertThat(found.history().snapshot().members()).containsExactly("r1");
    assertThat(found.term()).isEqualTo(3);
    assertThat(found.trust()).isEqualTo(DiskTrust.OWN);
    assertThat(load(folder, "next boot").trust()).isEqualTo(DiskTrust.UNSURE);
  }

  @Test
  void aLogThatIsDeletedWhileOpenConfirmsNothingUntilItIsWrittenAnew() throws IOException {
    Path folder = sealedFolder();
    try (LogFile file = new LogFile(folder, "r1", "boot")) {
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
  void aCopyThatIsPutBackInPlaceIsNoticed() throws IOException {
    Path folder = sealedFolder();
    Path backup = root.resolve("backup");
    FileUtils.copyDirectory(folder.toFile(), backup.toFile());
    assertThat(load(backup, "boot").trust()).isEqualTo(DiskTrust.LOST);

    Files.move(backup.resolve("log"), folder.resolve("log"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(load(folder, "boot").trust()).isEqualTo(DiskTrust.LOST);
  }

  @Test
  void aFolderThatWasSetAsideAndIsPutBackIsNotTrusted() throws IOException {
    Path folder = sealedFolder();
    Object sealedAt = Files.getAttribute(folder, "unix:ctime");
    // The kernel's clock for files has ticks of some milliseconds.
    while (Files.getAttribute(folder, "unix:ctime").equals(sealedAt)) {
      Files.move(Files.move(folder, root.resolve("aside")), folder);
    }
    assertThat(load(folder, "boot").trust()).isEqualTo(DiskTrust.UNSURE);
  }

  @Test
  void noDamagedByteGoesUnnoticed() throws IOException {
    Path folder = sealedFolder();
    byte[] whole = Files.readAllBytes(folder.resolve("log"));
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) 0x81;
      Files.write(folder.resolve("log"), damaged);
      assertThat(load(folder, "boot").trust()).as("byte %d", at).isNotEqualTo(DiskTrust.OWN);
    }
  }

  /**
   * Cutting the file leaves the inodes and the folders' times, as a rollback of a snapshot does.
   */
  @Test
  void aRollbackInPlaceIsNoticedAndStaysSo() throws IOException {
    Path folder = sealedFolder();
    long earlierBytes;
    try (LogFile file = new LogFile(folder, "r1", "boot")) {
      file.rewrite(file.load().history(), 3);
      earlierBytes = Files.size(folder.resolve("log"));
      file.append(entry(6, 88));
      file.sync();
    }
    assertThat(load(folder, "boot").trust()).isEqualTo(DiskTrust.OWN);
    try (FileChannel log = FileChannel.open(folder.resolve("log"), StandardOpenOption.WRITE)) {
      log.truncate(earlierBytes);
    }

    try (LogFile file = new LogFile(folder, "r1", "boot")) {
      LogDisk.Found found = file.load();
      assertThat(found.trust()).isEqualTo(DiskTrust.UNSURE);
      file.rewrite(found.history(), 3);
    }
    assertThat(load(folder, "boot").trust()).isEqualTo(DiskTrust.UNSURE);
  }

  @Test
  void aNoteOfTheLogsLengthThatWasDeletedIsWrittenAgain() throws IOException {
    Path folder = sealedFolder();
    try (LogFile file = new LogFile(folder, "r1", "boot")) {
      file.rewrite(file.load().history(), 3);
      Path note = new SyncWitness(folder).file();
      String text = Files.readString(note).strip();
      Files.delete(note);

      file.probe();
      assertThat(note).content().startsWith(text);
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
      try (LogFile file = new LogFile(Path.of(args[0], "control"), "r1", "boot")) {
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
