package com.lumendome.edge.cache.machine.port;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some of a segment's pieces, in rising order. A <em>piece</em> is the unit that is cached: the
 * whole base layer, or one sharp tile. Piece 0 is the base layer, and the tiles follow as in their
 * packs.
 */
public record Pieces(int... numbers) {
  public static final int BASE = 0;
  public static final int IN_SEGMENT = 1 + (LEVELS - 1) * TILES;
  public static final Pieces BASE_LAYER = new Pieces(BASE);
  public static final Pieces ALL = between(BASE, IN_SEGMENT - 1);

  /** The piece that holds a tile. */
  public static int piece(int tile, int level) {
    return level == BASE_LEVEL ? BASE : 1 + (level - 1) * TILES + tile;
  }

  public static int level(int piece) {
    return (piece + TILES - 1) / TILES;
  }

  /** Where a piece starts in its pack. */
  public static int offset(SegmentIndex index, int piece) {
    return index.offset(firstTile(piece), level(piece));
  }

  public static int size(SegmentIndex index, int piece) {
    return piece == BASE ? index.packBytes(BASE_LEVEL) : index.size(firstTile(piece), level(piece));
  }

  /** A sharp tile's SHA-256, or the root of the base layer's hash tree. */
  public static Digest digest(SegmentIndex index, int piece) {
    return piece == BASE
        ? index.seals().get(BASE_LEVEL)
        : index.tileDigest(firstTile(piece), level(piece));
  }

  public static int firstTile(int piece) {
    return piece == BASE ? 0 : (piece - 1) % TILES;
  }

  public static Pieces upTo(int level) {
    return between(BASE, piece(TILES - 1, level));
  }

  public static Pieces between(int first, int last) {
    return new Pieces(IntStream.rangeClosed(first, last).toArray());
  }

  /** Every piece of the levels that these have. */
  public Pieces wholeLevels() {
    int levels = IntStream.of(numbers).reduce(0, (bits, piece) -> bits | (1 << level(piece)));
    return new Pieces(
        IntStream.range(0, IN_SEGMENT).filter(it -> (levels & (1 << level(it))) != 0).toArray());
  }

  /** The base layer never shares a fetch with sharp tiles. */
  public boolean sharp() {
    return numbers[0] != BASE;
  }

  List<Digest> digests(SegmentIndex index) {
    Digest[] digests = new Digest[numbers.length];
    Arrays.setAll(digests, i -> digest(index, numbers[i]));
    return Arrays.asList(digests);
  }

  public int bytes(SegmentIndex index) {
    int bytes = 0;
    for (int piece : numbers) {
      bytes += size(index, piece);
    }
    return bytes;
  }

  public static long bytes(List<Payload> pieces) {
    long bytes = 0;
    for (Payload piece : pieces) {
      bytes += piece.length();
    }
    return bytes;
  }
}
