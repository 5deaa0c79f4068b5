package com.lumendome.control.history;

import java.util.List;

/** One entry of the log. */
public record LoggedChange(long index, int term, LogChange change) {
  /** About what an entry costs besides its bytes, in memory or in a message. */
  private static final int OVERHEAD_BYTES = 128;

  /** As Base64, this many bytes and one more change fit the body of a request. */
  private static final int BATCH_BYTES = 384 << 10;

  public int size() {
    return OVERHEAD_BYTES + change.bytes().length;
  }

  /** As many of the first as fit one message. */
  public static List<LoggedChange> batch(List<LoggedChange> entries) {
    int count = 0;
    for (int bytes = 0; count < entries.size() && bytes < BATCH_BYTES; count++) {
      bytes += entries.get(count).size();
    }
    return List.copyOf(entries.subList(0, count));
  }
}
