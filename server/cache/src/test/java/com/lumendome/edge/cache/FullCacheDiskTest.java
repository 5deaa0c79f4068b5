package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.testing.SmallFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cache that may take 1 GB, on a real file system of 8 MB. A stretch takes 6. */
class FullCacheDiskTest {
  private static final TestShow SHOW = new TestShow(1, 100);

  @ParameterizedTest
  @ValueSource(classes = {NoBlocks.class, NoInodeLeft.class, NoWrites.class})
  void everyTileIsGivenAndTheDiskIsStillOfUse(Class<?> story, @TempDir Path mount)
      throws Exception {
    SmallFileSystem.run(story, mount, 8);
  }

  static final class NoBlocks {
    private NoBlocks() {}

    public static void main(String[] args) {
      assertTheNewDisplacesTheOld(args[0]);
    }
  }

  static final class NoInodeLeft {
    private NoInodeLeft() {}

    public static void main(String[] args) throws Exception {
      // Two folders, the show's own files, and five of its eight extents.
      SmallFileSystem.remount(args[0], "size=100m,nr_inodes=9");
      assertTheNewDisplacesTheOld(args[0]);
    }
  }

  static final class NoWrites {
    private NoWrites() {}

    public static void main(String[] args) throws Exception {
      try (CacheOnDisk site = start(args[0])) {
        site.cache.warm(SHOW.id, 0).join();
      }
      SmallFileSystem.remount(args[0], "ro");
      try (CacheOnDisk site = start(args[0])) {
        double heldBytes = await().until(site::diskBytes, bytes -> bytes > 0);
        IntStream.range(0, 8).forEach(segment -> site.assertGives(SHOW.id, segment));
        assertThatThrownBy(site.cache.warm(SHOW.id, 99)::join).hasMessageContaining("cannot write");
        assertThat(site.diskBytes()).isEqualTo(heldBytes);

        SmallFileSystem.remount(args[0], "rw");
        site.cache.warm(SHOW.id, 99).join();
      }
      assertHolds(args[0], 0);
      assertHolds(args[0], 99);
    }
  }

  private static void assertTheNewDisplacesTheOld(String mount) {
    try (CacheOnDisk site = start(mount)) {
      for (int segment = 0; segment < 100; segment++) {
        int next = segment;
        if (next % 8 == 0) {
          site.assertGives(SHOW.id, next);
        }
        await()
            .pollDelay(Duration.ZERO)
            .ignoreExceptions()
            .until(() -> site.cache.warm(SHOW.id, next).join() > 0);
      }
    }
    assertThat(Path.of(mount, SHOW.id + "/0.sharp")).doesNotExist();
    assertHolds(mount, 99);
  }

  private static void assertHolds(String mount, int segment) {
    try (CacheOnDisk alone = new CacheOnDisk(List.of(Path.of(mount)), Map.of())) {
      alone.assertGives(SHOW.id, segment);
    }
  }

  private static CacheOnDisk start(String mount) {
    return new CacheOnDisk(List.of(Path.of(mount)), Map.of("o1", new FakeSource(SHOW)));
  }
}
