package com.lumendome.edge.cache;

import com.lumendome.edge.site.Library;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The site's view of a show. A hit takes no lock; a miss is passed on once. */
final class CachedShow implements Library.Show {
  final Digest id;

  /** Written by the cache's thread. */
  final AtomicReferenceArray<CachedSegment> segments;

  /** Segments whose index the site has missed and still waits for. */
  final Flags missed;

  private final Catalog catalog;
  private final Memory memory;
  private final Demand demand;
  private final ReadAhead readAhead;

  CachedShow(Digest id, Catalog catalog, Memory memory, Demand demand) {
    int length = catalog.manifest().segments();
    this.id = id;
    this.catalog = catalog;
    this.memory = memory;
    this.demand = demand;
    segments = new AtomicReferenceArray<>(length);
    missed = new Flags(length);
    readAhead = demand.readAheadFor(length);
  }

  @Override
  public Catalog catalog() {
    return catalog;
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
  public void playing(int segment) {
    if (has(segment)) {
      readAhead.playing(this, segment);
    }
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
      cached.touch(piece, demand.coarseNowMs());
    } else if (missed.raise(segment)) {
      demand.missedIndex(this, segment);
    }
    return cached;
  }
}
