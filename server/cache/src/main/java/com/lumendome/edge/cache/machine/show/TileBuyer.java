package com.lumendome.edge.cache.machine.show;

import com.lumendome.auction.Bidder;
import com.lumendome.edge.cache.machine.fetch.FillPrice;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.memory.TileWishes;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Grid;

/**
 * Decides which levels of a show's missing tiles are worth the {@link FillPrice}. What is in
 * memory, on disk or on its way costs nothing. Any shard may use it.
 */
final class TileBuyer {
  // What a few tiles take from a busy source.
  private static final long QUEUE_MS = 100;
  private static final int FETCH_ROUND_TRIPS = 2;

  private final CachedShow show;
  private final Remotes remotes;
  private final MissRelay relay;
  private final FillPrice price;

  private final CacheTime time;

  TileBuyer(CachedShow show, MissRelay relay, ShowLoader.Tools tools) {
    this.show = show;
    this.relay = relay;
    price = tools.fetcher().price;

    remotes = tools.remotes();
    time = tools.time();
  }

  boolean isPriced(CachedSegment segment) {
    return (price.quote().price() > 0 || Math.min(topLevel(), segment.crowdLevel) < Grid.TOP_LEVEL)
        && !(segment.isWholeOnDisk() && !segment.isDiskSlow());
  }

  int obtain(CachedSegment segment, int tile, int level, long leadUs) {
    int bought = buy(segment, tile, level, leadUs);
    // On screen, a lower level that is here beats a higher one that is still on its way.
    for (int each = bought; leadUs <= 0 && each > Grid.BASE_LEVEL && isPriced(segment); each--) {
      if (segment.has(Pieces.piece(tile, each))) {
        return each;
      }
    }
    return bought;
  }

  private int buy(CachedSegment segment, int tile, int level, long leadUs) {
    if (isHad(segment, tile, level)) {
      return level;
    }
    segment.dueAtMs = time.tickedAtMs() + leadUs / 1_000;
    TileWishes wishes = segment.wishes;
    if (wishes == null || !isPriced(segment)) {
      return level;
    }
    int had = 1 << Grid.BASE_LEVEL;
    for (int each = 1; each <= Grid.TOP_LEVEL; each++) {
      had |= isHad(segment, tile, each) ? 1 << each : 0;
    }
    FillPrice.Quote quote = price.quote();
    double perByte = Math.max(quote.price(), quote.priceForOne() * wishes.viewers());

    int bought =
        TileWishes.bestUpTo(
            level,
            wishes.worthHaving(
                tile,
                had,
                Math.min(topLevel(), segment.crowdLevel),
                perByte / timelyShare(leadUs)));
    if (bought < level) {
      price.deterred();
      // A tile cannot be sharpened later but by a whole new one, so the choice is made late.
      if (leadUs >= show.decisionLeadUs()) {
        return Bidder.UNDECIDED;
      }
    }
    if ((had & 1 << bought) == 0 && segment.expected.raise(Pieces.piece(tile, bought))) {
      relay.flagged(segment);
    }
    return bought;
  }

  /** Of the time for which a tile is wished, the part that is left when it has come. */
  private double timelyShare(long leadUs) {
    double endMs = leadUs / 1e3 + Grid.SEGMENT_MS;
    double fetchMs = (double) (QUEUE_MS + FETCH_ROUND_TRIPS * remotes.roundTripMs());
    return Math.clamp((endMs - fetchMs) / Math.clamp(endMs, 1, Grid.SEGMENT_MS), 1e-3, 1);
  }

  private int topLevel() {
    return show.storeLevel.level(time.tickedAtMs());
  }

  private boolean isHad(CachedSegment segment, int tile, int level) {
    int piece = Pieces.piece(tile, level);
    return segment.has(piece)
        || segment.isAskedFor(piece)
        || (segment.isOnDisk(piece) && !segment.isDiskSlow());
  }
}
