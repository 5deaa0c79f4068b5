package com.lumendome.lab.report;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How often each whole number occurred. A fleet has thousands of these, each with few distinct
 * values, and an HdrHistogram that is precise enough for dB takes megabytes or is slow to merge.
 */
public final class Distribution {
  private static final long LATENCY_STEP_US = 100;

  private SortedMap<Long, Long> counts = new TreeMap<>();

  public void record(long value) {
    counts.merge(value, 1L, Long::sum);
  }

  /** Records a latency, rounded up to 0.1 ms. */
  void recordUs(long latencyUs) {
    record(Math.ceilDiv(Math.max(0, latencyUs), LATENCY_STEP_US) * LATENCY_STEP_US);
  }

  public void add(Distribution other) {
    other.counts.forEach((value, count) -> counts.merge(value, count, Long::sum));
  }

  public long count() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The least value that this percentage of the values does not exceed. */
  long at(double percentile) {
    double left = count() * percentile / 100;
    for (Map.Entry<Long, Long> entry : counts.entrySet()) {
      left -= entry.getValue().doubleValue();
      if (left <= 0) {
        return entry.getKey();
      }
    }
    return counts.lastKey();
  }

  /** The mean of the lowest values. The one on the boundary counts in part. */
  public double meanOfLowest(double share) {
    double wanted = count() * share;
    double left = wanted;
    double sum = 0;
    for (Map.Entry<Long, Long> entry : counts.entrySet()) {
      double taken = Math.min(left, entry.getValue().doubleValue());
      sum += taken * entry.getKey().doubleValue();
      left -= taken;
    }
    return sum / wanted;
  }

  /** Of the latencies. Null if there are none. */
  @Nullable Percentiles inMs() {
    return counts.isEmpty() ? null : Percentiles.ofUs(at(50), at(99), at(100));
  }
}
