package com.lumendome.traces.disk;

import static com.lumendome.testing.SmallFileSystem.remount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.Folders;
import com.lumendome.testing.SmallFileSystem;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The real engine on a small file system, mounted in a namespace that only a child process sees.
 */
class FullDiskTest {

  private static final long RESERVE_BYTES = 8 << 20;

  @Test
  void aDiskThatFillsUnderASyncLosesNothingAndRecovers(@TempDir Path mount) throws Exception {
    run(Story.class, mount);
  }

  @Test
  void aDiskWithNotOneByteFreeStillDeletesAndPurges(@TempDir Path mount) throws Exception {
    run(WayOut.class, mount);
  }

  @Test
  void theRoomForDeletesLeavesMostOfAnAlmostFullDiskFree(@TempDir Path mount) throws Exception {
    run(AlmostFull.class, mount);
  }

  @Test
  void aDiskThatIsReadOnlyForAWhileIsNoBadInput(@TempDir Path mount) throws Exception {
    run(ReadOnly.class, mount);
  }

  @Test
  void aDiskThatHadNoInodeLeftTakesWritesOnceItHas(@TempDir Path mount) throws Exception {
    run(NoInodes.class, mount);
  }

  @Test
  void aScrapIsKeptOnADiskWithNotOneByteFree(@TempDir Path mount) throws Exception {
    run(Scrap.class, mount);
  }

  private static void run(Class<?> story, Path mount) throws Exception {
    SmallFileSystem.run(story, mount, 160);
  }

  static final class Story {
    private Story() {}

    public static void main(String[] args) throws IOException {
      Path disk = Path.of(args[0], "disk");
      Path filler = Path.of(args[0], "filler");
      int synced = 0;
      try (RocksStorage storage = new RocksStorage(disk, RESERVE_BYTES)) {
        Ledger ledger = new Ledger(storage, 1, "");
        addAndSync(ledger, "before");
        assertThatThrownBy(() -> Files.write(filler, new byte[160 << 20]))
            .isInstanceOf(IOException.class);
        try {
          // The engine has reserved some room for its log, and that is used up first.
          for (; synced < 2_000; synced++) {
            addAndSync(ledger, "during" + synced);
          }
        } catch (Storage.WriteFailedException expected) {
          ledger.reload();
        }
        assertThat(synced).isLessThan(2_000);
        assertThat(storage.hasRoom()).isFalse();
        assertThat(Ledger.chunksIn(storage).size())
            .isGreaterThanOrEqualTo(100 * (1 + synced))
            .isEqualTo(ledger.head(1));
        Files.delete(filler);
        assertThat(storage.hasRoom()).isTrue();
        addAndSync(ledger, "after");
      }
      try (RocksStorage storage = new RocksStorage(disk, RESERVE_BYTES)) {
        assertThat(Ledger.chunksIn(storage).size())
            .isGreaterThanOrEqualTo(100 * (2 + synced))
            .isEqualTo(new Ledger(storage, 2, "").head(1));
      }
    }

    private static void addAndSync(Ledger ledger, String viewer) {
      for (int number = 0; number < 100; number++) {
        ledger.add(Chunks.of(viewer, number));
      }
      ledger.sync();
    }
  }

  static final class WayOut {
    private WayOut() {}

