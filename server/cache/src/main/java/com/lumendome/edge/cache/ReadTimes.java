package com.lumendome.edge.cache;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times one disk's reads from when a thread begins them. A read's whole wait would not do: at a
 * site that is short of CPU it is long too, and fetching in its place would take still more CPU.
 */
final class ReadTimes {
  /** Any solid-state disk that has time to spare reads a burst in less. */
  private static final long QUICK_US = 5_000;

  private static final long STUCK_US = 100_000;

  /** The share of quick reads is that of about the last so many. */
  private static final double MEMORY_READS = 16;

  private static final long IDLE = Long.MAX_VALUE;

  private final Map<Thread, AtomicLong> begunAtUs = new ConcurrentHashMap<>();

  /** A race loses one read's say. */
  private volatile double quickShare = 1;

  /** For the calling thread. */
  void begin(long nowUs) {
    ownStart().set(nowUs);
  }

  void end(long nowUs) {
    boolean quick = nowUs - ownStart().getAndSet(IDLE) < QUICK_US;
    double share = quickShare;
    quickShare = share + ((quick ? 1 : 0) - share) / MEMORY_READS;
  }

  /** Whether most reads are quick, and none is stuck. */
  boolean areQuick(long nowUs) {
    return quickShare > 0.5
        && begunAtUs.values().stream().allMatch(atUs -> atUs.get() > nowUs - STUCK_US);
  }

  private AtomicLong ownStart() {
    return begunAtUs.computeIfAbsent(Thread.currentThread(), _ -> new AtomicLong(IDLE));
  }
}
