package com.lumendome.traces.disk;

import com.lumendome.media.TraceChunk;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes chunks as the first release did, with no link between a chunk's positions. */
final class LooseDisk {
  private LooseDisk() {}

  static Position add(Storage storage, long stream, Entry.Chunk chunk) {
    Position position = new Position(stream, storage.getLong(Layout.head(stream)) + 1);
    byte[] key = Layout.key(chunk);
    List<Change> rows = new ArrayList<>();
    rows.add(new Change(Layout.FORMAT_KEY, Layout.number(1)));
    rows.add(Change.setLong(Layout.head(stream), position.number()));
    rows.add(new Change(Layout.log(stream, position.number()), key));
    rows.add(new Change(key, Layout.value(position, chunk)));
    List<Integer> timesMs =
        TraceChunk.decode(chunk.bytes()).samples().stream().map(s -> s.mediaMs()).sorted().toList();
    byte[] span = Layout.join(Layout.number(timesMs.getFirst()), Layout.number(timesMs.getLast()));
    for (int window :
        timesMs.stream().map(ms -> ms / 1_000 / MapWindow.SEGMENTS).distinct().toList()) {
      byte[] row =
          Stream.of(Layout.number(window), Layout.shuffled(chunk.viewer()), Layout.chunkTail(key))
              .reduce(Layout.index(chunk.show()), Layout::join);
      rows.add(new Change(row, span));
    }
    storage.write(rows);
    return position;
  }
}
