package com.lumendome.bench.nginx;

import static com.lumendome.media.Grid.BASE_LEVEL;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A show in its origin's files, of which a viewer asks for ranges. A catalogue could not have a
 * file for each tile, and a server would then open three times as many for a lone viewer.
 */
final class PackFiles extends ServedShow {
  private final ShowFolder show;
  private final Catalog catalog;

  /** By the index's digest, since a large catalogue repeats its segments. */
  private final Map<Digest, Segment> segments = new HashMap<>();

  private record Segment(SegmentIndex index, Digest basePack) {}

  /** The server's root is the folder above the show's. */
  PackFiles(ShowFolder show) throws IOException {
    this.show = show;
    catalog = show.readCatalog();
    for (int segment = 0; segment < catalog.manifest().segments(); segment++) {
      if (!segments.containsKey(catalog.indexDigest(segment))) {
        Digest basePack = Digest.of(Files.readAllBytes(show.pack(segment, BASE_LEVEL)));
        segments.put(catalog.indexDigest(segment), new Segment(show.readIndex(segment), basePack));
      }
    }
  }

  @Override
  SegmentIndex index(int segment) {
    return segment(segment).index();
  }

  @Override
  Wanted basePack(int segment) {
    return new Wanted(path(segment, BASE_LEVEL), "", segment(segment).basePack());
  }

  @Override
  Wanted tile(int segment, int tile, int level) {
    SegmentIndex index = index(segment);
    int from = index.offset(tile, level);
    String range = "Range: bytes=" + from + "-" + (from + index.size(tile, level) - 1) + "\r\n";
    return new Wanted(path(segment, level), range, index.tileDigest(tile, level));
  }

  private Segment segment(int segment) {
    return Objects.requireNonNull(segments.get(catalog.indexDigest(segment)));
  }

  private String path(int segment, int level) {
    return show.path().getFileName() + "/" + segment + "/" + level + ".pack";
  }
}
