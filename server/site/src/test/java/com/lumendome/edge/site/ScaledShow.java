package com.lumendome.edge.site;

import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.Collections;

/** A further show or camera for {@link SiteRig}, with a part of the bytes of its first. */
record ScaledShow(Catalog catalog, SegmentIndex everyIndex) implements TileSource.Show {
  static final ScaledShow HALF = of(0.5, SiteRig.SEGMENTS);

  static ScaledShow of(double byteScale, int segments) {
    SegmentIndex index = SiteRig.indexAt(byteScale);
    return new ScaledShow(
        Catalog.of("light", byteScale, Collections.nCopies(segments, index.digest())), index);
  }

  Digest id() {
    return catalog.manifest().id();
  }

  double baseRate() {
    return BaseRates.nominal(catalog.manifest().bitrates());
  }

  @Override
  public SegmentIndex index(int segment) {
    return everyIndex;
  }

  @Override
  public Payload base(int segment) {
    return SiteRig.BYTES.slice(0, everyIndex.packBytes(0));
  }

  @Override
  public Payload tile(int segment, int tile, int level) {
    return SiteRig.BYTES.slice(0, everyIndex.size(tile, level));
  }

  @Override
  public void playing(int segment) {}

  @Override
  public void standing(int segment) {}

  @Override
  public void expect(int segment, int tile, int level) {}
}
