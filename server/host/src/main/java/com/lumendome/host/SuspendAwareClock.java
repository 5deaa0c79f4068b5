package com.lumendome.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The JVM's monotonic clock, plus the time that the machine has been suspended since this was made.
 * Linux stops that clock in a suspend, and a site would wake up counting seats that have lapsed.
 * Only the difference of Linux's two clocks is added, so a run on slowed clocks stays slowed.
 */
public final class SuspendAwareClock {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  public static final SuspendAwareClock SYSTEM =
      new SuspendAwareClock(
          System::nanoTime,
          System::currentTimeMillis,
          () -> read(CLOCK_MONOTONIC),
          () -> read(CLOCK_BOOTTIME));

  private final LongSupplier jvmNs;
  private final LongSupplier dateMs;
  private final LongSupplier awakeNs;
  private final LongSupplier sinceBootNs;
  private final long earlierSuspendsNs;
  private final AtomicLong suspendedNs = new AtomicLong();
  private volatile long lookedAtMs = Long.MIN_VALUE;

  SuspendAwareClock(
      LongSupplier jvmNs, LongSupplier dateMs, LongSupplier awakeNs, LongSupplier sinceBootNs) {
    this.jvmNs = jvmNs;
    this.dateMs = dateMs;
    this.awakeNs = awakeNs;
    this.sinceBootNs = sinceBootNs;
    long leastNs = Long.MAX_VALUE;
    // In this order a pause between the readings makes the difference too large, never too small.
    for (int attempt = 0; attempt < 8; attempt++) {
      long awake = awakeNs.getAsLong();
      leastNs = Math.min(leastNs, sinceBootNs.getAsLong() - awake);
    }
    earlierSuspendsNs = leastNs;
  }

  /**
   * The date runs on in a suspend, so there was none while it stands. It costs far less to read.
   */
  public long nowUs() {
    long atMs = dateMs.getAsLong();
    if (atMs != lookedAtMs) {
      lookForSuspend();
      lookedAtMs = atMs;
    }
    return (jvmNs.getAsLong() + suspendedNs.get()) / 1_000;
  }

  private void lookForSuspend() {
    // And in this order too small, so a pause of the thread is never taken for a suspend.
    long seenNs = sinceBootNs.getAsLong() - awakeNs.getAsLong() - earlierSuspendsNs;
    if (seenNs > suspendedNs.get()) {
      suspendedNs.accumulateAndGet(seenNs, Math::max);
    }
  }

  public long sinceBootMs() {
    return sinceBootNs.getAsLong() / 1_000_000;
  }

  private static long read(int clock) {
    long[] time = new long[2];
    try {
      int _ = (int) CLOCK_GETTIME.invokeExact(clock, MemorySegment.ofArray(time));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the clock", e);
    }
    return time[0] * 1_000_000_000 + time[1];
  }
}
