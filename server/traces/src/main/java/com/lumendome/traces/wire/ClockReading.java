package com.lumendome.traces.wire;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * What a store's wall clock and cluster file say, in ms since 1970.
 *
 * @param cutoffMs traces from before this are due; {@link #NEVER} if they are kept for ever
 */
public record ClockReading(long nowMs, long cutoffMs) {
  public static final long NEVER = Long.MIN_VALUE;

  /** Of a store that has not looked yet, or is of an earlier version. */
  public static final ClockReading NONE = new ClockReading(NEVER, NEVER);

  public static ClockReading of(Instant now, Optional<Duration> keep) {
    return new ClockReading(
        now.toEpochMilli(), keep.map(time -> now.minus(time).toEpochMilli()).orElse(NEVER));
  }

  public Optional<Duration> keep() {
    return cutoffMs == NEVER ? Optional.empty() : Optional.of(Duration.ofMillis(nowMs - cutoffMs));
  }
}
