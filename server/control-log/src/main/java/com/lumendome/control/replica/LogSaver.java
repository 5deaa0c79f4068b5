package com.lumendome.control.replica;

import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.wire.LogHost;
import com.lumendome.host.Causes;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a follower's copy on another thread, so that a slow or failed disk delays no change. */
final class LogSaver {
  private static final int RETRY_MS = 2_000;

  private final LogHost host;
  private final LogDisk disk;
  private final Supplier<LogHistory> history;

  /** The snapshot that the file begins with. Null if it must be written anew. */
  private @Nullable LogPosition base;

  private LogPosition saved = LogSnapshot.NONE.at();
  private boolean busy;
  private @Nullable String failure;

  LogSaver(LogHost host, LogDisk disk, Supplier<LogHistory> history) {
    this.host = host;
    this.disk = disk;
    this.history = history;
  }

  @Nullable String failure() {
    return failure;
  }

  void save() {
    LogHistory now = history.get();
    LogPosition start = now.snapshot().at();
    LogPosition last = now.last();
    if (busy || (last.equals(saved) && (base == null || start.equals(base)))) {
      return;
    }
    busy = true;
    host.offload(
            start.equals(base) && now.has(saved) ? appending(now, last.index()) : rewriting(now))
        .whenComplete(
            (_, failed) -> {
              failure = failed == null ? null : Causes.describe(failed);
              base = failed == null ? start : null;
              saved = failed == null ? last : LogSnapshot.NONE.at();
              host.after(failed == null ? 0 : RETRY_MS, this::resume);
            });
  }

  private LogHost.DiskWork appending(LogHistory now, long index) {
    List<LoggedChange> more = List.copyOf(now.between(saved.index(), index));
    return () -> {
      disk.append(more);
      disk.sync();
    };
  }

  private LogHost.DiskWork rewriting(LogHistory now) {
    LogHistory whole = now.copy();
    return () -> disk.rewrite(whole, 0);
  }

  private void resume() {
    busy = false;
    save();
  }
}
