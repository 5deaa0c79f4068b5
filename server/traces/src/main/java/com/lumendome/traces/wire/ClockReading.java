package com.lumendome.traces.wire;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * What a store's clocks and cluster file say.
 *
 * @param wallMs since 1970
 * @param boot a number that stands for one boot of one machine
 * @param uptimeMs that boot's monotonic clock
 * @param keepMs how long traces are kept, or {@link #FOR_EVER}
 */
public record ClockReading(long wallMs, long boot, long uptimeMs, long keepMs) {
  public static final long FOR_EVER = Long.MAX_VALUE;

  /** Of a store that has not looked yet, or is of an earlier version. */
  public static final ClockReading NONE = new ClockReading(Long.MIN_VALUE, 0, 0, FOR_EVER);

  public static ClockReading of(Instant wall, long boot, long uptimeMs, Optional<Duration> keep) {
    return new ClockReading(
        wall.toEpochMilli(), boot, uptimeMs, keep.map(Duration::toMillis).orElse(FOR_EVER));
  }

  public Optional<Duration> keep() {
    return keepMs == FOR_EVER ? Optional.empty() : Optional.of(Duration.ofMillis(keepMs));
  }
}
