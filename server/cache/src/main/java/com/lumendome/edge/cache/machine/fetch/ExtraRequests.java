package com.lumendome.edge.cache.machine.fetch;

/**
 * Bounds the requests that wait for no room in the {@link FillWindow}: a fetch's second and later
 * ones, and those that outlast it. Each holds heap until it ends, and when every source is slow, a
 * copy for each of them would exhaust the heap and make them slower still.
 */
final class ExtraRequests {
  /** What 2,000 viewers who join at once can lose to a dead origin before it is known to be. */
  private static final long MOST_BASE_BYTES = 96 << 20;

  private static final long MOST_SHARP_BYTES = 16 << 20;

  /** A second source helps if the first is dead. If both are slow, so is the third. */
  private static final int MOST_SHARP_REQUESTS = 2;

  private long baseBytes;
  private long sharpBytes;

  /** Whether a fetch with so many unanswered requests may make another. */
  boolean allows(Fetch<?> fetch, boolean urgent, int unanswered) {
    if (unanswered == 0) {
      return true;
    }
    return fetch.sharp
        ? unanswered < MOST_SHARP_REQUESTS && sharpBytes < MOST_SHARP_BYTES
        : baseBytes < MOST_BASE_BYTES / (urgent ? 1 : 2);
  }

  /** A fetch that the disk wins leaves its only request behind, so the bound can be passed. */
  boolean allowsSharpFetches() {
    return sharpBytes < 2 * MOST_SHARP_BYTES;
  }

  /** {@code requests} is negative for those that have ended. */
  void add(Fetch<?> fetch, int requests) {
    if (fetch.sharp) {
      sharpBytes += (long) requests * fetch.bytes;
    } else {
      baseBytes += (long) requests * fetch.bytes;
    }
  }
}
