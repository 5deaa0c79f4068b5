package com.lumendome.edge.site;

import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;

/** What the base layer of each show that is watched here costs a viewer, in bytes a second. */
final class BaseRates {
  /** A segment's head, and five bursts a second. */
  private static final double OVERHEAD_BYTES_PER_SECOND = 1_600;

  /** No tile is smaller than 16 bytes. */
  private static final double MIN_PACK_BYTES = 16 * Grid.TILES;

  private final TileSource library;
  private final Bitrates usualShow;

  BaseRates(TileSource library, Bitrates usualShow) {
    this.library = library;
    this.usualShow = usualShow;
  }

  static double nominal(Bitrates show) {
    return Math.max(MIN_PACK_BYTES, show.baseBytes()) + OVERHEAD_BYTES_PER_SECOND;
  }

  /** By its manifest, which gives its largest base layer, so a dark opening admits no more. */
  double of(Digest id) {
    TileSource.Show show = library.show(id);
    return nominal(show == null ? usualShow : show.catalog().manifest().bitrates());
  }
}
