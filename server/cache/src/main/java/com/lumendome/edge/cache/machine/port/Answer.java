package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.SourceLoad;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a source or the disk replies. The driver has checked the hashes of what it holds. */
public sealed interface Answer {
  /** To {@link Wanted.ShowFiles}. */
  record ShowFiles(Catalog catalog) implements Answer {}

  /**
   * To {@link Wanted.Head}. The base layer matches the index, but the index has yet to be held
   * against the catalog, which may not have been there when it was asked for.
   *
   * @param base null if the disk has only the index
   * @param stored which of the segment's pieces the disk has, if it came from there
   */
  record Head(SegmentIndex index, @Nullable Payload base, @Nullable BitSet stored)
      implements Answer {}

  /** To {@link Wanted.Tiles}. */
  record Tiles(List<Payload> pieces) implements Answer {}

  /** To a ping. */
  record Pong(SourceLoad load) implements Answer {}

  /** To a write: the extents that it went to, and which of the segment's sharp tiles are there. */
  record Written(List<Extent> extents, BitSet stored) implements Answer {}

  record Failed(Reason reason, String cause) implements Answer {}

  enum Reason {
    /** There is no such file. */
    MISSING,
    /** The source is alive, and a later try may succeed. */
    REFUSED,
    /** Other fetches came first, here or at the source. */
    CROWDED_OUT,
    WRONG_BYTES,
    UNREACHABLE,
    DISK_FULL
  }

  /** Of what it brings. */
  default long bytes() {
    return switch (this) {
      case ShowFiles files -> (long) files.catalog().manifest().segments() * Digest.BYTES;
      case Head head -> SegmentIndex.BYTES + (head.base() == null ? 0L : head.base().length());
      case Tiles tiles -> Pieces.bytes(tiles.pieces());
      case Pong _, Written _, Failed _ -> 0;
    };
  }
}
