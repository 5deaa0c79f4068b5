package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Consumer;

/** What one disk held of a segment when this was made. Any thread may use it. */
public final class StoredSegment {
  private final SegmentKey key;
  private final BitSet pieces;
  private final DiskReader reader;

  // The auction asks for every tile that it sells, and the bits are two cache misses away.
  private final boolean whole;
  private final int end;

  /** Nobody may change the pieces from now on. */
  StoredSegment(SegmentKey key, BitSet pieces, DiskReader reader) {
    this.key = key;
    this.pieces = pieces;
    this.reader = reader;
    whole = pieces.nextClearBit(0) == Pieces.IN_SEGMENT;
    end = pieces.length();
  }

  public boolean has(int piece) {
    return whole || (piece < end && pieces.get(piece));
  }

  public boolean isWhole() {
    return whole;
  }

  public String diskName() {
    return reader.name;
  }

  /** Whether another source should be asked instead. */
  public boolean isSlow() {
    return reader.isSlow() && !reader.onlySource;
  }

  /**
   * Fills what remains of each buffer with one piece, and checks it. The buffers are the disk's
   * until {@code done} hears whether all are right. That happens on a thread of the disk's, or at
   * once if too many reads wait, or never if the disk hangs.
   */
  public void read(SegmentIndex index, Pieces which, ByteBuffer[] into, Consumer<Boolean> done) {
    reader.readInto(new Wanted.Tiles(key.show(), key.segment(), index, which), into, done);
  }
}
