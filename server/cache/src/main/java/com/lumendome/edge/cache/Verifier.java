package com.lumendome.edge.cache;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Turns bytes from any source into what the cache holds, and throws unless they are right. */
final class Verifier {
  private Verifier() {}

  static Answer.ShowFiles showFiles(Digest show, ByteBuffer manifest, ByteBuffer catalog) {
    if (!Digest.of(manifest).equals(show)) {
      throw new BadInputException("the manifest is not that of this show");
    }
    return new Answer.ShowFiles(Catalog.decode(Manifest.decode(manifest), catalog).outsideHeap());
  }

  static Answer.Head head(ByteBuffer indexFile, ByteBuffer base) {
    SegmentIndex index = SegmentIndex.decode(indexFile);
    Bytes layer = new Bytes(base);
    check(index, Pieces.BASE, Pieces.digest(index, Pieces.BASE), layer);
    return new Answer.Head(index, layer, null);
  }

  /** Cuts bytes into pieces, and checks each. */
  static Answer.Tiles tiles(Wanted.Tiles wanted, ByteBuffer bytes) {
    SegmentIndex index = wanted.index();
    Bytes all = new Bytes(bytes);
    checkLength(all, wanted.which().bytes(index));
    List<Payload> pieces = new ArrayList<>(wanted.digests().size());
    int at = 0;
    for (int number : wanted.which().numbers()) {
      Bytes piece = all.slice(at, Pieces.size(index, number));
      check(index, number, wanted.digests().get(pieces.size()), piece);
      pieces.add(piece);
      at += piece.length();
    }
    return new Answer.Tiles(pieces);
  }

  /** Of the index it uses only the sizes, unless the piece is the base layer. */
  static void check(SegmentIndex index, int piece, Digest digest, Bytes bytes) {
    checkLength(bytes, Pieces.size(index, piece));
    if (piece == Pieces.BASE) {
      checkBase(index, bytes);
    } else if (!digest.equals(bytes.digest())) {
      throw new BadInputException(
          "tile " + Pieces.firstTile(piece) + " of level " + Pieces.level(piece) + " is wrong");
    }
  }

  private static void checkBase(SegmentIndex index, Bytes layer) {
    ByteBuffer bytes = layer.buffer().slice();
    for (int tile = 0; tile < TILES; tile++) {
      int start = index.offset(tile, Grid.BASE_LEVEL);
      bytes.limit(start + index.size(tile, Grid.BASE_LEVEL)).position(start);
      if (!Digest.of(bytes).equals(index.tileDigest(tile, Grid.BASE_LEVEL))) {
        throw new BadInputException("the base layer is wrong");
      }
    }
  }

  private static void checkLength(Bytes bytes, int length) {
    if (bytes.length() != length) {
      throw new BadInputException("got " + bytes.length() + " bytes of " + length);
    }
  }
}
