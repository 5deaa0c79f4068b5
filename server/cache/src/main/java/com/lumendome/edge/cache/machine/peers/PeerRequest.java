package com.lumendome.edge.cache.machine.peers;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Digest;

/** What another site asks of this one. */
public sealed interface PeerRequest {
  Digest show();

  int segment();

  default boolean isForSharpTiles() {
    return this instanceof ForPieces it && it.which().sharp();
  }

  static PeerRequest of(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles(Digest show) -> new ForShowFiles(show);
      case Wanted.Head head -> new ForHead(head.show(), head.segment(), true);
      case Wanted.Tiles it ->
          new ForPieces(it.show(), it.segment(), it.which(), it.which().bytes(it.index()));
    };
  }

  /** It is answered with {@code Answer.ShowFiles}. */
  record ForShowFiles(Digest show) implements PeerRequest {
    @Override
    public int segment() {
      return 0;
    }
  }

  /** It is answered with {@code Answer.Head}. */
  record ForHead(Digest show, int segment, boolean withBase) implements PeerRequest {}

  /**
   * It is answered with {@code Answer.Tiles}.
   *
   * @param bytes of the pieces
   */
  record ForPieces(Digest show, int segment, Pieces which, int bytes) implements PeerRequest {}
}
