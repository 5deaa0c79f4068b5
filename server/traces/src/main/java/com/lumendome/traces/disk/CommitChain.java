package com.lumendome.traces.disk;

import com.lumendome.traces.disk.Storage.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows whether writes are missing from the middle of a disk's history, as when old files were
 * copied over a folder and its newest log stayed. The engine replays such a log without complaint.
 *
 * <p>Each commit takes the numbered row of the one before away, and leaves its own. Row 0 stays. So
 * a lost commit leaves a row too many, and a lost beginning leaves no row 0.
 */
final class CommitChain {
  private final List<Long> found = new ArrayList<>();
  private long last;

  CommitChain(Storage storage) {
    storage.scan(
        Layout.COMMIT_LINKS,
        Layout.COMMIT_LINKS,
        (key, _) -> found.add(ByteBuffer.wrap(key).getLong(Layout.COMMIT_LINKS.length)));
    last = found.isEmpty() ? 0 : found.getLast();
  }

  boolean isBroken() {
    return !found.isEmpty() && (found.getFirst() != 0 || found.size() != 2);
  }

  /** What to write with the first changes after a sync. */
  List<Change> nextLink() {
    Change next = new Change(key(++last), new byte[0]);
    return List.of(new Change(key(last - 1), last == 1 ? new byte[0] : null), next);
  }

  private static byte[] key(long number) {
    return ByteBuffer.allocate(9).put(Layout.COMMIT_LINKS).putLong(number).array();
  }
}
