package com.lumendome.player.buffer;

import com.lumendome.protocol.SiteMessage.SegmentHead;
import org.jspecify.annotations.Nullable;

/**
 * The most that any site has sent of the first missing base layer. It outlasts that site's
 * connection, so that another need send only the rest.
 */
public final class PartialBase {
  private final TileBuffer buffer;
  private @Nullable Assembly<SegmentHead> longest;
  private long segmentBytes;

  public PartialBase(TileBuffer buffer) {
    this.buffer = buffer;
  }

  public void grew(Assembly<SegmentHead> assembly) {
    segmentBytes = assembly.size();
    if (assembly.head().segment() == buffer.firstMissingBase() && assembly.length() > heldBytes()) {
      longest = assembly;
    }
  }

  /** Gives an empty assembly the bytes before {@code offset}, if they are in hand. */
  boolean fill(Assembly<SegmentHead> empty, int offset) {
    if (longest == null
        || longest.head().segment() != empty.head().segment()
        || offset > longest.length()) {
      return false;
    }
    longest.copyTo(empty, offset);
    return true;
  }

  public void forget() {
    longest = null;
  }

  public boolean isFor(int segment) {
    int missing = buffer.firstMissingBase();
    return missing >= buffer.keyOf(segment) && missing <= segment;
  }

  public long heldBytes() {
    return longest != null && longest.head().segment() == buffer.firstMissingBase()
        ? longest.length()
        : 0;
  }

  /** The size of the last base layer that a site began to send. */
  public long segmentBytes() {
    return segmentBytes;
  }

  public long missingBytes() {
    return Math.max(0, segmentBytes - heldBytes());
  }
}
