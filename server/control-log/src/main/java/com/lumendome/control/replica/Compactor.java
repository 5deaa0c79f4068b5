package com.lumendome.control.replica;

import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.wire.LogHost;
import com.lumendome.host.Background;
import java.util.function.Predicate;

/** Writes one snapshot at a time on another thread, while the log's own goes on. */
final class Compactor {
  private final LogHost host;
  private final LogDisk disk;
  private boolean busy;

  Compactor(LogHost host, LogDisk disk) {
    this.host = host;
    this.disk = disk;
  }

  /**
   * Does nothing while another is under way.
   *
   * @param taker runs on the log's thread, and says whether it still has a use for the snapshot
   */
  void begin(ControlState state, Predicate<LogSnapshot> taker) {
    if (busy) {
      return;
    }
    busy = true;
    LogSnapshot.Unwritten taken = state.freeze();
    var writer = disk.newSnapshot(taken.at(), taken.members());
    host.aside(() -> taken.writeTo(writer))
        .thenAccept(
            snapshot -> {
              busy = false;
              if (!taker.test(snapshot)) {
                writer.abandon();
              }
            })
        .exceptionally(
            bug -> {
              Background.fail(bug);
              return null;
            });
  }
}
