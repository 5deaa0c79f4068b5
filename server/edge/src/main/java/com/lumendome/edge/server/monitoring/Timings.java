package com.lumendome.edge.server.monitoring;

import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Every duration of one kind since the start, to two digits. */
public final class Timings {
  private static final int RECENT = 40;

  private final Histogram micros = new Histogram(2);
  private final long[] recentUs = new long[RECENT];

  private int next;

  /** In milliseconds. */
  public record Summary(double p50, double p99, double max) {}

  public synchronized void add(long durationUs) {
    addRecent(durationUs);
    micros.recordValue(Math.max(0, durationUs));
  }

  /** Lets an older duration pass out of the recent ones, where there was nothing to time. */
  public synchronized void skip() {
    addRecent(0);
  }

  public synchronized double recentMaxMs() {
    return Arrays.stream(recentUs).max().orElseThrow() / 1e3;
  }

  /** Null if nothing has been timed. */
  public synchronized @Nullable Summary summary() {
    return micros.getTotalCount() == 0 ? null : new Summary(ms(50), ms(99), ms(100));
  }

  private void addRecent(long durationUs) {
    recentUs[next] = durationUs;
    next = (next + 1) % RECENT;
  }

  private double ms(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
