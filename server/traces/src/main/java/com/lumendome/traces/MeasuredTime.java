package com.lumendome.traces;

import com.lumendome.host.files.Boot;
import com.lumendome.traces.wire.ClockReading;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time by which one disk's chunks or viewing records age. It begins at the wall clock, and from
 * then on passes only as a monotonic clock measures it, so no wall clock can make a chunk older
 * than it is.
 *
 * <p>A stop is measured by its own machine, or by that of any store it hears, that has not rebooted
 * meanwhile. If all have, its length cannot be known, and it does not count.
 */
public final class MeasuredTime {
  /** The wall clock bounds each step too, in case a machine's snapshot is resumed elsewhere. */
  private static final long WALL_SLACK_MS = 1_000;

  private static final int MOST_BOOTS = 8;

  /** One moment on this time, on the wall clock, and on the monotonic clock of each boot. */
  private record Moment(long measuredMs, long wallMs, Map<Long, Long> uptimesMs) {
    long carriedTo(long nowWallMs, ClockReading witness) {
      long passedMs =
          witness.uptimeMs() - uptimesMs.getOrDefault(witness.boot(), witness.uptimeMs());
      return measuredMs + Math.clamp(passedMs, 0, Math.max(0, nowWallMs - wallMs) + WALL_SLACK_MS);
    }
  }

  /** What the last process saved. It may move the time on only until something is dated. */
  private @Nullable Moment beforeStop;

  private ClockReading own = ClockReading.NONE;

  /** How far each peer's monotonic clock led this time. Its machine may run on after it stops. */
  private final LinkedHashMap<Long, Long> leadsMs = new LinkedHashMap<>();

  private long nowMs;

  /** Goes on from what {@link #save} returned, if anything. */
  public MeasuredTime(byte @Nullable [] saved) {
    if (saved != null) {
      ByteBuffer in = ByteBuffer.wrap(saved);
      beforeStop = new Moment(in.getLong(), in.getLong(), new HashMap<>());
      while (in.hasRemaining()) {
        beforeStop.uptimesMs().put(in.getLong(), in.getLong());
      }
    }
  }

  /** The later of two results of {@link #save}. */
  public static byte @Nullable [] later(byte @Nullable [] one, byte @Nullable [] other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return ByteBuffer.wrap(one).getLong() >= ByteBuffer.wrap(other).getLong() ? one : other;
  }

  /** Stands for this boot of this machine. */
  public static long thisBoot() {
    return StoreGroups.hash(Boot.id());
  }

  public void advance(ClockReading reading) {
    if (isKnown()) {
      nowMs =
          new Moment(nowMs, own.wallMs(), Map.of(own.boot(), own.uptimeMs()))
              .carriedTo(reading.wallMs(), reading);
    } else {
      nowMs =
          beforeStop == null ? reading.wallMs() : beforeStop.carriedTo(reading.wallMs(), reading);
    }
    own = reading;
  }

  /** Takes the readings of the peers that answer now. */
  public void compare(List<ClockReading> readings) {
    if (beforeStop != null) {
      for (ClockReading peer : readings) {
        nowMs = Math.max(nowMs, beforeStop.carriedTo(own.wallMs(), peer));
      }
    }
    readings.forEach(peer -> leadsMs.putLast(peer.boot(), peer.uptimeMs() - nowMs));
    while (leadsMs.size() > MOST_BOOTS) {
      leadsMs.pollFirstEntry();
    }
  }

  public boolean isKnown() {
    return !own.equals(ClockReading.NONE);
  }

  public ClockReading reading() {
    return own;
  }

  public long nowMs() {
    return nowMs;
  }

  /** To be written together with whatever is dated by this time. */
  public byte[] save() {
    beforeStop = null;
    ByteBuffer out = ByteBuffer.allocate(16 * (2 + leadsMs.size()));
    out.putLong(nowMs).putLong(own.wallMs());
    leadsMs.forEach((boot, leadMs) -> out.putLong(boot).putLong(nowMs + leadMs));
    return out.putLong(own.boot()).putLong(own.uptimeMs()).array();
  }
}
