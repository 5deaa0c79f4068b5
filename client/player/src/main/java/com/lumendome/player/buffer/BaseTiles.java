package com.lumendome.player.buffer;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.HashTree;
import com.lumendome.media.Payload;
import com.lumendome.player.Tile;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * One segment's base layer, by position. A tile is made when it is asked for, so that the collector
 * need not visit 144 objects for each second in the buffer.
 */
final class BaseTiles extends AbstractList<Tile> implements RandomAccess {
  private final int segment;
  private final HashTree tree;
  private final Payload @Nullable [] payloads;

  /** Hashes the tiles. The caller compares {@link #root} with the segment's seal. */
  BaseTiles(SegmentHead head, Payload pack, boolean keepBytes) {
    segment = head.segment();
    Payload[] slices = new Payload[Grid.TILES];
    Digest[] digests = new Digest[Grid.TILES];
    int offset = 0;
    for (int position = 0; position < Grid.TILES; position++) {
      slices[position] = pack.slice(offset, head.baseSizes()[position]);
      digests[position] = slices[position].digest();
      offset += slices[position].length();
    }
    tree = new HashTree(Arrays.asList(digests));
    payloads = keepBytes ? slices : null;
  }

  Digest root() {
    return tree.root();
  }

  @Override
  public Tile get(int position) {
    Digest digest = tree.leaves().get(position);
    return new Tile(
        segment, position, Grid.BASE_LEVEL, digest, payloads == null ? null : payloads[position]);
  }

  @Override
  public int size() {
    return Grid.TILES;
  }
}
