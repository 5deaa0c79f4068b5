package com.lumendome.edge.cache;

import java.util.Arrays;
import java.util.function.DoubleSupplier;

/**
 * Fetches ahead of one show's playheads: the base layer far ahead of anyone, and every level just
 * ahead of a crowd. A lone viewer's sharp tiles come one by one, as the site expects them.
 */
final class ReadAhead {
  /** How long the base layer outlasts the loss of every source. */
  static final int BASE_SEGMENTS = 30;

  /** For each segment played. It spreads the cost of many viewers who join at different places. */
  private static final int BASE_STEP = 3;

  /** A whole segment weighs as much as what this many viewers of a full site are sent of it. */
  static final int CROWD = 32;

  /** The same, for viewers who are sent all that they want. */
  static final int LEAST_CROWD = 5;

  /** A crowd's first viewer is a segment ahead of its last, and bids for two more. */
  private static final int CROWD_SEGMENTS = 4;

  private static final int CROWD_WINDOW_S = 3;
  private static final int NEVER = Integer.MIN_VALUE / 2;

  private final CacheThread thread;
  private final Loader loader;
  private final DoubleSupplier shareBytesPerSecond;

  // For each segment. The cache's thread only.
  private final int[] baseReadAtS;
  private final int[] firstArrivalAtS;
  private final int[] arrivals;

  ReadAhead(int segments, CacheThread thread, Loader loader, DoubleSupplier shareBytesPerSecond) {
    this.shareBytesPerSecond = shareBytesPerSecond;
    this.thread = thread;
    this.loader = loader;
    baseReadAtS = new int[segments];
    firstArrivalAtS = new int[segments];
    arrivals = new int[segments];
    Arrays.fill(baseReadAtS, NEVER);
    Arrays.fill(firstArrivalAtS, NEVER);
  }

  void playing(CachedShow show, int segment) {
    thread.gather(
        () -> {
          int nowS = (int) (CacheThread.nowMs() / 1000);
          readBase(show, segment, nowS);
          readForCrowd(show, segment, nowS);
        });
  }

  private void readBase(CachedShow show, int from, int nowS) {
    int steps = BASE_STEP;
    for (int next = from; next <= from + BASE_SEGMENTS && show.has(next) && steps > 0; next++) {
      if (nowS - baseReadAtS[next] > 2 * BASE_SEGMENTS) {
        int segment = next;
        baseReadAtS[segment] = nowS;
        steps--;
        loader
            .segment(show, segment, Need.AHEAD)
            .thenCompose(loader::secureBase)
            .exceptionally(
                _ -> {
                  thread.after(Demand.RETRY_MS, () -> baseReadAtS[segment] = NEVER);
                  return null;
                });
      }
    }
  }

  /**
   * A crowd is sent as many bytes as a whole segment weighs. At real size it must also be large
   * enough to want most tiles; smaller tiles cost less than the requests that pick them out.
   */
  private int crowd(double byteScale) {
    double forBytes = Pieces.usualBytes(byteScale) / shareBytesPerSecond.getAsDouble();
    return Math.clamp(Math.round(Math.max(forBytes, CROWD * byteScale)), LEAST_CROWD, CROWD);
  }

  private void readForCrowd(CachedShow show, int from, int nowS) {
    if (nowS - firstArrivalAtS[from] > CROWD_WINDOW_S) {
      firstArrivalAtS[from] = nowS;
      arrivals[from] = 0;
    }
    if (++arrivals[from] < crowd(show.catalog().manifest().byteScale())) {
      return;
    }
    arrivals[from] = NEVER;
    for (int next = from; next < from + CROWD_SEGMENTS && show.has(next); next++) {
      loader
          .segment(show, next, Need.AHEAD)
          .thenAccept(segment -> loader.request(segment, Pieces.ALL, Need.AHEAD));
    }
  }
}
