package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.util.ArrayList;
import java.util.List;

/**
 * A chunk has a position for each store that took it, and another when it is restored while it
 * expires. Its own row names the one that came last, and each of those names the one before.
 */
record ChunkPositions(Storage storage) {
  /** Call when the chunk with this key is about to be written at the position. */
  void add(byte[] key, Position position, List<Change> changes) {
    byte[] held = storage.get(key);
    if (held != null) {
      changes.add(new Change(Layout.earlier(position), Position.read(held).toBytes()));
    }
  }

  /** None if the chunk is not here. */
  List<Position> of(byte[] key) {
    List<Position> positions = new ArrayList<>();
    for (byte[] next = storage.get(key); next != null; ) {
      positions.add(Position.read(next));
      next = storage.get(Layout.earlier(positions.getLast()));
    }
    return positions;
  }
}
