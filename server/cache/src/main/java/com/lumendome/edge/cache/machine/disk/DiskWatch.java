package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.PartHealth;

/** Tells the operator when a disk's reads, or its writes, keep failing or get no answer. */
final class DiskWatch {
  /** A disk that has work and finishes none of it for this long is hung, and not only slow. */
  private static final long HUNG_MS = 2_000;

  /**
   * While the cache's thread is held up for longer, so are the disk's, which is not their fault.
   */
  private static final long LONGEST_TICK_MS = 100;

  final PartHealth health;
  private final CacheTime time;
  private long tickedAtMs;
  private long silentMs;

  /** It was said not to answer. That ends when all its work is done. */
  private boolean hung;

  DiskWatch(String part, HealthPort port, CacheTime time) {
    this.time = time;
    health = new PartHealth(part, port, time);
    tickedAtMs = time.nowMs();
  }

  boolean isHung() {
    return hung;
  }

  void answered() {
    silentMs = 0;
  }

  void tick(boolean idle) {
    silentMs = idle ? 0 : silentMs + Math.min(time.nowMs() - tickedAtMs, LONGEST_TICK_MS);
    tickedAtMs = time.nowMs();
    health.tick();
    if (silentMs > HUNG_MS) {
      health.failed("the disk has not answered for " + silentMs / 1_000 + " s");
      hung = true;
    } else if (idle && hung) {
      hung = false;
      health.clear();
    }
  }
}
