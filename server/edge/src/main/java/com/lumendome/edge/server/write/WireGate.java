package com.lumendome.edge.server.write;

import com.lumendome.edge.site.link.WirePlan;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds all the network threads together to the link's rate. The plan of writes does that while
 * they are punctual; this keeps threads that were held up from catching up all at once. Any thread
 * may use it. See journal/write-path.md.
 */
final class WireGate {
  /** So much lateness is made up at once. It adds 3% to 100 ms, and fits a 10 ms queue. */
  static final long CREDIT_US = 3_000;

  private volatile double nsAByte;

  /** When the link will have carried all that was written. */
  private final AtomicLong freeAtNs = new AtomicLong(Long.MIN_VALUE);

  private volatile long shutAtUs = Long.MIN_VALUE;

  WireGate(double wireBytesPerSecond) {
    resize(wireBytesPerSecond);
  }

  void resize(double wireBytesPerSecond) {
    nsAByte = WirePlan.WIRE_FACTOR * 1e9 / wireBytesPerSecond;
  }

  /** Whether a burst may be written now. If so it is counted, and if not see {@link #opensAtUs}. */
  boolean pass(int bytes, long nowUs) {
    long takesNs = (long) (bytes * nsAByte);
    for (long free = freeAtNs.get(); free <= nowUs * 1_000; free = freeAtNs.get()) {
      if (freeAtNs.compareAndSet(free, Math.max(free, (nowUs - CREDIT_US) * 1_000) + takesNs)) {
        return true;
      }
    }
    shutAtUs = nowUs;
    return false;
  }

  long opensAtUs() {
    return Math.ceilDiv(freeAtNs.get(), 1_000);
  }

  /** Whether it has held a burst back since this time. */
  boolean shutSince(long sinceUs) {
    return shutAtUs >= sinceUs;
  }
}
