package com.lumendome.lab.plays;

import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** A show whose tiles are all one byte. */
final class BareShow {
  static final int SECONDS = 200;

  private static final SegmentIndex INDEX =
      new SegmentIndex(
          Collections.nCopies(
              Grid.LEVELS * Grid.TILES, new SegmentIndex.Entry(1, 30, zeros(1).digest())));

  static final Catalog CATALOG =
      Catalog.of("encore", 1, Collections.nCopies(SECONDS, INDEX.digest()));

  private BareShow() {}

  static List<SiteMessage> baseLayer(int segment) {
    int[] sizes = new int[Grid.TILES];
    Arrays.fill(sizes, 1);
    return List.of(
        new SegmentHead(segment, INDEX.seals(), CATALOG.proof(segment), sizes),
        new BasePiece(segment, 0, zeros(Grid.TILES)));
  }

  private static Bytes zeros(int length) {
    return new Bytes(ByteBuffer.allocate(length));
  }
}
