package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;

/**
 * How many bytes a site may have asked for and not yet got. Nobody knows what its sources can send,
 * and all sites share them. So the window grows while answers meet no queue, and shrinks when they
 * do, as TCP's does. The backlog then stays in the {@link FetchQueue}, where a base layer can pass
 * it, and not in sockets, where it cannot.
 */
final class FillWindow {
  /** Sources that are short still show a queue only every few seconds. */
  static final long CROWDED_MS = 4_000;

  /** Answers are on the heap from their first byte until they are checked. */
  static final long MOST_BYTES = 128 << 20;

  /** In seconds of what a full site sends one viewer. */
  private static final double LEAST_S = 0.06;

  /** Two indexes. Neither they nor the cost of a request shrink with the byte scale. */
  private static final int SMALLEST_BYTES = 32 << 10;

  /** For each windowful that meets a queue. It is mild, since one base layer can make a queue. */
  private static final double NARROWING = 0.1;

  /** For each windowful that meets none, in seconds of the site's demand. */
  private static final double STEP_S = 0.01;

  /** Of the window. Any more, and sites that all lack much would keep a queue standing. */
  private static final double MOST_STEP = 0.4;

  /** So long after a queue, the window doubles with each windowful again. */
  private static final double CAUTION_MS = 6_000;

  /** A window that is not used proves nothing, so it returns to the first one at this pace. */
  private static final double FORGETTING_MS = 20_000;

  /** Of the rate. A showing fetches once a second. */
  private static final double SMOOTHING_MS = 2_000;

  /** A near source's answers take next to no time, which says nothing of its rate. */
  private static final double LEAST_FETCH_MS = 50;

  private static final int ANSWERS_REMEMBERED = 5;

  /**
   * One base layer with its index: the least with which a newcomer's first fetch is not held up.
   */
  private final double untriedBytes;

  private final double leastBytes;
  private final CacheTime time;
  private double firstBytes;
  private double bytes;
  private long flyingSharpBytes;
  private double demandBytesPerSecond;
  private double lateShare;
  private long usedAtMs;
  private long crowdedAtMs;
  private long halvedAtMs;

  private long countedAtMs;
  private long tickedAtMs;

  // Of sharp tiles lately: what has come, and for how long the window was in use, by the part that
  // was.
  private double cameBytes;
  private double busyMs;

  FillWindow(CacheLimits limits, CacheTime time) {
    this.time = time;
    double scale = limits.viewerBytesPerSecond() / FillPrice.USUAL_BYTES_PER_SECOND;
    untriedBytes =
        Math.max(SMALLEST_BYTES, SegmentIndex.BYTES + scale * Bitrates.FULL_SIZE.baseBytes());
    firstBytes = untriedBytes;
    leastBytes = Math.max(SMALLEST_BYTES, LEAST_S * limits.viewerBytesPerSecond());
    bytes = firstBytes;
    tickedAtMs = time.nowMs();
  }

  long bytes() {
    return (long) bytes;
  }

  /**
   * What a full window of sharp tiles brings. With few answers to go by, a fetch is taken to last
   * as given.
   */
  double bytesPerSecond(long unloadedFetchMs) {
    double guessed = Math.max(0, 1 - cameBytes / bytes);
    double measured = (cameBytes + guessed * bytes) / (busyMs + guessed * unloadedFetchMs + 1);
    return 1e3 * Math.min(measured, bytes / LEAST_FETCH_MS);
  }

  /** Whether answers have met a queue lately. */
  boolean isCrowded() {
    return time.nowMs() - crowdedAtMs < CROWDED_MS;
  }

  void inFlight(long baseBytes, long sharpBytes) {
    busyMs += Math.min(1, flyingSharpBytes / bytes) * (double) (time.nowMs() - countedAtMs);
    countedAtMs = time.nowMs();
    flyingSharpBytes = sharpBytes;
    usedAtMs = Math.max(baseBytes, sharpBytes) >= bytes / 2 ? time.nowMs() : usedAtMs;
  }

  /**
   * Takes in an answer.
   *
   * @param queued whether pings to its source show a queue
   * @param late whether it took longer than distance and reading explain. One answer that is late
   *     by itself has only met a lost packet
   */
  void answered(boolean sharp, long answerBytes, long askedAtMs, boolean queued, boolean late) {
    if (!sharp && queued && late && time.nowMs() - askedAtMs > Grid.SEGMENT_MS) {
      // A base layer has taken longer to fetch than to play, so there is no room for anything else.
      narrow(1);
    }
    cameBytes += sharp ? (double) answerBytes : 0;
    lateShare += ((late ? 1 : 0) - lateShare) / ANSWERS_REMEMBERED;
    boolean mostAreLate = late && lateShare > 0.5;
    double windowfuls = Math.min(1, answerBytes / bytes);
    if (mostAreLate && askedAtMs >= halvedAtMs) {
      // Lateness shows only a long queue, and only what was asked for since can show that it lasts.
      halvedAtMs = time.nowMs();
      narrow(0.5);
    } else if (queued) {
      narrow(NARROWING * windowfuls);
    } else if (!late && usedAtMs >= askedAtMs) {
      widen(windowfuls);
    }
  }

  /** Takes what the paths have been measured to take at once. */
  void measured(long widthBytes) {
    double latest = Math.max(untriedBytes, (double) widthBytes);
    bytes = latest > firstBytes && !isCrowded() ? Math.max(bytes, latest) : bytes;
    firstBytes = latest;
  }

  /** Takes what the site would buy in a second, at a price that is the same for all sites. */
  void tick(double demand) {
    demandBytesPerSecond = demand;

    double spanMs = (double) (time.nowMs() - tickedAtMs);
    if (usedAtMs < tickedAtMs) {
      bytes += (firstBytes - bytes) * Math.min(1, spanMs / FORGETTING_MS);
    }
    cameBytes *= Math.exp(-spanMs / SMOOTHING_MS);
    busyMs *= Math.exp(-spanMs / SMOOTHING_MS);
    tickedAtMs = time.nowMs();
  }

  private void narrow(double share) {
    crowdedAtMs = time.nowMs();
    bytes = Math.max(leastBytes, bytes * (1 - share));
  }

  /** A step that goes by demand, against a loss that goes by size, gives sites like prices. */
  private void widen(double windowfuls) {
    double boldness = Math.pow(Math.min(1, (time.nowMs() - crowdedAtMs) / CAUTION_MS), 2);
    double step = Math.min(MOST_STEP * bytes, STEP_S * demandBytesPerSecond);
    double growth = Math.max(boldness * bytes, step);
    bytes = Math.min((double) MOST_BYTES, bytes + growth * windowfuls);
    // With no queue in sight, a wider window brings more at once.
    busyMs /= 1 + boldness * windowfuls;
  }
}
