package com.lumendome.lab.run.shows;

import com.lumendome.lab.run.os.SymbolicLinks;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.util.Arrays;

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
    SymbolicLinks links = new SymbolicLinks();
    for (int segment = 0; segment < numbers.length; segment++) {
      // Relative, so that it outlasts a move of the cache. A draft lies as deep as its show.
      links.create(
          draft.folder().segment(segment),
          draft.folder().path().relativize(pool.segment(numbers[segment])));
    }
    return numbers.length;
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) {
    return catalog;
  }
}
