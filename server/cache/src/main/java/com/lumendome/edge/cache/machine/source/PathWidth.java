package com.lumendome.edge.cache.machine.source;

import static com.lumendome.edge.cache.machine.source.SourceDelay.QUEUE_MS;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.node.fill.SourceLoad;

/**
 * How many bytes an origin's path takes at once without a queue. It is measured before any viewer
 * comes, with ever longer trains of samples, so that a cold site is bold behind a wide path and
 * careful behind a narrow one.
 */
public final class PathWidth {
  /** Samples at once. The last train weighs what a base layer does. */
  private static final int[] TRAINS = {1, 3, 12};

  /** A shorter time is lost in the jitter of threads. */
  private static final long LEAST_MS = 3;

  /** A train may be late for want of CPU, so it is tried again, ever more rarely. */
  private static final long FIRST_RETRY_MS = 500;

  private static final long LONGEST_RETRY_MS = 240_000;

  private final Remote origin;
  private final SourcePort sources;
  private final CacheTime time;
  private int train;
  private int owed;
  private boolean whole;
  private long nextAtMs;
  private long retryMs = FIRST_RETRY_MS;
  private long bytes;
  private int failures;
  private long narrowAtMs;

  PathWidth(Remote origin, SourcePort sources, CacheTime time) {
    this.origin = origin;
    this.sources = sources;
    this.time = time;
  }

  long bytes() {
    return bytes;
  }

  /** Infinite, unless a train has met a queue again and again, and the last time since then. */
  double narrowBytesPerSecond(long sinceMs) {
    return failures > 1 && narrowAtMs >= sinceMs
        ? bytes * 1e3 / QUEUE_MS
        : Double.POSITIVE_INFINITY;
  }

  /** Samples may have been late for want of CPU, which a base layer that is quick shows. */
  public void answered(long answerBytes, long askedAtMs) {
    if (answerBytes >= SourceLoad.SAMPLE_BYTES && shownBytes(answerBytes, askedAtMs) > 2 * bytes) {
      narrowAtMs = 0;
    }
  }

  private long shownBytes(long cameBytes, long askedAtMs) {
    return cameBytes
        * QUEUE_MS
        / Math.max(LEAST_MS, time.nowMs() - askedAtMs - origin.delay.roundTripMs());
  }

  void tick(int idleConnections) {
    if (owed > 0
        || train == TRAINS.length
        || time.nowMs() < nextAtMs
        || idleConnections < TRAINS[train]
        || origin.connections > 0) {
      return;
    }
    long askedAtMs = time.nowMs();
    owed = TRAINS[train];
    whole = true;
    for (int i = 0; i < TRAINS[train]; i++) {
      sources.sample(origin.name, came -> take(came, askedAtMs));
    }
  }

  private void take(boolean came, long askedAtMs) {
    whole &= came;
    if (--owed > 0) {
      return;
    }
    long shownBytes =
        whole ? shownBytes((long) TRAINS[train] * SourceLoad.SAMPLE_BYTES, askedAtMs) : 0;
    // A longer train overrules a shorter, which an error in the round trip can make seem instant.
    bytes = failures == 0 ? shownBytes : Math.max(bytes, shownBytes);
    // The next train is sent only if it should meet no queue either.
    if (shownBytes
        >= (long) TRAINS[Math.min(train + 1, TRAINS.length - 1)] * SourceLoad.SAMPLE_BYTES) {
      train++;
      failures = 0;
    } else {
      nextAtMs = time.nowMs() + retryMs;
      retryMs = Math.min(LONGEST_RETRY_MS, 2 * retryMs);
      failures++;
      narrowAtMs = whole ? time.nowMs() : narrowAtMs;
    }
  }
}
