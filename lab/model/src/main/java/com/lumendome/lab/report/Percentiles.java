package com.lumendome.lab.report;

import com.lumendome.media.Decimals;

/** A latency's median, 99th percentile and maximum, in milliseconds. */
public record Percentiles(double p50, double p99, double max) {
  public static Percentiles ofUs(long p50Us, long p99Us, long maxUs) {
    return new Percentiles(ms(p50Us), ms(p99Us), ms(maxUs));
  }

  Percentiles orLonger(Percentiles other) {
    return new Percentiles(
        Math.max(p50, other.p50), Math.max(p99, other.p99), Math.max(max, other.max));
  }

  private static double ms(long us) {
    return Decimals.rounded(us / 1e3, 2);
  }
}
