package com.lumendome.check;

import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Spans;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * The trace of a viewer's own link, if it has one, and what that allows. Times are the player's.
 */
final class LinkRates {
  /** One segment's base layer on the wire. It and the rates are before the byte scale. */
  private static final double BASE_MBIT = 1.263;

  private static final double USABLE_SHARE = 0.75;

  /** A player holds ten segments, the one on screen among them. */
  private static final int BUFFER_SEGMENTS = 9;

  private static final long SEGMENT_US = 1_000_000;

  /** A shorter spell leaves time to resume. */
  private static final long OUTAGE_US = 1_000_000;

  private final TreeMap<Long, Double> mbps = new TreeMap<>();

  /** Reads the rest of a {@code rate} line. */
  void add(long fromUs, Cursor in) {
    mbps.put(fromUs, in.decimal());
  }

  boolean given() {
    return !mbps.isEmpty();
  }

  /**
   * Whether the link could have carried the last of a run of base layers by its deadline. They are
   * due a second apart, and none may come before {@code fromUs} or before the buffer has room.
   */
  boolean allow(long fromUs, int segments, long dueUs) {
    if (!given()) {
      return true;
    }
    // Whatever segment the link last had to wait for, it must carry all from that one on.
    for (int count = 1; count <= segments; count++) {
      long roomUs = dueUs - (count - 1 + BUFFER_SEGMENTS) * SEGMENT_US;
      if (USABLE_SHARE * megabits(Math.max(fromUs, roomUs), dueUs) < count * BASE_MBIT) {
        return false;
      }
    }
    return true;
  }

  /** The long spells below the base layer's rate, on another clock. */
  Spans outages(LongUnaryOperator clock) {
    Spans outages = Spans.NEVER;
    long sinceUs = FOREVER;
    for (Map.Entry<Long, Double> step : mbps.entrySet()) {
      long untilUs = Objects.requireNonNullElse(mbps.higherKey(step.getKey()), FOREVER);
      boolean poor = step.getValue() < Whereabouts.BASE_LINK_MBPS;
      sinceUs = poor ? Math.min(sinceUs, step.getKey()) : FOREVER;
      if (poor && untilUs - sinceUs >= OUTAGE_US) {
        outages = outages.or(Spans.of(clock.applyAsLong(sinceUs), clock.applyAsLong(untilUs)));
      }
    }
    return outages;
  }

  private double megabits(long fromUs, long untilUs) {
    double bits = 0;
    for (long atUs = Math.max(fromUs, mbps.firstKey()); atUs < untilUs; ) {
      long endUs = Math.min(untilUs, Objects.requireNonNullElse(mbps.higherKey(atUs), FOREVER));
      bits += Objects.requireNonNull(mbps.floorEntry(atUs)).getValue() * (endUs - atUs);
      atUs = endUs;
    }
    return bits / 1e6;
  }
}
