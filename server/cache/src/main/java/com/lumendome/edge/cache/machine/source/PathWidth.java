package com.lumendome.edge.cache.machine.source;

import static com.lumendome.edge.cache.machine.source.SourceDelay.QUEUE_MS;
import static com.lumendome.transport.pacing.SourceLoad.SAMPLE_BYTES;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;

/**
 * How many bytes an origin's path takes at once without a queue. It is measured before any viewer
 * comes, with ever longer trains of samples, so that a cold site is bold behind a wide path and
 * careful behind a narrow one.
 *
 * <p>It keeps times and not verdicts, since the first round trips that a site measures are too long
 * and make any train seem instant.
 */
public final class PathWidth {
  /** Samples at once. The last train weighs what a base layer does. */
  private static final int[] TRAINS = {1, 3, 12};

  private static final int LAST = TRAINS.length - 1;

  /** A shorter time is lost in the jitter of threads. */
  private static final long LEAST_MS = 3;

  /** A train may be late for want of CPU, so it is tried again, ever more rarely. */
  private static final long FIRST_RETRY_MS = 500;

  private static final long LONGEST_RETRY_MS = 240_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final long[] leastTookMs = {NEVER, NEVER, NEVER};
  private final int[] arrivals = new int[TRAINS.length];
  private final Remote origin;
  private final SourcePort sources;
  private final CacheTime time;
  private int sent = -1;
  private int owed;
  private boolean whole;
  private long endedAtMs;
  private long retryMs = FIRST_RETRY_MS;
  private long measuredAtMs;

  PathWidth(Remote origin, SourcePort sources, CacheTime time) {
    this.origin = origin;
    this.sources = sources;
    this.time = time;
  }

  long bytes() {
    int train = longestWorthSending();
    return shownBy(arrivals[train] == 0 && train > 0 ? train - 1 : train);
  }

  /** Infinite, unless a train has met a queue again and again, and the last time since then. */
  double narrowBytesPerSecond(long sinceMs) {
    int train = longestWorthSending();
    return arrivals[train] > 1 && !hasPassed(train) && measuredAtMs >= sinceMs
        ? shownBy(train) * 1e3 / QUEUE_MS
        : Double.POSITIVE_INFINITY;
  }

  /** Samples may have been late for want of CPU, which a base layer that is quick shows. */
  public void answered(long answerBytes, long askedAtMs) {
    if (answerBytes >= SAMPLE_BYTES
        && shownBytes(answerBytes, time.nowMs() - askedAtMs) > 2 * bytes()) {
      measuredAtMs = 0;
    }
  }

  void tick(int idleConnections) {
    int train = longestWorthSending();
    boolean again = train == sent;
    if (owed > 0
        || hasPassed(train)
        || (again && time.nowMs() < endedAtMs + retryMs)
        || idleConnections < TRAINS[train]
        || origin.connections > 0) {
      return;
    }
    retryMs = again ? Math.min(LONGEST_RETRY_MS, 2 * retryMs) : retryMs;
    long askedAtMs = time.nowMs();
    sent = train;
    owed = TRAINS[train];
    whole = true;
    for (int i = 0; i < TRAINS[train]; i++) {
      sources.sample(origin.name, came -> take(came, askedAtMs));
    }
  }

  private void take(boolean came, long askedAtMs) {
    whole &= came;
    endedAtMs = time.nowMs();
    if (--owed == 0 && whole) {
      leastTookMs[sent] = Math.min(leastTookMs[sent], endedAtMs - askedAtMs);
      arrivals[sent]++;
      measuredAtMs = endedAtMs;
    }
  }

  private int longestWorthSending() {
    int train = 0;
    while (train < LAST && hasPassed(train)) {
      train++;
    }
    return train;
  }

  /** Whether the next train should meet no queue either. */
  private boolean hasPassed(int train) {
    return shownBy(train) >= (long) TRAINS[Math.min(train + 1, LAST)] * SAMPLE_BYTES;
  }

  private long shownBy(int train) {
    return shownBytes((long) TRAINS[train] * SAMPLE_BYTES, leastTookMs[train]);
  }

  private long shownBytes(long cameBytes, long tookMs) {
    return cameBytes * QUEUE_MS / Math.max(LEAST_MS, tookMs - origin.delay.roundTripMs());
  }
}
