package com.lumendome.edge.cache.machine;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;

/** Carries the site's misses of one show to the machine's thread, where they become fetches. */
final class Demand {
  /** The site asks every tick; what no source would give is tried again only this often. */
  static final long RETRY_MS = 100;

  private final CachedShow show;
  private final ShowLoader loader;
  private final PieceLoader pieces;
  private final ReadAhead readAhead;
  private final CacheTime time;
  private final Consumer<Runnable> inbox;
  private final Counter baseMisses;
  private final Counter sharpMisses;

  /** Of all shows. They exist from the start, so that the first miss shows as an increase. */
  record Misses(Counter base, Counter sharp) {
    Misses(MeterRegistry meters) {
      this(
          meters.counter("lumen.cache.misses", "layer", "base"),
          meters.counter("lumen.cache.misses", "layer", "sharp"));
    }
  }

  Demand(CachedShow show, ShowLoader loader, ShowLoader.Tools tools) {
    this.show = show;
    this.loader = loader;
    pieces = loader.pieces;
    readAhead = new ReadAhead(show, loader, tools);
    time = tools.time();
    inbox = tools.ports().inbox();
    baseMisses = tools.misses().base();
    sharpMisses = tools.misses().sharp();
  }

  void playing(int segment) {
    inbox.accept(
        () -> {
          loader.playheads.playing(segment);
          readAhead.playing(segment);
        });
  }

  void missedIndex(int segment) {
    Runnable lower = () -> show.missed.lower(segment);
    inbox.accept(
        () -> {
          loader.segment(
              segment, Need.NOW, new Waiter<>(_ -> lower.run(), _ -> time.after(RETRY_MS, lower)));
          readAhead.missedBase(segment);
        });
  }

  void missed(CachedSegment segment, int piece) {
    (piece == Pieces.BASE ? baseMisses : sharpMisses).increment();
    flagged(segment);
    if (piece == Pieces.BASE) {
      inbox.accept(() -> readAhead.missedBase(segment.number));
    }
  }

  void flagged(CachedSegment segment) {
    if (!segment.unread.getAndSet(true)) {
      inbox.accept(
          () -> {
            segment.unread.set(false);
            pieces.request(segment, new Pieces(segment.missed.raised()), Need.NOW);
            pieces.request(segment, new Pieces(segment.expected.raised()), Need.AHEAD);
          });
    }
  }
}
