package com.lumendome.edge.server.tick;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** Measures the CPU of the threads that serve a site's viewers. */
public final class ServingCores {
  /** Four ticks, so that a rush is judged before it has lasted. */
  private static final long EVERY_US = 100_000;

  private final ThreadMXBean jvm = ManagementFactory.getThreadMXBean();
  private final Set<Long> threadIds = new CopyOnWriteArraySet<>();
  private long readAtUs = Long.MIN_VALUE / 2;
  private long usedNs;
  private double cores;

  /** From now on the calling thread counts. */
  public void includeThisThread() {
    threadIds.add(Thread.currentThread().threadId());
  }

  /** How many cores they have used lately. The site's thread asks, and counts too. */
  double inUse(long nowUs) {
    if (nowUs - readAtUs >= EVERY_US) {
      includeThisThread();
      long latestNs = threadIds.stream().mapToLong(jvm::getThreadCpuTime).sum();
      cores = (latestNs - usedNs) / 1e3 / (nowUs - readAtUs);
      usedNs = latestNs;
      readAtUs = nowUs;
    }
    return cores;
  }
}
