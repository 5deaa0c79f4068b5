package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;

/** What one fetch asks of a source. Its files are asked for side by side, in one round trip. */
public sealed interface Wanted {
  Digest show();

  /** The manifest and the catalog. */
  record ShowFiles(Digest show) implements Wanted {}

  /** A segment's index and its base layer. */
  record Head(Digest show, int segment) implements Wanted {}

  /** Pieces of a segment whose index is known. */
  record Tiles(Digest show, int segment, SegmentIndex index, Pieces which) implements Wanted {}
}
