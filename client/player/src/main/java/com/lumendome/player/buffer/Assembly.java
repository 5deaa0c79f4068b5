package com.lumendome.player.buffer;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Payload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the pieces of one tile or one base layer, in order. */
public final class Assembly<H> {
  private final H head;
  private final long size;
  private final List<Payload> pieces = new ArrayList<>(1);
  private long length;

  public Assembly(H head, long size) {
    this.head = head;
    this.size = size;
  }

  H head() {
    return head;
  }

  long size() {
    return size;
  }

  long length() {
    return length;
  }

  /** Fills an empty assembly with this one's first bytes. */
  void copyTo(Assembly<H> copy, int bytes) {
    for (int i = 0; copy.length < bytes; i++) {
      Payload piece = pieces.get(i);
      copy.pieces.add(piece.slice(0, (int) Math.min(piece.length(), bytes - copy.length)));
      copy.length += copy.pieces.get(copy.pieces.size() - 1).length();
    }
  }

  /** Returns the whole once this piece completes it. */
  @Nullable Payload add(int offset, Payload piece) {
    if (offset != length || length + piece.length() > size) {
      throw new BadInputException("a piece at offset " + offset + " does not fit");
    }
    pieces.add(piece);
    length += piece.length();
    return length < size ? null : pieces.get(0).followedBy(pieces.subList(1, pieces.size()));
  }
}
