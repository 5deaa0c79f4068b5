package com.lumendome.edge.cache.machine.source;

import com.lumendome.transport.pacing.SourceLoad;

/**
 * Tells the three reasons for a slow answer apart. Pings show the distance and any queue on the
 * path. What fetches take beyond that is the source's own reading, which is no sign of overload: a
 * bucket takes 30 to 200 ms however little it is asked.
 */
public final class SourceDelay {
  /** Of TCP's slow start, for a base layer on a connection that has been idle. */
  static final int ROUND_TRIPS_A_FETCH = 4;

  /** What a fetch of large tiles takes on a new connection. */
  public static final int COLD_ROUND_TRIPS = 10;

  /** Twice a slow bucket's. A source that takes longer has a queue of its own. */
  public static final long LONGEST_READ_MS = 400;

  /** A source that was once slow to answer must not make every later wait endless. */
  private static final long LONGEST_ROUND_TRIP_MS = 500;

  /** The round trip is the least of one or two periods of this length. */
  private static final long PERIOD_MS = 15_000;

  /** A ping that takes this much longer than the least has met a queue, and not just jitter. */
  static final long QUEUE_MS = 50;

  private static final double READ_WEIGHT = 0.25;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private long periodEndsAtMs;
  private long leastMs = UNKNOWN;
  private long earlierLeastMs = UNKNOWN;
  private long earlierPingMs;
  private long latestPingMs;

  private long pingOutSinceMs = UNKNOWN;
  private double readMs;
  private long queuedAtMs;
  private SourceLoad load = SourceLoad.UNKNOWN;
  private long busyAtMs;

  /** What it last said of its own queue. */
  public SourceLoad load() {
    return load;
  }

  void told(SourceLoad latest, long nowMs) {
    load = latest;
    busyAtMs = latest.price() > 0 || latest.backlogMs() > QUEUE_MS ? nowMs : busyAtMs;
  }

  /** Whether it has said since then that its link is full. */
  public boolean wasBusySince(long atMs) {
    return busyAtMs >= atMs;
  }

  /** 0 until the source has answered. */
  public long roundTripMs() {
    return leastMs == UNKNOWN
        ? 0
        : Math.min(Math.min(leastMs, earlierLeastMs), LONGEST_ROUND_TRIP_MS);
  }

  long readMs() {
    return (long) readMs;
  }

  /** Whether two pings in a row are late. One alone may have been lost, or short of CPU. */
  public boolean isQueued(long nowMs) {
    return isLate(latestPingMs) && isLate(Math.max(earlierPingMs, nowMs - pingOutSinceMs));
  }

  /** Whether the latest ping is late, so that the next will tell. */
  public boolean mayBeQueued(long nowMs) {
    return isLate(Math.max(latestPingMs, nowMs - pingOutSinceMs));
  }

  private boolean isLate(long tookMs) {
    return tookMs > roundTripMs() + QUEUE_MS;
  }

  /** Whether an answer can have met a queue. One that is prompt shows that pings are wrong. */
  public boolean isSlow(long askedAtMs, long nowMs) {
    return isLate(nowMs - askedAtMs);
  }

  /** Whether a ping that was answered has met a queue since then. */
  public boolean wasQueuedSince(long atMs) {
    return queuedAtMs >= atMs;
  }

  void pingSent(long nowMs) {
    pingOutSinceMs = nowMs;
  }

  void pingEnded(boolean answered, long askedAtMs, long nowMs) {
    pingOutSinceMs = UNKNOWN;
    earlierPingMs = latestPingMs;
    latestPingMs = nowMs - askedAtMs;
    if (answered) {
      measure(latestPingMs, nowMs);
      queuedAtMs = isQueued(nowMs) ? nowMs : queuedAtMs;
    }
  }

  public void baseCame(long askedAtMs, long nowMs) {
    measure(nowMs - askedAtMs, nowMs);
    if (!isQueued(nowMs)) {
      long ownMs = nowMs - askedAtMs - ROUND_TRIPS_A_FETCH * roundTripMs();
      readMs += READ_WEIGHT * (Math.clamp(ownMs, 0, LONGEST_READ_MS) - readMs);
    }
  }

  private void measure(long tookMs, long nowMs) {
    if (nowMs >= periodEndsAtMs) {
      periodEndsAtMs = nowMs + PERIOD_MS;
      earlierLeastMs = leastMs;
      leastMs = UNKNOWN;
    }
    leastMs = Math.min(leastMs, tookMs);
  }
}
