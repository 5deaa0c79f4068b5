package com.lumendome.lab.run;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.ShowDraft;
import com.lumendome.origin.ShowFolder;
import com.lumendome.origin.ShowMaker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Makes a show whose segments' folders are links into the published {@link SegmentPool}. */
final class PooledShow implements ShowMaker {
  private final ShowFolder pool;
  private final int[] numbers;
  private final Catalog catalog;

  PooledShow(Scenario.Show show, SegmentPool segments, ShowFolder pool) throws IOException {
    this.pool = pool;
    numbers = segments.numbers(show);
    catalog = segments.catalogOf(show, pool.readCatalog());
  }

  /** A block for each symbolic link, and for each segment its name and its digest. */
  long diskBytes() {
    return 4_096 * Arrays.stream(numbers).distinct().count() + 64L * numbers.length;
  }

  @Override
  public String title() {
    return catalog.manifest().title();
  }

  @Override
  public int seconds() {
    return numbers.length;
  }

  @Override
  public Digest recipe() {
    return catalog.manifest().id();
  }

  @Override
  public boolean isWorthResuming() {
    return false;
  }

  @Override
  public int write(ShowDraft draft) throws IOException {
    Map<Integer, Path> firstLinks = new HashMap<>();
    for (int segment = 0; segment < numbers.length; segment++) {
      Path link = draft.folder().segment(segment);
      Path first = firstLinks.putIfAbsent(numbers[segment], link);
      if (first == null) {
        // Relative, so that it outlasts a move of the cache. A draft lies as deep as its show.
        Files.createSymbolicLink(
            link, draft.folder().path().relativize(pool.segment(numbers[segment])));
      } else {
        // Another name for the same symbolic link takes neither an inode nor a block.
        Files.createLink(link, first);
      }
    }
    return numbers.length;
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) {
    return catalog;
  }
}
