package com.lumendome.edge.server;

import com.lumendome.host.Background;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Grows the heap with the audience. The collector would fill a whole heap with garbage even for
 * three viewers, and grow a small one too late for a crowd. It never shrinks: a site that has been
 * full once will be full again. It finds nothing to do at an edge that began with its whole heap.
 */
final class HeapTarget implements AutoCloseable {
  private static final String FREE_PERCENT = "MinHeapFreeRatio";

  /** Each step takes a collection. */
  private static final double LEAST_STEP = 1.3;

  private static final long EVERY_MS = 200;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ScheduledExecutorService timer = Background.timer("heap");
  private final IntSupplier wantedMb;
  private long targetBytes;

  HeapTarget(IntSupplier wantedMb) {
    this.wantedMb = wantedMb;
    if (Boolean.parseBoolean(jvm.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
      timer.scheduleWithFixedDelay(this::follow, 0, EVERY_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** G1 takes no size while it runs, but after it has marked the heap it keeps a share free. */
  private void follow() {
    long wantedBytes = (long) wantedMb.getAsInt() << 20;
    Runtime heap = Runtime.getRuntime();
    if (wantedBytes > LEAST_STEP * Math.max(targetBytes, heap.totalMemory())) {
      targetBytes = wantedBytes;
      String usual = jvm.getVMOption(FREE_PERCENT).getValue();
      long keptPercent = Math.clamp(100 * keptBytes() / wantedBytes, 1, 100);
      jvm.setVMOption(FREE_PERCENT, Long.toString(100 - keptPercent));
      heap.gc();
      jvm.setVMOption(FREE_PERCENT, usual);
    }
  }

  private static long keptBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
