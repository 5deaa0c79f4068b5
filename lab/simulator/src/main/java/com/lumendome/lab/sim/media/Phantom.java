package com.lumendome.lab.sim.media;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.List;
import java.util.Objects;

/**
 * A run of one level's pack, with no bytes. It hashes to a tile's digest only if it is exactly that
 * tile, so pieces that are cut or joined wrongly fail the player's check as real bytes would.
 *
 * @param start where it begins in the pack, or {@link #GARBLED}
 */
record Phantom(SegmentIndex index, int level, int start, int length) implements Payload {
  private static final int GARBLED = -1;

  /** One of a cache's {@link Pieces}. */
  static Phantom of(SegmentIndex index, int piece) {
    return new Phantom(
        index, Pieces.level(piece), Pieces.offset(index, piece), Pieces.size(index, piece));
  }

  @Override
  public Phantom slice(int offset, int length) {
    Objects.checkFromIndexSize(offset, length, this.length);
    return new Phantom(index, level, start == GARBLED ? GARBLED : start + offset, length);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A simulation holds each index once.
  public Phantom followedBy(List<Payload> rest) {
    boolean intact = true;
    int total = length;
    for (Payload part : rest) {
      intact &=
          part instanceof Phantom next
              && next.index == index
              && next.level == level
              && next.start == start + total;
      total += part.length();
    }
    return new Phantom(index, level, intact ? start : GARBLED, total);
  }

  @Override
  public Digest digest() {
    int low = 0;
    int high = Grid.TILES - 1;
    while (low < high) {
      int middle = (low + high) / 2;
      if (index.offset(middle, level) < start) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    boolean isTile = index.offset(low, level) == start && index.size(low, level) == length;
    return isTile ? index.tileDigest(low, level) : Digest.ZERO;
  }
}
