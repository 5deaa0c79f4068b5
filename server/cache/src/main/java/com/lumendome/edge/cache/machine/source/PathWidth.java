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
final class PathWidth {
  /** Samples at once. The last train weighs what a base layer does. */
  private static final int[] TRAINS = {1, 3, 12};

  /** A shorter time is lost in the jitter of threads. */
  private static final long LEAST_MS = 3;

  /** A train may be late for want of CPU, so it is tried again, ever more rarely. */
  private static final long FIRST_RETRY_MS = 1_000;

  private final Remote origin;
  private final SourcePort sources;
  private final CacheTime time;
  private int train;
  private int owed;
  private boolean whole;
  private long nextAtMs;
  private long retryMs = FIRST_RETRY_MS;
  private long bytes;

  PathWidth(Remote origin, SourcePort sources, CacheTime time) {
    this.origin = origin;
    this.sources = sources;
    this.time = time;
  }

  long bytes() {
    return bytes;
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
    long spreadMs = Math.max(LEAST_MS, time.nowMs() - askedAtMs - origin.delay.roundTripMs());
    long shownBytes =
        whole ? (long) TRAINS[train] * SourceLoad.SAMPLE_BYTES * QUEUE_MS / spreadMs : 0;
    bytes = Math.max(bytes, shownBytes);
    // The next train is sent only if it should meet no queue either.
    if (shownBytes
        >= (long) TRAINS[Math.min(train + 1, TRAINS.length - 1)] * SourceLoad.SAMPLE_BYTES) {
      train++;
    } else {
      nextAtMs = time.nowMs() + retryMs;
      retryMs *= 2;
    }
  }
}
