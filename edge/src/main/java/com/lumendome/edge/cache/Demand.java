package com.lumendome.edge.cache;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.DoubleSupplier;

/** Carries the site's misses to the cache's thread, where they become fetches. */
final class Demand {
  /** The site asks every tick; what no source would give is tried again only this often. */
  static final long RETRY_MS = 100;

  private static final long CLOCK_STEP_MS = 50;

  /** One viewer's share of the link. The cache's thread only. */
  DoubleSupplier shareBytesPerSecond = () -> 0;

  private final CacheThread thread;
  private final Loader loader;
  private final Counter baseMisses;
  private final Counter sharpMisses;
  private volatile long coarseNowMs = CacheThread.nowMs();

  Demand(CacheThread thread, Loader loader, MeterRegistry meters) {
    this.thread = thread;
    this.loader = loader;
    baseMisses = meters.counter("lumen.cache.misses", "layer", "base");
    sharpMisses = meters.counter("lumen.cache.misses", "layer", "sharp");
    thread.every(CLOCK_STEP_MS, () -> coarseNowMs = CacheThread.nowMs());
  }

  /** Cheap enough to read at every lookup. */
  long coarseNowMs() {
    return coarseNowMs;
  }

  ReadAhead readAheadFor(int segments) {
    return new ReadAhead(segments, thread, loader, () -> shareBytesPerSecond.getAsDouble());
  }

  void missedIndex(CachedShow show, int segment) {
    thread.gather(
        () ->
            loader
                .segment(show, segment, Need.NOW)
                // The site asks for the base layer next, so this saves a newcomer a tick.
                .thenAccept(cached -> loader.request(cached, Pieces.BASE_LAYER, Need.NOW))
                .whenComplete(
                    (_, failure) ->
                        thread.after(
                            failure == null ? 0 : RETRY_MS, () -> show.missed.lower(segment))));
  }

  void missed(CachedSegment segment, int piece) {
    (piece == Pieces.BASE ? baseMisses : sharpMisses).increment();
    flagged(segment);
  }

  void flagged(CachedSegment segment) {
    if (!segment.unread.getAndSet(true)) {
      thread.gather(
          () -> {
            segment.unread.set(false);
            loader.request(segment, new Pieces(segment.missed.raised()), Need.NOW);
            loader.request(segment, new Pieces(segment.expected.raised()), Need.AHEAD);
          });
    }
  }
}
