package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.fetch.Fetcher;
import com.lumendome.edge.cache.machine.fetch.StoreLevel;
import com.lumendome.edge.cache.machine.memory.AtomicFlags;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.memory.Memory;
import com.lumendome.edge.cache.machine.memory.ResidentShow;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.read.DiskReads;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.edge.cache.machine.source.SourceDelay;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import org.jspecify.annotations.Nullable;

/** The site's view of a show. A hit takes no lock; a miss is passed on once. */
public final class CachedShow extends ResidentShow implements TileSource.Show {
  /** A tile that has a price is chosen late, when the forecast is best. */
  private static final long LEAD_MS = 500;

  /** Others are expected at each bid, and a player bids at least twice a second. */
  private static final long EXPECTED_EARLIER_US = 300_000;

  /** What a fetch takes on a connection that has been idle. */
  private static final int LEAD_ROUND_TRIPS = 5;

  /** What comes this soon is worth the wait, even for the segment on screen. */
  private static final long LEAST_LEAD_MS = 200;

  /** Its tiles fit in the first window of a connection. */
  private static final int HURRIED_LEVEL = 2;

  /** An index is not kept for a viewer who comes to it any later, such as one who has paused. */
  private static final long MOST_SLACK_MS = 15_000;

  /**
   * A base layer with less slack waits for no room at a busy disk, and is fetched if it was late
   * once.
   */
  private static final long LEAST_DISK_SLACK_US = 3_000_000;

  /** Segments whose index the site has missed and still waits for. */
  final AtomicFlags missed;

  /** Set by the site's thread, and cleared by the machine's to see if it is set again. */
  volatile boolean held;

  private final Memory memory;
  private final DiskReads reads;
  private final CacheTime time;
  private final Fetcher fetcher;
  private final TileBuyer buyer;

  private final Remotes remotes;
  private final MissRelay relay;

  CachedShow(Digest id, Catalog catalog, ShowLoader loader, ShowLoader.Tools tools) {
    super(id, catalog, new StoreLevel(tools.remotes().hasStores(), tools.time().nowMs()));
    memory = tools.memory();
    reads = tools.reads();
    time = tools.time();
    remotes = tools.remotes();
    fetcher = tools.fetcher();

    missed = new AtomicFlags(segments.length());
    relay = new MissRelay(this, loader, tools);
    buyer = new TileBuyer(this, relay, tools);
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
    CachedSegment cached = use(segment);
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

    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    return cached != null && isHurried(leadUs) && !cached.hasHadSharp() && !cached.isWholeOnDisk()
        ? HURRIED_LEVEL
        : Grid.TOP_LEVEL;
  }

  /** Whether the sources are too far for large tiles to come within this time. */
  private boolean isHurried(long leadUs) {
    return Math.max(leadUs / 1_000, LEAST_LEAD_MS)
        < SourceDelay.COLD_ROUND_TRIPS * remotes.roundTripMs();
  }

  @Override
  public boolean hasBase(int segment, long slackUs) {
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    if (cached != null && slackUs != Long.MAX_VALUE) {
      cached.wantAt(time.tickedAtMs() + Math.min(slackUs / 1_000, MOST_SLACK_MS));
    }
    boolean here = cached != null && cached.has(Pieces.BASE);
    if (!here && cached != null && cached.isReadable(Pieces.BASE)) {
      if (slackUs > LEAST_DISK_SLACK_US) {
        return reads.hasRoom(cached);
      }
      if (!cached.baseWasLate) {
        return true;
      }

      cached.doubt(Pieces.BASE);
    }
    if (!here && has(segment) && slackUs != Long.MAX_VALUE) {
      relay.awaitBase(segment, time.tickedAtMs() + slackUs / 1_000);
    }
    return here;
  }

  @Override
  public boolean isPriced(int segment) {
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    return cached != null && buyer.isPriced(cached);
  }

  @Override
  public void wish(int segment, int tile, int level, float seconds) {
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    if (cached != null) {
      cached.openWishes().add(tile, level, seconds);
    }
  }

  @Override
  public int obtain(int segment, int tile, int level, long leadUs) {
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    return cached == null ? level : buyer.obtain(cached, tile, level, leadUs);
  }

  /** How long before its segment a tile must be asked for, if its source is far or crowded. */
  long decisionLeadUs() {
    return (LEAD_MS + LEAD_ROUND_TRIPS * remotes.roundTripMs() + remotes.readMs()) * 1_000;
  }

  @Override
  public void playing(int segment) {
    if (has(segment)) {
      relay.playing(segment);
    }
  }

  @Override
  public void standing(int segment) {
    if (has(segment)) {
      relay.standing(segment);
    }
  }

  /**
   * A quick source brings a tile that is ordered just before its turn, so only the segment on
   * screen is worth a guess. Earlier guesses go wrong often enough to crowd the memory. A site that
   * is short of CPU makes none, since it may not sell what it has guessed.
   */
  @Override
  public long expectLeadUs() {
    if (fetcher.load.isShortOfCpu()) {
      return Long.MIN_VALUE;
    }
    boolean quick = !isHurried(0) && remotes.fetchMs() <= LEAST_LEAD_MS;
    return quick && !fetcher.isCrowded() ? 0 : decisionLeadUs() + EXPECTED_EARLIER_US;
  }

  @Override
  public void expect(int segment, int tile, int level) {
    int piece = Pieces.piece(tile, level);
    CachedSegment cached = use(segment, piece);
    if (cached != null
        && !cached.has(piece)
        && !cached.isReadable(piece)
        && mayAsk(cached, piece)
        && cached.expected.raise(piece)) {
      relay.flagged(cached);
    }
  }

  @Override
  public boolean awaitTile(int segment, Runnable wake) {
    CachedSegment cached = has(segment) ? segments.get(segment) : null;
    return cached != null && cached.await(wake);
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
    if (payload == null && cached.isReadable(piece)) {
      return piece == Pieces.BASE || reads.hasRoom(cached) ? reads.sell(cached, piece) : null;
    }
    if (payload == null && mayAsk(cached, piece) && cached.missed.raise(piece)) {
      relay.missed(cached, piece);
    }
    return payload;
  }

  private boolean mayAsk(CachedSegment cached, int piece) {
    return piece == Pieces.BASE
        || cached.isAskedFor(piece)
        || fetcher.takeRoom(Pieces.size(cached.index, piece));
  }

  private @Nullable CachedSegment use(int segment, int piece) {
    CachedSegment cached = use(segment);
    if (cached != null) {
      cached.touch(piece, time.tickedAtMs());
    }
    return cached;
  }

  private @Nullable CachedSegment use(int segment) {
    if (!has(segment)) {
      return null;
    }
    CachedSegment cached = segments.get(segment);
    if (cached != null) {
      cached.touchIndex(time.tickedAtMs());
    } else if (missed.raise(segment)) {
      relay.missedIndex(segment);
    }
    return cached;
  }
}
