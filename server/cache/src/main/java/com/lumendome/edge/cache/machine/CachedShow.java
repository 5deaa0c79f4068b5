package com.lumendome.edge.cache.machine;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The site's view of a show. A hit takes no lock; a miss is passed on once. */
final class CachedShow implements TileSource.Show {
  /** Tiles are expected at each bid, and a player bids at least twice a second. */
  private static final long LEAD_MS = 800;

  private static final long QUICK_FETCH_MS = 2 * LinkBudget.TICK_US / 1_000;

  /** What a fetch takes on a connection that has been idle. */
  private static final int LEAD_ROUND_TRIPS = 5;

  /** What a fetch of large tiles takes on a new connection. */
  static final int COLD_ROUND_TRIPS = 10;

  /** What comes this soon is worth the wait, even for the segment on screen. */
  private static final long LEAST_LEAD_MS = 200;

  /** Its tiles fit in the first window of a connection. */
  private static final int HURRIED_LEVEL = 2;

  final Digest id;

  /** Written by the machine's thread. */
  final AtomicReferenceArray<CachedSegment> segments;

  /** Segments whose index the site has missed and still waits for. */
  final Flags missed;

  final TimelyLevel timely = new TimelyLevel();

  /** How many of its segments are in memory. The machine's thread only. */
  int resident;

  /** Set by the site's thread, and cleared by the machine's to see if it is set again. */
  volatile boolean held;

  volatile boolean gone;

  private final Catalog catalog;
  private final Memory memory;
  private final CacheTime time;
  private final LevelLimit levelLimit;
  private final Remotes remotes;
  private final Demand demand;

  CachedShow(Digest id, Catalog catalog, ShowLoader loader, ShowLoader.Tools tools) {
    this.id = id;
    this.catalog = catalog;
    memory = tools.memory();
    time = tools.time();
    remotes = tools.remotes();
    levelLimit = tools.fetcher().levelLimit;
    segments = new AtomicReferenceArray<>(catalog.manifest().segments());
    missed = new Flags(segments.length());
    demand = new Demand(this, loader, tools);
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public boolean gone() {
    if (!held) {
      held = true;
    }
    return gone;
  }

  @Override
  public @Nullable SegmentIndex index(int segment) {
    CachedSegment cached = use(segment, Pieces.BASE);
    return cached == null ? null : cached.index;
  }

  @Override
  public @Nullable Payload base(int segment) {
    return piece(segment, Pieces.BASE);
  }

  @Override
  public @Nullable Payload tile(int segment, int tile, int level) {
    return piece(segment, Pieces.piece(tile, level));
  }

  @Override
  public int maxLevel(int segment, long leadUs) {
    long askedAtMs = time.tickedAtMs() + (leadUs - expectLeadUs()) / 1_000;
    int timelyLevel = timely.level(Math.min(askedAtMs, time.tickedAtMs()));
    int limit = Math.min(levelLimit.level(askedAtMs), timelyLevel);
    boolean hurried =
        Math.max(leadUs / 1_000, LEAST_LEAD_MS) < COLD_ROUND_TRIPS * remotes.roundTripMs();
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    if (cached == null) {
      return Grid.TOP_LEVEL;
    }
    int crowdLevel = cached.crowdLevel;
    if (crowdLevel > 0) {
      return Math.min(crowdLevel, timelyLevel);
    }
    return hurried && !cached.hasHadSharp() ? Math.min(limit, HURRIED_LEVEL) : limit;
  }

  @Override
  public void playing(int segment) {
    if (has(segment)) {
      demand.playing(segment);
    }
  }

  /**
   * A quick source brings a missed tile by the next tick, so only the segment on screen is worth a
   * guess. Earlier guesses go wrong often enough to crowd the memory.
   */
  @Override
  public long expectLeadUs() {
    return remotes.fetchMs() <= QUICK_FETCH_MS
        ? 0
        : (LEAD_MS + LEAD_ROUND_TRIPS * remotes.roundTripMs() + remotes.readMs()) * 1_000;
  }

  @Override
  public void expect(int segment, int tile, int level) {
    int piece = Pieces.piece(tile, level);
    CachedSegment cached = use(segment, piece);
    if (cached != null && !cached.has(piece) && cached.expected.raise(piece)) {
      demand.flagged(cached);
    }
  }

  boolean has(int segment) {
    return segment >= 0 && segment < segments.length();
  }

  private @Nullable Payload piece(int segment, int piece) {
    CachedSegment cached = use(segment, piece);
    if (cached == null) {
      return null;
    }
    Payload payload = memory.lend(cached, piece);
    if (payload == null && cached.missed.raise(piece)) {
      demand.missed(cached, piece);
    }
    return payload;
  }

  private @Nullable CachedSegment use(int segment, int piece) {
    if (!has(segment)) {
      return null;
    }
    CachedSegment cached = segments.get(segment);
    if (cached != null) {
      cached.touch(piece, time.tickedAtMs());
    } else if (missed.raise(segment)) {
      demand.missedIndex(segment);
    }
    return cached;
  }
}