    public static void main(String[] args) throws Exception {
      Path disk = Path.of(args[0], "disk");
      try (RocksStorage storage = new RocksStorage(disk, 64 << 20)) {
        Ledger ledger = new Ledger(storage, 1, "");
        for (int viewer = 0; viewer < 100; viewer++) {
          Story.addAndSync(ledger, "v" + viewer);
          assertThat(storage.hasRoom()).isTrue();
        }
      }
      assertThatThrownBy(() -> Files.write(Path.of(args[0], "filler"), new byte[160 << 20]))
          .isInstanceOf(IOException.class);
      try (RocksStorage storage = new RocksStorage(disk, 64 << 20)) {
        Ledger ledger = new Ledger(storage, 2, "");
        assertThat(storage.hasRoom()).isFalse();
        assertThat(storage.makeRoomToErase()).isTrue();
        ledger.add(new ShowDelete(Chunks.SHOW, 1).tombstone());
        Purge purge = new Purge(ledger, storage);
        for (long nowUs = 0; ledger.unpurgedDeletes() > 0; nowUs += 25_000) {
          purge.tick(nowUs);
          ledger.sync();
          assertThat(purge.failure()).isNull();
          Thread.sleep(1);
        }
        assertThat(Ledger.chunksIn(storage)).isEmpty();

        Path room = disk.resolve("room-for-deletes");
        for (int i = 0; i < 1_000 && (Files.notExists(room) || Files.size(room) < 12 << 20); i++) {
          storage.hasRoom();
          Thread.sleep(10);
        }
        assertThat(Files.size(room))
            .as("the room for the next delete")
            .isGreaterThanOrEqualTo(12 << 20);
      }
    }
  }

  static final class ReadOnly {
    private ReadOnly() {}

    public static void main(String[] args) throws Exception {
      Path disk = Path.of(args[0], "disk");
      new RocksStorage(disk, RESERVE_BYTES).close();
      remount(args[0], "ro");
      assertThatThrownBy(() -> new RocksStorage(disk, RESERVE_BYTES))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  static final class NoInodes {
    private NoInodes() {}

    public static void main(String[] args) throws Exception {
      Path disk = Path.of(args[0], "disk");
      new RocksStorage(disk, RESERVE_BYTES).close();
      remount(args[0], "nr_inodes=100");
      Path others = Files.createDirectory(Path.of(args[0], "others"));
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 100; i++) {
                  Files.createFile(others.resolve("file" + i));
                }
              })
          .isInstanceOf(IOException.class);
      try (RocksStorage storage = new RocksStorage(disk, RESERVE_BYTES)) {
        assertThat(storage.hasRoom()).isFalse();
        Folders.delete(others);
        for (int i = 0; i < 200 && !storage.hasRoom(); i++) {
          Thread.sleep(100);
        }
        assertThat(storage.hasRoom()).isTrue();
      }
    }
  }

  static final class Scrap {
    private Scrap() {}

    public static void main(String[] args) throws IOException {
      Path disk = Path.of(args[0], "disk");
      try (RocksStorage storage = new RocksStorage(disk, RESERVE_BYTES)) {
        assertThat(storage.scrap()).isNull();
        assertThatThrownBy(() -> Files.write(Path.of(args[0], "filler"), new byte[161 << 20]))
            .isInstanceOf(IOException.class);
        storage.keepScrap(new byte[] {1, 2, 3});
        storage.keepScrap(new byte[] {4});
        assertThat(new ScrapFile(disk).read()).containsExactly(4);

        byte[] damaged = Files.readAllBytes(disk.resolve("scrap"));
        damaged[33]++;
        Files.write(disk.resolve("scrap"), damaged, StandardOpenOption.WRITE);
        assertThat(storage.scrap()).isNull();
      }
    }
  }

  static final class AlmostFull {
    private AlmostFull() {}

    public static void main(String[] args) throws IOException {
      Path filler = Files.write(Path.of(args[0], "filler"), new byte[147 << 20]);
      Path room = Path.of(args[0], "disk/room-for-deletes");
      try (RocksStorage storage = new RocksStorage(Path.of(args[0], "disk"), 64 << 20)) {
        IntStream.range(0, 50).forEach(_ -> storage.hasRoom());
        assertThat(Files.size(room)).isEqualTo(3 << 20);
        assertThat(Files.getFileStore(room).getUsableSpace()).isGreaterThan(9 << 20);

        Files.delete(filler);
        IntStream.range(0, 50).forEach(_ -> storage.hasRoom());
        assertThat(Files.size(room)).isEqualTo(16 << 20);
      }
    }
  }
}
