package com.lumendome.edge.server.rehearsal;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.Source;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The origin of a {@link Rehearsal}: one small segment of zeros, over and over. */
final class RehearsalShow implements Source {
  static final double BYTE_SCALE = 0.05;
  static final Bitrates BITRATES = Bitrates.FULL_SIZE.times(BYTE_SCALE);

  private static final int SEGMENTS = 60;

  private final SegmentIndex index;
  private final Catalog catalog;

  RehearsalShow() {
    List<SegmentIndex.Entry> entries = new ArrayList<>();
    for (int level = 0; level < LEVELS; level++) {
      for (int tile = 0; tile < TILES; tile++) {
        int size = (int) (Grid.sphereBytes(level) * BYTE_SCALE / TILES * (0.5 + tile % 7 / 6.0));
        double psnrDb = 28 + 3 * level + tile % 5;
        entries.add(new SegmentIndex.Entry(size, psnrDb, Digest.of(new byte[size])));
      }
    }
    index = new SegmentIndex(entries);
    catalog = Catalog.of("rehearsal", BYTE_SCALE, Collections.nCopies(SEGMENTS, index.digest()));
  }

  Digest id() {
    return catalog.manifest().id();
  }

  @Override
  public CompletableFuture<byte[]> get(Part part) {
    return CompletableFuture.completedFuture(
        switch (part.path()) {
          case "manifest" -> catalog.manifest().encode();
          case "catalog" -> catalog.encode();
          case String path when path.endsWith("index") -> index.encode();
          default -> new byte[part.isWhole() ? index.packBytes(Grid.BASE_LEVEL) : part.length()];
        });
  }
}
