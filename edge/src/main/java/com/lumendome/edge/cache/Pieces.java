package com.lumendome.edge.cache;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some of a segment's pieces, in rising order. A <em>piece</em> is the unit that is cached: the
 * whole base layer, or one sharp tile. Piece 0 is the base layer, and the tiles follow as in their
 * packs.
 */
record Pieces(int... numbers) {
  static final int BASE = 0;
  static final int IN_SEGMENT = 1 + (LEVELS - 1) * TILES;
  static final Pieces BASE_LAYER = new Pieces(BASE);
  static final Pieces ALL = between(BASE, IN_SEGMENT - 1);

  /** About what all of a segment's pieces weigh. */
  static double usualBytes(double byteScale) {
    return IntStream.range(0, LEVELS).map(Grid::sphereBytes).sum() * byteScale;
  }

  /** The piece that holds a tile. */
  static int piece(int tile, int level) {
    return level == BASE_LEVEL ? BASE : 1 + (level - 1) * TILES + tile;
  }

  static int level(int piece) {
    return (piece + TILES - 1) / TILES;
  }

  /** Where a piece starts in its pack. */
  static int offset(SegmentIndex index, int piece) {
    return index.offset(firstTile(piece), level(piece));
  }

  static int size(SegmentIndex index, int piece) {
    return piece == BASE ? index.packBytes(BASE_LEVEL) : index.size(firstTile(piece), level(piece));
  }

  /** The piece that holds a byte of a pack. */
  static int holding(SegmentIndex index, int level, int offset) {
    int tile = TILES - 1;
    while (index.offset(tile, level) > offset) {
      tile--;
    }
    return piece(tile, level);
  }

  private static int firstTile(int piece) {
    return piece == BASE ? 0 : (piece - 1) % TILES;
  }

  static Pieces between(int first, int last) {
    return new Pieces(IntStream.rangeClosed(first, last).toArray());
  }

  /** The base layer never shares a fetch with sharp tiles. */
  boolean sharp() {
    return numbers[0] != BASE;
  }

  int bytes(SegmentIndex index) {
    int bytes = 0;
    for (int piece : numbers) {
      bytes += size(index, piece);
    }
    return bytes;
  }

  /** Pieces that lie end to end in a pack share a range. */
  List<Part.Range> ranges(SegmentIndex index) {
    List<Part.Range> ranges = new ArrayList<>();
    int start = 0;
    for (int i = 0; i < numbers.length; i++) {
      int piece = numbers[i];
      if (i > 0 && numbers[i - 1] == piece - 1 && level(piece - 1) == level(piece)) {
        ranges.removeLast();
      } else {
        start = offset(index, piece);
      }
      int end = offset(index, piece) + size(index, piece);
      ranges.add(new Part.Range(level(piece), start, end - start));
    }
    return ranges;
  }

  /** Cuts fetched bytes into these pieces, and refuses them unless every tile is right. */
  List<Bytes> verify(SegmentIndex index, byte[] bytes) {
    if (bytes.length != bytes(index)) {
      throw new BadInputException("got " + bytes.length + " bytes of " + bytes(index));
    }
    List<Bytes> pieces = new ArrayList<>(numbers.length);
    Bytes all = new Bytes(ByteBuffer.wrap(bytes));
    int at = 0;
    for (int piece : numbers) {
      pieces.add(all.slice(at, size(index, piece)));
      int level = level(piece);
      int endTile = piece == BASE ? TILES : firstTile(piece) + 1;
      for (int tile = firstTile(piece); tile < endTile; tile++) {
        if (!all.slice(at, index.size(tile, level))
            .digest()
            .equals(index.tileDigest(tile, level))) {
          throw new BadInputException("tile " + tile + " of level " + level + " is wrong");
        }
        at += index.size(tile, level);
      }
    }
    return pieces;
  }
}
