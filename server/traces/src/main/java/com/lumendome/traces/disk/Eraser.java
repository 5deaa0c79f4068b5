package com.lumendome.traces.disk;

import com.lumendome.media.Digest;
import com.lumendome.traces.disk.Storage.Change;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Works out which rows a tombstone takes off a disk. */
record Eraser(Storage storage, WindowIndex index) {
  /** Counting holds the store's thread for about a microsecond a chunk. */
  static final int MOST_COUNTED_IN_SHOW = 100_000;

  void eraseViewer(Tombstone tombstone, List<Change> changes) {
    visitChunksOfViewer(tombstone, (key, value) -> remove(key, value, changes));
  }

  /**
   * For one that has expired. Another stream may go on naming it, which earlier versions cannot
   * take.
   */
  void eraseChunk(byte[] key, List<Change> changes) {
    byte[] value = storage.get(key);
    if (value != null) {
      remove(key, value, changes);
      changes.add(new Change(Layout.FORMAT_KEY, Layout.number(Layout.FORMAT_WITH_GENERATIONS)));
    }
  }

  private void remove(byte[] key, byte[] value, List<Change> changes) {
    index.remove(key, (Chunk) Layout.entry(key, value), changes);
    changes.add(new Change(key, null));
  }

  /** A disk takes no chunk of a generation before it has erased the earlier ones, so all go. */
  static void eraseShow(Digest show, List<Change> changes) {
    changes.add(Change.removeAll(Layout.chunksOf(show)));
    changes.add(Change.removeAll(Layout.index(show)));
    changes.add(new Change(Layout.FORMAT_KEY, Layout.number(Layout.FORMAT_WITH_GENERATIONS)));
  }

  long countOfViewer(Tombstone tombstone) {
    long[] count = {0};
    visitChunksOfViewer(tombstone, (_, _) -> count[0]++);
    return count[0];
  }

  long countOfShow(Digest show) {
    long[] count = {0};
    storage.scan(
        Layout.chunksOf(show), Layout.chunksOf(show), (_, _) -> ++count[0] < MOST_COUNTED_IN_SHOW);
    return count[0];
  }

  private void visitChunksOfViewer(Tombstone tombstone, BiConsumer<byte[], byte[]> visitor) {
    boolean everyShow = tombstone.show().equals(Tombstone.EVERY_SHOW);
    for (Digest show : everyShow ? shows() : List.of(tombstone.show())) {
      byte[] prefix = Layout.chunksOf(show, tombstone.viewer());
      storage.scan(
          prefix,
          prefix,
          (key, value) -> {
            visitor.accept(key, value);
            return true;
          });
    }
  }

  /** One seek for each show. */
  List<Digest> shows() {
    List<Digest> shows = new ArrayList<>();
    for (int found = -1; found < shows.size(); ) {
      found = shows.size();
      byte[] from = found == 0 ? Layout.CHUNKS : Layout.afterAll(Layout.chunksOf(shows.getLast()));
      storage.scan(Layout.CHUNKS, from, (key, _) -> !shows.add(Layout.show(key)));
    }
    return shows;
  }
}
