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

  /** About what a fetch takes. It is the same at all sites, so that distance gives none an edge. */
  private static final double ROUND_MS = 200;

  /** For each round that meets a queue. It is mild, since one base layer can make a queue. */
  private static final double NARROWING = 0.1;

  /** For each round that meets none, in seconds of the site's demand. */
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

  /** What pings show of the path that an answer took. */
  enum Queue {
    NONE,
    SUSPECTED,
    SEEN
  }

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
  private long answeredAtMs;
  private long basesLateAtMs;
  private long cutOffAtMs;
  private double peakBytes;

  /**
   * What has come within {@link #LEAST_FETCH_MS} of being asked for, and so long ago. Near a source
   * little is in flight at once, yet the window limits the rate through the price.
   */
  private double justCameBytes;

  private long countedAtMs;
  private long tickedAtMs;

  // Of sharp tiles lately. By Little's law, the ratio of these is the time that a fetch takes.
  private double cameBytes;
  private double flownByteMs;

  FillWindow(CacheLimits limits, CacheTime time) {
    this.time = time;
    double scale = limits.viewerBytesPerSecond() / FillPrice.USUAL_BYTES_PER_SECOND;
    untriedBytes =
        Math.max(SMALLEST_BYTES, SegmentIndex.BYTES + scale * Bitrates.FULL_SIZE.baseBytes());
    firstBytes = untriedBytes;
    leastBytes = LEAST_S * limits.viewerBytesPerSecond();
    bytes = firstBytes;
    tickedAtMs = time.nowMs();
  }

  /** A smaller window holds only through the price. */
  long bytes() {
    return (long) Math.max(SMALLEST_BYTES, bytes);
  }

  /**
   * What a full window of sharp tiles brings. With few answers to go by, a fetch is taken to last
   * as given.
   */
  double bytesPerSecond(long unloadedFetchMs) {
    double guessedBytes = Math.max(0, bytes - cameBytes);
    double fetchMs = (flownByteMs + guessedBytes * unloadedFetchMs) / (cameBytes + guessedBytes);
    return 1e3 * bytes / Math.max(LEAST_FETCH_MS, fetchMs);
  }

  /** Whether answers have met a queue lately. */
  boolean isCrowded() {
    return time.nowMs() - crowdedAtMs < CROWDED_MS;
  }

  /**
   * Whether a crowd has made a base layer slower than it plays since then, which pings may not
   * show.
   */
  boolean wereBasesLateSince(long atMs) {
    return basesLateAtMs >= atMs;
  }

  /** Whether sharp tiles take about as little as they can. */
  boolean hasGivenWay() {
    return flyingSharpBytes == 0 || bytes < 2 * leastBytes;
  }

  void inFlight(long baseBytes, long sharpBytes) {
    flownByteMs += (double) flyingSharpBytes * (double) (time.nowMs() - countedAtMs);
    countedAtMs = time.nowMs();
    flyingSharpBytes = sharpBytes;
    peakBytes = Math.max(peakBytes, (double) sharpBytes);
    usedAtMs =
        Math.max((double) baseBytes, sharpBytes + justCameBytes) >= bytes / 2
            ? time.nowMs()
            : usedAtMs;
  }

  /**
   * Takes in an answer.
   *
   * @param late whether it took longer than distance and reading explain. One answer that is late
   *     by itself has only met a lost packet
   */
  void answered(boolean sharp, long answerBytes, long askedAtMs, Queue queue, boolean late) {
    if (askedAtMs <= cutOffAtMs) {
      return;
    }
    boolean queued = queue == Queue.SEEN;
    boolean slowerThanPlay = time.nowMs() - askedAtMs > Grid.SEGMENT_MS;
    if (!sharp && queued && late && slowerThanPlay) {
      // A base layer has taken longer to fetch than to play, so there is no room for anything else.
      narrow(sharp, 1);
    }
    cameBytes += sharp ? (double) answerBytes : 0;
    justCameBytes += sharp && time.nowMs() - askedAtMs < LEAST_FETCH_MS ? (double) answerBytes : 0;
    lateShare += ((late ? 1 : 0) - lateShare) / ANSWERS_REMEMBERED;
    boolean mostAreLate = late && lateShare > 0.5;
    basesLateAtMs = !sharp && slowerThanPlay && isCrowded() ? time.nowMs() : basesLateAtMs;
    // By time and not by bytes, or each base layer would count as a whole round of a small window.
    double rounds = Math.min(1, (time.nowMs() - answeredAtMs) / ROUND_MS);
    answeredAtMs = time.nowMs();
    if (mostAreLate && askedAtMs >= halvedAtMs) {
      // Lateness shows only a long queue, and only what was asked for since can show that it lasts.
      halvedAtMs = time.nowMs();
      narrow(sharp, 0.5);
    } else if (queued) {
      narrow(sharp, NARROWING * rounds);
    } else if (queue == Queue.NONE && !late && usedAtMs >= askedAtMs) {
      widen(rounds, Math.min(1, answerBytes / bytes));
    }
  }

  /** No source is in reach. How long the answers that are owed take says nothing of their path. */
  void cutOff() {
    cutOffAtMs = time.nowMs();
    flownByteMs = 0;
    cameBytes = 0;
  }

  /** Takes what the paths have been measured to take at once. */
  void measured(long widthBytes) {
    double latest = Math.max(untriedBytes, (double) widthBytes);
    if (usedAtMs == 0 && crowdedAtMs == 0) {
      bytes = latest;
    } else if (latest > firstBytes && !isCrowded()) {
      bytes = Math.max(bytes, latest);
    }
    firstBytes = latest;
  }

  /** Takes what the site would buy in a second, at a price that is the same for all sites. */
  void tick(double demand) {
    demandBytesPerSecond = demand;

    double spanMs = (double) (time.nowMs() - tickedAtMs);
    if (usedAtMs < tickedAtMs) {
      bytes += (firstBytes - bytes) * Math.min(1, spanMs / FORGETTING_MS);
    }
    justCameBytes *= Math.exp(-spanMs / (2 * LEAST_FETCH_MS));
    peakBytes = Math.max((double) flyingSharpBytes, peakBytes * Math.exp(-spanMs / SMOOTHING_MS));
    cameBytes *= Math.exp(-spanMs / SMOOTHING_MS);
    flownByteMs *= Math.exp(-spanMs / SMOOTHING_MS);
    tickedAtMs = time.nowMs();
  }

  private void narrow(boolean sharp, double share) {
    crowdedAtMs = time.nowMs();
    // To take away what was never used would shorten no queue.
    bytes = Math.max(leastBytes, (sharp ? Math.min(bytes, peakBytes) : bytes) * (1 - share));
  }

  /** A step that goes by demand, against a loss that goes by size, gives sites like prices. */
  private void widen(double rounds, double windowfuls) {
    double boldness = Math.pow(Math.min(1, (time.nowMs() - crowdedAtMs) / CAUTION_MS), 2);
    double step = Math.min(MOST_STEP * bytes, STEP_S * demandBytesPerSecond);
    double growth = Math.max(boldness * bytes * windowfuls, step * rounds);
    bytes = Math.min((double) MOST_BYTES, bytes + growth);
  }
}
