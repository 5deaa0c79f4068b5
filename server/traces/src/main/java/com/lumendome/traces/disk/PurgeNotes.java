package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The prefixes under which erased rows may still lie in the engine's files. Each is noted in the
 * write that erases, and dropped only after a rewrite, so no crash can leave bytes behind unnoted.
 */
final class PurgeNotes {
  /** Reading or dropping so many holds the store's thread for about a tick. */
  private static final int MOST_TAKEN = 16_384;

  private final Storage storage;
  private final Set<byte[]> taken = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] next = Layout.PURGE_NOTES;

  PurgeNotes(Storage storage) {
    this.storage = storage;
  }

  /** A rewrite that is under way may miss this erasure, so the note outlasts it. */
  void add(byte[] prefix, List<Change> changes) {
    byte[] row = Layout.join(Layout.PURGE_NOTES, prefix);
    taken.remove(row);
    changes.add(new Change(row, new byte[0]));
  }

  /** The prefixes of the next notes; none at the end. */
  List<byte[]> take() {
    List<byte[]> prefixes = new ArrayList<>();
    taken.clear();
    storage.scan(
        Layout.PURGE_NOTES,
        next,
        (row, _) -> {
          taken.add(row);
          prefixes.add(Arrays.copyOfRange(row, Layout.PURGE_NOTES.length, row.length));
          next = Layout.after(row);
          return prefixes.size() < MOST_TAKEN;
        });
    return prefixes;
  }

  /** For when those that were last taken have been rewritten. */
  List<Change> dropTaken() {
    return taken.stream().map(row -> new Change(row, null)).toList();
  }

  void rewind() {
    taken.clear();
    next = Layout.PURGE_NOTES;
  }
}
