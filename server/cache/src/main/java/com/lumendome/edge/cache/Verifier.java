package com.lumendome.edge.cache;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Turns bytes from any source into what the cache holds, and throws unless they are right. */
final class Verifier {
  private Verifier() {}

  static Answer.ShowFiles showFiles(Digest show, byte[] manifest, byte[] catalog) {
    if (!Digest.of(manifest).equals(show)) {
      throw new BadInputException("the manifest is not that of this show");
    }
    return new Answer.ShowFiles(
        Catalog.decode(Manifest.decode(ByteBuffer.wrap(manifest)), ByteBuffer.wrap(catalog))
            .outsideHeap());
  }

  static Answer.Head head(byte[] indexFile, byte[] base) {
    SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(indexFile));
    return new Answer.Head(index, pieces(index, Pieces.BASE_LAYER, base).getFirst(), null);
  }

  static Answer.Tiles tiles(Wanted.Tiles wanted, byte[] bytes) {
    return new Answer.Tiles(pieces(wanted.index(), wanted.which(), bytes));
  }

  /** Cuts bytes into pieces, and checks every tile. */
  static List<Payload> pieces(SegmentIndex index, Pieces which, byte[] bytes) {
    if (bytes.length != which.bytes(index)) {
      throw new BadInputException("got " + bytes.length + " bytes of " + which.bytes(index));
    }
    List<Payload> pieces = new ArrayList<>(which.numbers().length);
    Bytes all = new Bytes(ByteBuffer.wrap(bytes));
    int at = 0;
    for (int piece : which.numbers()) {
      pieces.add(all.slice(at, Pieces.size(index, piece)));
      int level = Pieces.level(piece);
      int endTile = piece == Pieces.BASE ? TILES : Pieces.firstTile(piece) + 1;
      for (int tile = Pieces.firstTile(piece); tile < endTile; tile++) {
        int size = index.size(tile, level);
        if (!all.slice(at, size).digest().equals(index.tileDigest(tile, level))) {
          throw new BadInputException("tile " + tile + " of level " + level + " is wrong");
        }
        at += size;
      }
    }
    return pieces;
  }
}
