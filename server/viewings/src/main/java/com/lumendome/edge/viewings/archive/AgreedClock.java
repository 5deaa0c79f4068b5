package com.lumendome.edge.viewings.archive;

import com.lumendome.traces.wire.ClockReading;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time by which records are dated and expire: the median of this machine's clock and the trace
 * stores', carried forward on the monotonic clock. No one wrong clock moves it. Any thread may call
 * it.
 */
public final class AgreedClock implements InstantSource {
  /** This close, the machine's own clock is used, since it lacks the jitter of the network. */
  private static final long CLOSE_MS = 2_000;

  private final InstantSource own;
  private final LongSupplier monotonicUs;

  /** From the monotonic clock. Null until the stores have been heard. */
  private volatile @Nullable Long offsetMs;

  /** By boot, how far each store's monotonic clock led this one when it was last heard. */
  private volatile Map<Long, Long> leadsMs = Map.of();

  public AgreedClock(InstantSource own, LongSupplier monotonicUs) {
    this.own = own;
    this.monotonicUs = monotonicUs;
  }

  /** Turns a time that has just been read into something that keeps. */
  public long offsetOf(long wallMs) {
    return wallMs - monotonicUs.getAsLong() / 1_000;
  }

  public void agreeWith(List<Long> othersMs) {
    agreeWith(othersMs, Map.of());
  }

  /**
   * Both hold what {@link #offsetOf} returned: for wall clocks, and for each boot's monotonic one.
   */
  public void agreeWith(List<Long> othersMs, Map<Long, Long> uptimesMs) {
    leadsMs = Map.copyOf(uptimesMs);
    List<Long> all =
        Stream.concat(othersMs.stream(), Stream.of(offsetOf(own.millis()))).sorted().toList();
    offsetMs = all.get((all.size() - 1) / 2);
  }

  /** This time, and the monotonic clock of this machine. */
  ClockReading reading(long boot) {
    return reading(boot, 0);
  }

  /** This time, and the monotonic clocks of the stores' machines. */
  List<ClockReading> witnesses() {
    return leadsMs.entrySet().stream().map(it -> reading(it.getKey(), it.getValue())).toList();
  }

  private ClockReading reading(long boot, long leadMs) {
    return new ClockReading(
        millis(), boot, monotonicUs.getAsLong() / 1_000 + leadMs, ClockReading.FOR_EVER);
  }

  /** Until it is, the time is this machine's word alone. */
  public boolean isAgreed() {
    return offsetMs != null;
  }

  @Override
  public Instant instant() {
    Long agreedMs = offsetMs;
    long ownMs = own.millis();
    long errorMs = agreedMs == null ? 0 : offsetOf(ownMs) - agreedMs;
    return Instant.ofEpochMilli(Math.abs(errorMs) < CLOSE_MS ? ownMs : ownMs - errorMs);
  }
}
