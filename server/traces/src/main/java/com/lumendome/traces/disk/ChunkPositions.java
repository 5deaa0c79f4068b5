package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.util.ArrayList;
import java.util.List;

/**
 * A chunk has a position for each store that took it, and another when it is restored while it
 * expires. Its own row names the one that came last, and each of those names the one before.
 */
record ChunkPositions(Storage storage) {
  /** To write when a chunk whose row has this value gets another position. */
  static Change link(byte[] value, Position position) {
    return new Change(Layout.earlier(position), Position.read(value).toBytes());
  }

  /** Takes the value of the chunk's row. */
  List<Position> of(byte[] value) {
    List<Position> positions = new ArrayList<>();
    for (byte[] next = value; next != null; ) {
      positions.add(Position.read(next));
      next = storage.get(Layout.earlier(positions.getLast()));
    }
    return positions;
  }
}
