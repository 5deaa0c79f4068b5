package com.lumendome.lab.sim.engine;

import java.util.random.RandomGenerator;

/** One machine's monotonic clock, which starts anywhere and runs a little fast or slow. */
public record NodeClock(long offsetUs, double drift) {
  private static final long MAX_OFFSET_US = 1_000_000_000_000L;
  private static final long MIN_OFFSET_US = 1_000_000_000;

  public static NodeClock random(RandomGenerator random, double maxDrift) {
    return new NodeClock(
        random.nextLong(MIN_OFFSET_US, MAX_OFFSET_US), maxDrift * random.nextDouble(-1, 1));
  }

  public long read(long trueUs) {
    return offsetUs + trueUs + (long) (trueUs * drift);
  }

  /** The true time that passes while this clock counts a span. */
  public long trueSpanUs(long spanUs) {
    return (long) Math.ceil(spanUs / (1 + drift));
  }
}
