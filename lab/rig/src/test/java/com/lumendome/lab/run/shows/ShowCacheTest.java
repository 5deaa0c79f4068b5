package com.lumendome.lab.run.shows;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.media.Catalog;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShowCacheTest {
  private static final double SCALE = 0.001;
  private static final long TWO_SHOWS = 2 * Publisher.diskBytes(2, SCALE);

  @TempDir Path folder;
  private final List<String> published = new ArrayList<>();

  @Test
  void aShowIsPublishedOnceAndAnotherSeedIsAnotherShow() throws IOException {
    assertThat(useAlone(1)).isEqualTo(useAlone(1)).isNotEqualTo(useAlone(2));
    assertThat(published).hasSize(2);
  }

  @Test
  void theShowUsedLongestAgoMakesRoom() throws IOException {
    Path first = useAlone(1);
    Path second = useAlone(2);
    useAlone(1);

    assertThat(useAlone(3)).exists();

    assertThat(first).exists();
    assertThat(second).doesNotExist();
  }

  @Test
  void showsInUseStayEvenPastTheLimit() throws IOException {
    try (ShowCache cache = new ShowCache(folder, TWO_SHOWS)) {
      assertThat(List.of(use(cache, 1), use(cache, 2), use(cache, 3)))
          .allSatisfy(show -> assertThat(show.resolve("manifest")).exists());
    }
  }

  @Test
  void aPooledShowIsWholeAndOutlastsTheEvictionOfItsPool() throws IOException {
    Path pool = usePooled().segment(0).toRealPath();
    assertThat(pool.resolveSibling("64")).doesNotExist();
    Folders.delete(pool.resolve("../..").normalize());
    ShowFolder show = usePooled();
    Catalog catalog = show.readCatalog();
    assertThat(catalog.manifest().segments()).isEqualTo(300);
    for (int segment = 0; segment < 300; segment++) {
      assertThat(new SegmentFiles(show, segment).isIntact(catalog.indexDigest(segment))).isTrue();
      for (int other = Math.max(0, segment - 63); other < segment; other++) {
        assertThat(catalog.indexDigest(other)).isNotEqualTo(catalog.indexDigest(segment));
      }
    }
  }

  private ShowFolder usePooled() throws IOException {
    try (ShowCache cache = new ShowCache(folder, Long.MAX_VALUE)) {
      Show show = new Show("encore", 300, 1, List.of());
      return new ShowFolder(cache.getPooled(show, new SegmentPool(2, SCALE), published::add));
    }
  }

  private Path useAlone(long seed) throws IOException {
    try (ShowCache cache = new ShowCache(folder, TWO_SHOWS)) {
      return use(cache, seed);
    }
  }

  private Path use(ShowCache cache, long seed) throws IOException {
    return cache.get(new Show("encore", 2, seed, List.of()), SCALE, published::add);
  }
}
