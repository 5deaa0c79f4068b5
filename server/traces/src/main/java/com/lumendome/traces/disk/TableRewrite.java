package com.lumendome.traces.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Has the engine write anew the files that hold some keys. It runs on a thread of its own. */
record TableRewrite(RocksDB db, StoreFolder folder, CompactRangeOptions options) {
  /** Each range costs whole tables at its ends, so it is cheaper to rewrite a gap up to this. */
  private static final long BRIDGED_BYTES = 2 * RocksEngine.TABLE_BYTES;

  /** Far longer than a compaction of the largest size takes. */
  private static final long MOST_WAIT_MS = 600_000;

  private static final long LOOK_MS = 20;

  /** The first flush ends the log, and the last one the manifest. Takes the prefixes in order. */
  void run(List<byte[]> prefixes) {
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      db.flush(flush);
      for (int i = 0; i < prefixes.size(); ) {
        byte[] from = prefixes.get(i);
        byte[] until = Layout.afterAll(from);
        for (; i < prefixes.size() && isNear(until, prefixes.get(i)); i++) {
          byte[] end = Layout.afterAll(prefixes.get(i));
          until = Arrays.compareUnsigned(end, until) > 0 ? end : until;
        }
        db.compactRange(db.getDefaultColumnFamily(), from, until, options);
      }
      awaitRemovalOfOldTables();
      db.delete(new byte[1]);
      db.flush(flush);
    } catch (RocksDBException | IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** Rows of different kinds share no table. */
  private boolean isNear(byte[] end, byte[] next) {
    if (Arrays.compareUnsigned(next, end) <= 0) {
      return true;
    }
    try (Slice from = new Slice(end);
        Slice until = new Slice(next)) {
      List<Range> gap = List.of(new Range(from, until));
      return end[0] == next[0]
          && db.getApproximateSizes(gap, SizeApproximationFlag.INCLUDE_FILES)[0] <= BRIDGED_BYTES;
    }
  }

  /**
   * A compaction elsewhere keeps every table that there was when it began, until it ends. A read
   * does too, and the engine does not look for old tables when that ends, so this makes it look.
   */
  private void awaitRemovalOfOldTables()
      throws RocksDBException, IOException, InterruptedException {
    List<Path> unlisted = new ArrayList<>(folder.tables());
    for (long waitedMs = 0; waitedMs < MOST_WAIT_MS && !options.canceled(); waitedMs += LOOK_MS) {
      Set<Path> live =
          db.getLiveFilesMetaData().stream()
              .map(table -> Path.of(table.fileName()).getFileName())
              .collect(Collectors.toSet());
      unlisted.removeIf(table -> live.contains(table.getFileName()) || !Files.exists(table));
      if (unlisted.isEmpty()) {
        return;
      }
      Thread.sleep(LOOK_MS);
      db.disableFileDeletions();
      db.enableFileDeletions();
    }
    throw new IOException("the engine has not removed " + unlisted);
  }
}
