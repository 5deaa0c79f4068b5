package com.lumendome.edge.server;

import com.lumendome.node.Background;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Raises the size within which the collector keeps the heap, as the audience grows. Left to itself,
 * it would fill the whole heap with garbage even for three viewers. It never lowers it: a site that
 * has been full once will be full again.
 */
final class HeapTarget implements AutoCloseable {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long EVERY_MS = 200;

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ScheduledExecutorService timer = Background.timer("heap");
  private final IntSupplier wantedMb;
  private long targetBytes = Long.parseLong(jvm.getVMOption(OPTION).getValue());

  HeapTarget(IntSupplier wantedMb) {
    this.wantedMb = wantedMb;
    timer.scheduleWithFixedDelay(this::follow, 0, EVERY_MS, TimeUnit.MILLISECONDS);
  }

  private void follow() {
    long wantedBytes = (long) wantedMb.getAsInt() << 20;
    if (wantedBytes > targetBytes) {
      targetBytes = wantedBytes;
      jvm.setVMOption(OPTION, Long.toString(wantedBytes));
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
