package com.lumendome.player.buffer;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.HashTree;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Tile;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The only way into the buffer. Joins one connection's pieces, and lets through only what the
 * manifest vouches for at that segment, position and level. Anything else throws {@link
 * BadInputException}, except that media which is no longer wanted is just dropped.
 */
public final class MediaChecker {
  /**
   * Through Chromium's three decoders, 95% of 4K tiles that come in mid-segment are drawn by then.
   * See journal/three-decoders.md.
   */
  private static final long VIDEO_DECODE_US = 40_000;

  private final Manifest manifest;
  private final TileBuffer buffer;
  private final PartialBase partial;
  private final PlayerListener listener;
  private final boolean keepBytes;
  private @Nullable Assembly<SegmentHead> base;

  /** Whether that begins with another connection's bytes, or lacks its beginning altogether. */
  private boolean continued;

  private @Nullable Assembly<TilePiece> sharp;

  public MediaChecker(
      Manifest manifest,
      TileBuffer buffer,
      PartialBase partial,
      PlayerListener listener,
      boolean keepBytes) {
    this.partial = partial;
    this.manifest = manifest;
    this.buffer = buffer;
    this.listener = listener;
    this.keepBytes = keepBytes;
  }

  public void head(SegmentHead head) {
    Digest index = Digest.of(head.seals());
    long size = Arrays.stream(head.baseSizes()).asLongStream().sum();
    if (size > SegmentIndex.MAX_TILE_BYTES
        || !HashTree.proves(
            manifest.root(), manifest.segments(), head.segment(), index, head.proof())) {
      throw new BadInputException("the head of segment " + head.segment() + " is not the show's");
    }
    base = new Assembly<>(head, size);
    continued = false;
  }

  /**
   * Returns false if a base layer has failed its check and either of two sites may be to blame. It
   * must then be sent again whole.
   */
  public boolean base(BasePiece piece, long nowUs) {
    if (base == null || base.head().segment() != piece.segment()) {
      throw new BadInputException("base layer for segment " + piece.segment() + " has no head");
    }
    if (base.length() == 0 && piece.offset() > 0) {
      continued = true;
      if (!partial.fill(base, piece.offset())) {
        return true; // The player has finished that segment since it asked, or has left it.
      }
    }
    SegmentHead head = base.head();
    Payload pack = base.add(piece.offset(), piece.payload());
    partial.grew(base);
    if (pack == null) {
      return true;
    }
    base = null;
    if (head.segment() == buffer.firstMissingBase()) {
      partial.forget(); // Also if it does not fit, or the next site would be told to skip it.
    }
    if (!buffer.wantsBase(head.segment())) {
      return true;
    }
    BaseTiles tiles = new BaseTiles(head, pack, keepBytes);
    boolean sound = tiles.root().equals(head.seals().get(Grid.BASE_LEVEL));
    if (!sound) {
      partial.forget();
    }
    if (sound) {
      buffer.addBase(tiles, head.seals(), nowUs);
      listener.baseReady(tiles, nowUs);
    } else if (!continued) {
      throw new BadInputException(
          "the base layer of segment " + head.segment() + " is not the show's");
    }
    return sound;
  }

  public void sharp(TilePiece piece, long nowUs) {
    if (piece.offset() == 0) {
      sharp = new Assembly<>(piece, piece.size());
    } else if (sharp == null) {
      throw new BadInputException("a piece of tile " + piece.tile() + " has no start");
    }
    TilePiece first = sharp.head();
    Payload bytes = sharp.add(piece.offset(), piece.payload());
    if (bytes == null) {
      return;
    }
    sharp = null;
    Digest seal = buffer.seal(first.segment(), first.level());
    if (seal == null) {
      return;
    }
    Tile tile =
        new Tile(
            first.segment(), first.tile(), first.level(), bytes.digest(), keepBytes ? bytes : null);
    if (!HashTree.proves(seal, Grid.TILES, tile.position(), tile.digest(), first.proof())) {
      throw new BadInputException(
          "tile " + tile.position() + " of segment " + tile.segment() + " is not the show's");
    }
    buffer.addSharp(tile, nowUs, manifest.video() == null ? Grid.DECODE_US : VIDEO_DECODE_US);
    listener.tileReady(tile, nowUs);
  }
}
