package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Grid;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Carries the site's misses of one show to the machine's thread, where they become fetches. */
public final class MissRelay {
  /** The site asks every tick; what no source would give is tried again only this often. */
  public static final long RETRY_MS = 100;

  private final CachedShow show;
  private final ShowLoader loader;
  private final PieceLoader pieces;
  private final ReadAhead readAhead;
  private final Remotes remotes;
  private final CacheTime time;
  private final Consumer<Runnable> inbox;
  private final Counter baseMisses;
  private final Counter sharpMisses;

  /** The deadlines that have been passed on lately, by segment. A race only repeats one. */
  private final Map<Integer, Long> awaitedByMs = Collections.synchronizedMap(new HashMap<>());

  private volatile long awaitedSinceMs;

  /** Of all shows. They exist from the start, so that the first miss shows as an increase. */
  public record Misses(Counter base, Counter sharp) {
    public Misses(MeterRegistry meters) {
      this(
          meters.counter("lumen.cache.misses", "layer", "base"),
          meters.counter("lumen.cache.misses", "layer", "sharp"));
    }
  }

  MissRelay(CachedShow show, ShowLoader loader, ShowLoader.Tools tools) {
    this.show = show;
    this.loader = loader;
    pieces = loader.pieces;
    readAhead = new ReadAhead(show, loader, tools);
    remotes = tools.remotes();
    time = tools.time();
    inbox = tools.ports().inbox();
    baseMisses = tools.misses().base();
    sharpMisses = tools.misses().sharp();
  }

  void playing(int segment) {
    inbox.accept(
        () -> {
          loader.playheads.playing(segment);
          remotes.owners.playing(show.id, segment);
          readAhead.playing(segment);
        });
  }

  void standing(int segment) {
    inbox.accept(() -> loader.playheads.standing(segment));
  }

  /** A deadline is passed on again if it has come nearer, and now and then in case of a failure. */
  void awaitBase(int segment, long dueAtMs) {
    if (time.tickedAtMs() - awaitedSinceMs >= RETRY_MS) {
      awaitedSinceMs = time.tickedAtMs();
      awaitedByMs.clear();
    }
    if (dueAtMs < awaitedByMs.getOrDefault(segment, Long.MAX_VALUE) - RETRY_MS) {
      awaitedByMs.put(segment, dueAtMs);
      inbox.accept(
          () -> {
            readAhead.loadBase(segment, dueAtMs);
            readAhead.missedBase(segment, dueAtMs);
          });
    }
  }

  void missedIndex(int segment) {
    Runnable lower = () -> show.missed.lower(segment);
    inbox.accept(
        () -> {
          // The auction misses an index up to two segments before anybody would stall without it.
          Need need = remotes.areNarrow() ? Need.by(time.nowMs() + 2 * Grid.SEGMENT_MS) : Need.NOW;
          loader.segment(
              segment, need, new Waiter<>(_ -> lower.run(), _ -> time.after(RETRY_MS, lower)));
          readAhead.missedBase(segment, need.dueAtMs());
        });
  }

  void missed(CachedSegment segment, int piece) {
    (piece == Pieces.BASE ? baseMisses : sharpMisses).increment();
    flagged(segment);
    if (piece == Pieces.BASE) {
      inbox.accept(() -> readAhead.missedBase(segment.number, time.nowMs()));
    }
  }

  void flagged(CachedSegment segment) {
    if (!segment.unread.getAndSet(true)) {
      inbox.accept(
          () -> {
            segment.unread.set(false);
            Need need = Need.by(segment.dueAtMs);
            if (segment.missed.isRaised(Pieces.BASE)) {
              pieces.request(segment, Pieces.BASE_LAYER, Need.NOW);
            }
            pieces.request(segment, new Pieces(segment.missed.raised()), need);
            pieces.request(segment, new Pieces(segment.expected.raised()), need);
          });
    }
  }
}
