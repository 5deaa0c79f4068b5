package com.lumendome.edge.site.link;

import java.util.ArrayList;
import java.util.List;

/**
 * How long the queue is on each viewer's path. TCP shows only how far a round trip is above the
 * least that its connection has had, so one that began behind a standing queue cannot see that
 * queue. It is told of it by the older paths. See journal/bugs/standing-queue-goes-unseen.md.
 */
final class PathQueues {
  /** Of mobile links, three in four may have a queue of their own. */
  private static final int SHARED_QUANTILE = 4;

  /** A queue on fewer paths may be their own by chance. */
  private static final int LEAST_PATHS = 4;

  /** Less is the usual wavering, which would add up from each audience to the next. */
  private static final long LEAST_SHARED_US = 20_000;

  /** A queue that grows or overflows shows by itself sooner, and what is inferred is less sure. */
  private static final int STANDING_ROUNDS = 5;

  private static final long UNKNOWN = Long.MAX_VALUE;

  /** One connection's round trip with no queue. */
  static final class Baseline {
    private long roundTripUs = UNKNOWN;
  }

  record Reading(Baseline baseline, TcpState tcp) {
    private long queueUs() {
      baseline.roundTripUs = Math.min(baseline.roundTripUs, tcp.leastRoundTripUs());
      return tcp.roundTripUs() - baseline.roundTripUs;
    }

    private long seenQueueUs() {
      return tcp.roundTripUs() - tcp.leastRoundTripUs();
    }
  }

  /** No newcomer is taken to be nearer than the nearest viewer so far. */
  private long nearestUs = UNKNOWN;

  private long sharedBeforeUs;
  private long stoodRounds;

  /** Takes one round's readings, and returns how many show a longer queue than this. */
  int countOver(long queueUs, List<Reading> readings) {
    List<Long> older = new ArrayList<>(readings.size());
    for (Reading path : readings) {
      nearestUs = Math.min(nearestUs, path.tcp.leastRoundTripUs());
      if (path.baseline.roundTripUs != UNKNOWN) {
        older.add(path.queueUs());
      }
    }
    // A newcomer's least round trip is older than its first reading, and the queue may have grown.
    long sharedNowUs = sharedUs(older);
    long sharedUs = Math.min(sharedNowUs, sharedBeforeUs);
    sharedBeforeUs = sharedNowUs;
    stoodRounds = sharedNowUs > 0 ? stoodRounds + 1 : 0;
    int count = 0;
    for (Reading path : readings) {
      if (path.baseline.roundTripUs == UNKNOWN) {
        path.baseline.roundTripUs = Math.max(nearestUs, path.tcp.leastRoundTripUs() - sharedUs);
      }
      long shownUs = stoodRounds >= STANDING_ROUNDS ? path.queueUs() : path.seenQueueUs();
      count += shownUs > queueUs ? 1 : 0;
    }
    return count;
  }

  /**
   * Has each path forget what the others told it, and counts the same round again. No time passes.
   */
  static int recountAlone(long queueUs, List<Reading> readings) {
    int count = 0;
    for (Reading path : readings) {
      path.baseline.roundTripUs = path.tcp.leastRoundTripUs();
      count += path.seenQueueUs() > queueUs ? 1 : 0;
    }
    return count;
  }

  private static long sharedUs(List<Long> queuesUs) {
    if (queuesUs.size() < LEAST_PATHS) {
      return 0;
    }
    queuesUs.sort(null);
    long sharedUs = queuesUs.get((queuesUs.size() - 1) / SHARED_QUANTILE);
    return sharedUs < LEAST_SHARED_US ? 0 : sharedUs;
  }
}
