package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder into which an edge of 0.5.0 warmed a show of three seconds. */
class CacheTakeoverTest {
  private static final Digest SHOW =
      Digest.parse("1e9fb91f1f5f3a418be7f031bad5a2e12b7d9b5a2bbb8e8e4983624d09fdfbec");

  @TempDir Path folder;

  @BeforeEach
  void copy() throws IOException {
    Files.createDirectories(file(""));
    for (String name : List.of("manifest", "catalog", "0.segment", "1.segment", "2.segment")) {
      try (InputStream in =
          getClass().getResourceAsStream("/cache-of-0.5.0/" + SHOW + "/" + name)) {
        Files.copy(Objects.requireNonNull(in), file(name));
      }
    }
  }

  @Test
  void itIsServedWithNoSourceBeforeAndAfterItBecomesExtents() {
    for (int start = 0; start < 2; start++) {
      try (CacheOnDisk site = new CacheOnDisk(List.of(folder), Map.of())) {
        IntStream.range(0, 3).forEach(segment -> site.assertGives(SHOW, segment));
        await()
            .untilAsserted(
                () ->
                    assertThat(CachedShowFolder.names(file("")))
                        .containsOnly("manifest", "catalog", "0.base", "0.sharp"));
      }
    }
  }

  @Test
  void aRottenTileIsNeitherReadNorGivenAChecksum() throws IOException {
    byte[] bytes = Files.readAllBytes(file("1.segment"));
    bytes[bytes.length - 1] ^= 1;
    Files.write(file("1.segment"), bytes);
    CacheFolder disk = new CacheFolder(folder);
    SegmentKey key = new SegmentKey(SHOW, 1);
    Wanted all = new Wanted.Tiles(SHOW, 1, disk.readHead(key, true).index(), Pieces.ALL);

    assertThatThrownBy(() -> disk.read(all)).hasMessageContaining("damaged");
    disk.convert(key);

    assertThat(Objects.requireNonNull(disk.readHead(key, true).stored()).cardinality())
        .isEqualTo(Pieces.IN_SEGMENT - 1);
  }

  @Test
  void aConversionThatACrashRepeatsAddsNothing() throws IOException {
    byte[] bytes = Files.readAllBytes(file("1.segment"));
    CacheFolder disk = new CacheFolder(folder);
    disk.convert(new SegmentKey(SHOW, 1));
    long size = Files.size(file("0.sharp"));
    Files.write(file("1.segment"), bytes);

    disk.convert(new SegmentKey(SHOW, 1));

    assertThat(file("0.sharp")).hasSize(size);
    assertThat(file("1.segment")).doesNotExist();
  }

  @Test
  void unpublishingDeletesFilesThatAreNotYetConverted() {
    new CacheFolder(folder).of(SHOW).delete();

    assertThat(folder).isEmptyDirectory();
  }

  private Path file(String name) {
    return folder.resolve(SHOW + "/" + name);
  }
}
