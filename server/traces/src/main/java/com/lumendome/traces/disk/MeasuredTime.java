package com.lumendome.traces.disk;

import com.lumendome.traces.wire.ClockReading;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time by which one disk's chunks age. It begins at the wall clock, and from then on passes
 * only as a monotonic clock measures it, so no wall clock can make a chunk older than it is.
 *
 * <p>A stop is measured by any machine of the group that has not rebooted meanwhile. If all have,
 * its length cannot be known, and it does not count.
 */
final class MeasuredTime {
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

  MeasuredTime(Storage storage) {
    byte[] saved = storage.get(Layout.TIME_KEY);
    if (saved != null) {
      ByteBuffer in = ByteBuffer.wrap(saved);
      beforeStop = new Moment(in.getLong(), in.getLong(), new HashMap<>());
      while (in.hasRemaining()) {
        beforeStop.uptimesMs().put(in.getLong(), in.getLong());
      }
    }
  }

  void advance(ClockReading reading) {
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
  void compare(List<ClockReading> readings) {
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

  boolean isKnown() {
    return !own.equals(ClockReading.NONE);
  }

  ClockReading reading() {
    return own;
  }

  long nowMs() {
    return nowMs;
  }

  /** To be written together with whatever is dated by this time. */
  Storage.Change save() {
    beforeStop = null;
    ByteBuffer out = ByteBuffer.allocate(16 * (2 + leadsMs.size()));
    out.putLong(nowMs).putLong(own.wallMs());
    leadsMs.forEach((boot, leadMs) -> out.putLong(boot).putLong(nowMs + leadMs));
    return new Storage.Change(
        Layout.TIME_KEY, out.putLong(own.boot()).putLong(own.uptimeMs()).array());
  }
}
