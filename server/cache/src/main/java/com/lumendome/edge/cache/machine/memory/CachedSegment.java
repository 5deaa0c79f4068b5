package com.lumendome.edge.cache.machine.memory;

import com.lumendome.edge.cache.machine.disk.StoredSegment;
import com.lumendome.edge.cache.machine.fetch.Fetch;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** A segment's index, and those of its {@link Pieces} that are in memory. */
public final class CachedSegment {
  public final ResidentShow show;
  public final int number;

  /**
   * While the segment is in memory, its digests and proofs are only lent, as its pieces are.
   * Whoever hands it to another thread takes {@link #indexToKeep}.
   */
  public volatile SegmentIndex index;

  /** Where its hash trees lie while it is in memory. The machine's thread only. */
  IndexSlots.@Nullable Slot slot;

  /** Somebody has waited for its pieces, and may ask for more. The machine's thread only. */
  public boolean awaited;

  /** It has left memory without its trees, so nothing more can be fetched for it. */
  public volatile boolean lapsed;

  /** When the last viewer who is known to be coming will have come. A hint, from any thread. */
  private volatile long wantedAtMs;

  // Raised by the site's thread, and lowered by the machine's once the piece has come or failed.
  public final AtomicFlags missed = new AtomicFlags(Pieces.IN_SEGMENT);
  public final AtomicFlags expected = new AtomicFlags(Pieces.IN_SEGMENT);

  /** The machine has yet to look at a raised flag. */
  public final AtomicBoolean unread = new AtomicBoolean();

  /** A hint for eviction, from any thread. */
  public volatile long usedAtMs;

  /** Whether a crowd has come near, as at other sites too. The machine's thread only. */
  public boolean forCrowd;

  /** While a crowd passes, the stores are asked for no higher level than was fetched for it. */
  public volatile int crowdLevel = Grid.TOP_LEVEL;

  /** When the viewer who last lacked a tile comes to it. The site's thread writes it. */
  public volatile long dueAtMs;

  /** Null until a tile has had a price. */
  public volatile @Nullable TileWishes wishes;

  /** The pieces on disk, as last seen. It is replaced whole, for the site's thread. */
  private volatile @Nullable StoredSegment onDisk;

  /** A burst has had to leave without its base layer. */
  public volatile boolean baseWasLate;

  // A read for a burst has failed, so these pieces now come by fetches, which can try other
  // sources.
  private volatile boolean doubtsBase;
  private volatile boolean doubtsSharp;

  /** The fetch that will bring each piece. The machine's thread only. */
  public final Map<Integer, Fetch<List<Payload>>> running = new HashMap<>();

  /**
   * For each piece its place and its last use, side by side: a lookup needs both. Most segments are
   * only read ahead, so it has room for the base layer alone until a sharp tile comes.
   */
  private volatile AtomicLongArray pieces = new AtomicLongArray(2);

  /** Who waits for a piece that was missed. */
  private final AtomicPile<Runnable> sleepers = new AtomicPile<>();

  public CachedSegment(ResidentShow show, int number, SegmentIndex index) {
    this.show = show;
    this.number = number;
    this.index = index;
  }

  public Wanted.Tiles wanted(Pieces which) {
    return new Wanted.Tiles(show.id, number, which.sharp() ? index : indexToKeep(), which);
  }

  /** The machine's thread only. */
  public SegmentIndex indexToKeep() {
    if (lapsed) {
      throw new IllegalStateException("the index of segment " + number + " has left memory");
    }
    return slot == null ? index : slot.copy();
  }

  public synchronized TileWishes openWishes() {
    TileWishes open = wishes == null ? new TileWishes(index) : wishes;
    wishes = open;
    return open;
  }

  /** A viewer who has yet to be sent its base layer plays it then. */
  public void wantAt(long atMs) {
    if (atMs > wantedAtMs) {
      wantedAtMs = atMs;
    }
    pieces.setOpaque(2 * Pieces.BASE + 1, atMs);
  }

  boolean isUnwantedSince(long sinceMs) {
    return Math.max(usedAtMs, wantedAtMs) < sinceMs;
  }

  public void touchIndex(long nowMs) {
    if (usedAtMs < nowMs) {
      usedAtMs = nowMs;
    }
  }

  public void touch(int piece, long nowMs) {
    AtomicLongArray known = pieces;
    if (2 * piece < known.length()) {
      known.setOpaque(2 * piece + 1, nowMs);
    }
  }

  /** Of a piece that is in memory. */
  long usedAtMs(int piece) {
    return pieces.getOpaque(2 * piece + 1);
  }

  public void noteOnDisk(StoredSegment stored) {
    onDisk = stored;
  }

  public boolean isOnDisk(int piece) {
    StoredSegment stored = onDisk;
    return stored != null && stored.has(piece);
  }

  /** Whether a piece can be sold from disk, without coming into memory first. */
  public boolean isReadable(int piece) {
    return isOnDisk(piece) && !isDiskSlow() && !(piece == Pieces.BASE ? doubtsBase : doubtsSharp);
  }

  /** Only of a segment that has been on disk. */
  public StoredSegment stored() {
    return Objects.requireNonNull(onDisk);
  }

  /** No piece of this one's layer is readable from now on. */
  public void doubt(int piece) {
    if (piece == Pieces.BASE) {
      doubtsBase = true;
    } else {
      doubtsSharp = true;
    }
  }

  public boolean isWholeOnDisk() {
    StoredSegment stored = onDisk;
    return stored != null && stored.isWhole();
  }

  public boolean isDiskSlow() {
    StoredSegment stored = onDisk;
    return stored != null && stored.isSlow();
  }

  public boolean has(int piece) {
    return place(piece) != Slabs.NOWHERE;
  }

  public boolean hasHadSharp() {
    return placesKnown() > 1;
  }

  /** No piece from this one on is in memory. */
  int placesKnown() {
    return pieces.length() / 2;
  }

  /** Where a piece is in the {@link Slabs}. */
  long place(int piece) {
    AtomicLongArray known = pieces;
    return 2 * piece < known.length() ? known.get(2 * piece) : Slabs.NOWHERE;
  }

  /** The machine's thread only. */
  void place(int piece, long place) {
    if (piece >= placesKnown()) {
      AtomicLongArray all = new AtomicLongArray(2 * Pieces.IN_SEGMENT);
      all.set(0, pieces.get(0));
      all.set(1, pieces.get(1));
      pieces = all;
    }
    pieces.setRelease(2 * piece, place);
  }

  /** Returns whether a missed piece is still on its way. Any thread may call it. */
  public boolean await(Runnable wake) {
    // It is asked twice, since the last piece may come between the question and the entry.
    if (!missed.isAnyRaised()) {
      return false;
    }
    sleepers.add(wake);
    return missed.isAnyRaised();
  }

  public boolean isAskedFor(int piece) {
    return expected.isRaised(piece) || missed.isRaised(piece);
  }

  /** The pieces have come or failed. */
  public void lowerFlags(Pieces which) {
    for (int piece : which.numbers()) {
      missed.lower(piece);
      expected.lower(piece);
    }
    if (which.numbers().length > 0) {
      sleepers.takeAll(Runnable::run);
    }
  }
}
