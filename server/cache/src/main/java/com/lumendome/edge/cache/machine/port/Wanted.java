package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.util.List;

/** What one fetch asks of a source. Its files are asked for side by side, in one round trip. */
public sealed interface Wanted {
  Digest show();

  /** The manifest and the catalog. */
  record ShowFiles(Digest show) implements Wanted {}

  /** A segment's index and its base layer. */
  record Head(Digest show, int segment) implements Wanted {}

  /**
   * Pieces of a segment whose index is known.
   *
   * @param index its hash trees may have been lent, and be gone. Only the base layer needs them
   * @param digests each piece's {@link Pieces#digest}
   */
  record Tiles(Digest show, int segment, SegmentIndex index, Pieces which, List<Digest> digests)
      implements Wanted {
    public Tiles(Digest show, int segment, SegmentIndex index, Pieces which) {
      this(show, segment, index, which, which.digests(index));
    }
  }
}
