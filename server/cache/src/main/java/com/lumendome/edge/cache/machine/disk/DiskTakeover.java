package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.Waiter;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Moves the files of releases up to 0.5.0 into extents, one at a time. They are read where they are
 * until then, so nothing waits for this.
 */
final class DiskTakeover {
  /** Between looks for more, and after a failure. */
  private static final long REST_MS = 60_000;

  private final Queue<ExtentName> stretches = new ArrayDeque<>();
  private final DiskContents contents;
  private final DiskWriter writer;
  private final CacheTime time;
  private long nextAtMs;

  DiskTakeover(DiskContents contents, DiskWriter writer, CacheTime time) {
    this.contents = contents;
    this.writer = writer;
    this.time = time;
  }

  void tick() {
    if (time.nowMs() < nextAtMs || !contents.isSurveyed()) {
      return;
    }
    nextAtMs = time.nowMs() + REST_MS;
    DiskLedger ledger = contents.ledger;
    if (stretches.isEmpty()) {
      ledger.shows().stream()
          .flatMap(show -> ledger.extentsOf(show).stream())
          .map(Extent::name)
          .filter(name -> name.kind() == ExtentName.Kind.SEGMENT_FILES)
          .forEach(stretches::add);
    }
    for (; !stretches.isEmpty(); stretches.remove()) {
      Extent files = ledger.find(stretches.element());
      if (files != null && files.filled() != 0) {
        convertFirst(files);
        return;
      }
    }
  }

  private void convertFirst(Extent files) {
    nextAtMs = Long.MAX_VALUE;
    writer.convert(
        files.name().segment(Integer.numberOfTrailingZeros(files.filled())),
        files.bytes() / Integer.bitCount(files.filled()),
        new Waiter<>(
            _ -> nextAtMs = 0,
            _ -> {
              stretches.remove();
              nextAtMs = time.nowMs() + REST_MS;
            }));
  }
}
