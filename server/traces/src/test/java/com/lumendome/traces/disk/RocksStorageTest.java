package com.lumendome.traces.disk;

import static com.lumendome.traces.Chunks.OTHER_SHOW;
import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.MapWindow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStorageTest {
  private static final long NO_ROOM = Long.MAX_VALUE;

  @TempDir Path temp;

  /** The folder was written by the first release, and is never to be written again. */
  @Test
  void aDiskOfFormat1Opens() throws IOException {
    Path folder = copy(Path.of("src/test/resources/disk-format-1"), temp.resolve("disk"));
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 3, "");
      List<Entry> ann = List.of(Chunks.of("ann", 0), Chunks.of("ann", 1));
      assertThat(ledger.heads()).isEqualTo(Map.of(1L, 3L, -2L, 2L));
      assertThat(Chunks.ids(Ledger.chunksIn(storage)))
          .containsExactlyInAnyOrder(
              Chunks.id(ann.getFirst()),
              Chunks.id(ann.getLast()),
              Chunks.id(Chunks.of(OTHER_SHOW, "zoë", 0, 90)));
      assertThat(ledger.deletes().bans(SHOW, "bob")).isTrue();
      assertThat(ledger.unpurgedDeletes()).isOne();
      assertThat(ledger.joined()).isTrue();
      assertThat(ledger.read(1, 1, 1, 1 << 20))
          .containsExactly(new Tombstone(Tombstone.EVERY_SHOW, "bob"));
      assertThat(Chunks.ids(ledger.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20)))
          .isEqualTo(Chunks.ids(ann));
      assertThat(ledger.add(ann.getLast())).isEqualTo(new Position(-2, 1));
    }
  }

  @Test
  void aLaterFormatIsRefusedByName() {
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      storage.write(List.of(new Storage.Change(Layout.FORMAT_KEY, new byte[] {0, 0, 0, 5})));
      assertThatThrownBy(() -> new Ledger(storage, 1, ""))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("format 5");
    }
  }

  @Test
  void aSyncPutsWritesInTheFilesOfARunningStore() throws IOException {
    try (RocksStorage storage = new RocksStorage(temp.resolve("new/disk"), 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      ledger.add(Chunks.of("ann", 0));
      ledger.sync();
      ledger.add(Chunks.of("ann", 1));
      try (RocksStorage crashed =
          new RocksStorage(copy(temp.resolve("new/disk"), temp.resolve("crashed")), 0)) {
        assertThat(Chunks.ids(Ledger.chunksIn(crashed)))
            .containsExactly(Chunks.id(Chunks.of("ann", 0)));
      }
    }
  }

  @Test
  void aDamagedLogLeavesAnOldDiskWithNoGaps() throws IOException {
    fill(200);
    damage(".log");
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      long head = new Ledger(storage, 2, "").head(1);
      assertThat(head).isBetween(1L, 199L);
      assertThat(storage.logDamage()).isPresent();
      assertThat(Ledger.chunksIn(storage)).hasSize((int) head);
    }
  }

  @Test
  void aDamagedTableIsAnErrorAndNotAShortRead() throws IOException {
    fill(2_000);
    new RocksStorage(temp, 0).close();
    damage(".sst");
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      assertThatThrownBy(() -> storage.scan(new byte[0], new byte[0], (_, _) -> true))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("cannot read the trace store");
      assertThat(storage.tableDamage()).get().asString().contains(".sst");
    }
  }

  @Test
  void aFullDiskStillOpensAndReadsButTakesNoWrite() {
    fill(3);
    try (RocksStorage storage = new RocksStorage(temp, NO_ROOM)) {
      assertThat(storage.hasRoom()).isFalse();
      assertThatThrownBy(() -> new Ledger(storage, 2, "").add(Chunks.of("bob", 0)))
          .isInstanceOf(Storage.WriteFailedException.class);
      assertThat(Ledger.chunksIn(storage)).hasSize(3);
    }
  }

  @Test
  void aFolderOverWhichOldFilesWereCopiedIsRefused(@TempDir Path backups) throws IOException {
    fill(10);
    Path backup = copy(temp, backups.resolve("old"));
    fill(20);
    fill(30);
    try (Stream<Path> files = Files.list(backup)) {
      for (Path file : files.toList()) {
        Files.copy(file, temp.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> new RocksStorage(temp, 0).close())
          .hasMessageContaining("mixes files of different times");
    }
    new RocksStorage(backup, 0).close();
  }

  @Test
  void aLogThatACrashCutShortIsNoDamage() throws IOException {
    fill(200);
    try (Stream<Path> files = Files.list(temp);
        FileChannel log =
            FileChannel.open(
                files.filter(path -> path.toString().endsWith(".log")).findFirst().orElseThrow(),
                StandardOpenOption.WRITE)) {
      log.truncate(log.size() - 10);
    }
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      assertThat(Ledger.chunksIn(storage)).hasSize(199);
      assertThat(storage.logDamage()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatReopensWithLessThanItHadSyncedEndsForGood(boolean emptied) throws IOException {
    fill(200);
    try (RocksStorage storage = new RocksStorage(temp, NO_ROOM)) {
      if (emptied) {
        try (Stream<Path> files = Files.list(temp)) {
          files.forEach(Folders::delete);
        }
      } else {
        damage(".log");
      }
      assertThatThrownBy(() -> new Ledger(storage, 2, "").add(Chunks.of("bob", 0)))
          .hasMessageContaining("lost what it had synced");
      assertThatThrownBy(storage::hasRoom)
          .as("though a caller has swallowed that")
          .hasMessageContaining("lost what it had synced");
    }
  }

  @Test
  void aFolderThatCannotBeMadeMayBeOnADiskThatIsMountedLater() {
    assertThat(RocksStorage.needsOperator(new AccessDeniedException("/disk/traces1"))).isFalse();
    assertThat(RocksStorage.needsOperator(new FileAlreadyExistsException("/disk"))).isTrue();
  }

  @Test
  void twoStoresCannotShareAFolder() {
    try (RocksStorage first = new RocksStorage(temp, 0)) {
      assertThatThrownBy(() -> new RocksStorage(temp, 0))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining(temp + ": cannot open");
      assertThat(first.hasRoom()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".log", "LOCK"})
  void filesThatAreRemovedUnderAStoreStopIt(String ending) throws IOException {
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      storage.rewrite(List.of()).join();
      assertThat(storage.hasRoom()).as("with a new log").isTrue();
      try (Stream<Path> files = Files.list(temp)) {
        files.filter(path -> path.toString().endsWith(ending)).forEach(Folders::delete);
      }
      assertThatThrownBy(storage::hasRoom).hasMessageContaining("removed while it ran");
    }
  }

  @Test
  void aFolderThatWasOpenIsClosedToOtherUsersAlsoThroughALink() throws IOException {
    Path folder = Files.createDirectory(temp.resolve("disk"));
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    new RocksStorage(Files.createSymbolicLink(temp.resolve("link"), folder), 0).close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
        .isEqualTo("rwx------");
  }

  private void fill(int chunks) {
    try (RocksStorage storage = new RocksStorage(temp, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      for (int number = 0; number < chunks; number++) {
        ledger.add(Chunks.of("ann", number));
      }
      ledger.sync();
    }
  }

  private void damage(String ending) throws IOException {
    try (Stream<Path> files = Files.list(temp)) {
      Path file = files.filter(path -> path.toString().endsWith(ending)).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }
}
