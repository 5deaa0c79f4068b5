package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ExtentName.Kind;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.media.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows one disk's extents, and keeps them within its limit. A base layer stays as long as its
 * sharp tiles. Those without are spared while they take no more than their share, and a show's own
 * files go with its last extent. Pinned extents are ranked like the rest, but spared.
 */
public final class DiskLedger {
  /** Of the default disk, enough for seven shows of two hours. */
  public static final double BASE_SHARE = 0.5;

  /** The most that pins are meant to take. The rest is for the base layers in play. */
  public static final double PINNED_SHARE = 0.97;

  /** An extent is judged as if it held at least so many viewers' tiles. */
  public static final int LEAST_VIEWERS = 2;

  /** A viewer has little use for more than so many times the base layer. */
  private static final double AMPLE_BASE_RATES = 40;

  private static final int BLOCK_BYTES = 4_096;

  /** What the disk holds of one show. */
  private static final class Holding {
    final Map<ExtentName, Extent> extents = new LinkedHashMap<>();
    long bytes;
    int bases;
    int wholes;
    long sharpBytes;
  }

  final PinnedExtents pins = new PinnedExtents();

  private final Map<Digest, Holding> shows = new LinkedHashMap<>();
  private final EvictionOrder<ExtentName> bases =
      new EvictionOrder<>(EvictionOrder.HALF_LIFE_MS, Double.POSITIVE_INFINITY);
  private final EvictionOrder<ExtentName> sharp;
  private final Consumer<ExtentName> evicted;
  private final long limitBytes;
  private final int mostExtents;

  private long bytes;

  private int extents;

  DiskLedger(CacheLimits limits, int disks, Consumer<ExtentName> evicted) {
    limitBytes = limits.diskBytes() / disks;
    mostExtents = DiskTier.MOST_EXTENTS / disks;
    sharp =
        new EvictionOrder<>(
            EvictionOrder.HALF_LIFE_MS,
            LEAST_VIEWERS * limits.viewerBytesPerSecond() * ExtentName.SEGMENTS);
    this.evicted = evicted;
  }

  long bytes() {
    return bytes;
  }

  long freeBytes() {
    return Math.max(0, limitBytes - bytes);
  }

  /** What pins leave of this share of the limit. It may be negative. */
  long unpinnedBytes(double share) {
    return (long) (share * limitBytes) - pins.bytes();
  }

  Set<Digest> shows() {
    return shows.keySet();
  }

  long bytesOf(Digest show) {
    Holding held = shows.get(show);
    return held == null ? 0 : held.bytes;
  }

  long baseBytesOf(Digest show) {
    Holding held = shows.get(show);
    return held == null ? 0 : held.bytes - held.sharpBytes;
  }

  /** How many of the show's segments have their base layer here. */
  int basesOf(Digest show) {
    Holding held = shows.get(show);
    return held == null ? 0 : held.bases;
  }

  Collection<Extent> extentsOf(Digest show) {
    Holding held = shows.get(show);
    return held == null ? List.of() : held.extents.values();
  }

  /** For how many of those the sharp tiles here would be ample, or are all that there are. */
  int sharpSegmentsOf(Digest show) {
    Holding held = shows.get(show);
    if (held == null) {
      return 0;
    }
    double ampleBytes = AMPLE_BASE_RATES * (held.bytes - held.sharpBytes);
    int ample = (int) (held.bases * (held.sharpBytes / ampleBytes));
    return Math.min(held.bases, Math.max(held.wholes, ample));
  }

  /** Its rank is not kept up to date. */
  @Nullable Extent find(ExtentName name) {
    Holding held = shows.get(name.show());
    return held == null ? null : held.extents.get(name);
  }

  boolean has(ExtentName name) {
    return find(name) != null;
  }

  boolean isFilled(SegmentKey key, Kind kind) {
    Extent extent = find(ExtentName.of(key, kind));
    return extent != null && (extent.filled() & bit(key)) != 0;
  }

  /** The segment has turned out to lack something of this layer. */
  void unfill(SegmentKey key, Kind kind) {
    Extent extent = find(ExtentName.of(key, kind));
    if (extent != null) {
      put(
          new Extent(extent.name(), extent.bytes(), extent.filled() & ~bit(key), 0),
          Double.NEGATIVE_INFINITY);
    }
  }

  /** Counts an extent as it is now. The rank is for one that is new. */
  void put(Extent extent, double leastRankMs) {
    ExtentName name = extent.name();
    if (extent.bytes() == 0) {
      remove(name);
      return;
    }
    Holding held = shows.computeIfAbsent(name.show(), _ -> new Holding());
    Extent before = held.extents.put(name, extent);
    count(held, extent, 1);
    if (before != null) {
      count(held, before, -1);
    }
    pins.count(name, blockBytes(extent));
    if (isRanked(name)) {
      rank(extent, before == null ? leastRankMs : rankMs(name));
    }
    if (name.kind() == Kind.SHARP) {
      bases.remove(name.as(Kind.BASE));
    }
  }

  void remove(ExtentName name) {
    Holding held = shows.get(name.show());
    Extent extent = held == null ? null : held.extents.remove(name);
    if (held != null && extent != null) {
      count(held, extent, -1);
      pins.remove(name);
      orderOf(name).remove(name);
      Extent base = name.kind() == Kind.SHARP ? find(name.as(Kind.BASE)) : null;
      if (base != null && isRanked(base.name())) {
        rank(base, rankMs(name));
      }
      if (held.extents.isEmpty()) {
        shows.remove(name.show());
      }
    }
  }

  double rankMs(ExtentName name) {
    return orderOf(name).rankMs(name);
  }

  /** Of each of the show's extents of sharp tiles. The least is evicted first. */
  DoubleStream worthsMs(Digest show) {
    return extentsOf(show).stream()
        .mapToDouble(it -> sharp.worthMs(it.name()))
        .filter(Double::isFinite);
  }

  void promote(ExtentName name, long nowMs) {
    Extent extent = find(name);
    if (extent != null && isRanked(name)) {
      orderOf(name).promote(name, extent.bytes(), (double) nowMs);
    }
  }

  /** Base layers go by their last use alone, since whoever plays now must be able to finish. */
  void played(SegmentKey key, long nowMs) {
    promote(ExtentName.of(key, Kind.BASE), nowMs);

    sharp.viewed(ExtentName.of(key, Kind.SHARP), 1.0 / ExtentName.SEGMENTS, (double) nowMs);
  }

  /** Whether sharp tiles are worth the room that their stretch may come to take. */
  boolean admits(SegmentKey key, double stretchBytes) {
    return freeBytes() >= Math.min(stretchBytes, limitBytes / 8.0)
        || sharp.admits(ExtentName.of(key, Kind.SHARP));
  }

  /** Every extent, with its rank counted from now. */
  List<Extent> snapshot(long nowMs) {
    List<Extent> all = new ArrayList<>(extents);
    for (Holding held : shows.values()) {
      for (Extent it : held.extents.values()) {
        all.add(new Extent(it.name(), it.bytes(), it.filled(), rankMs(it.name()) - nowMs));
      }
    }
    return all;
  }

  void pin(List<Pin> highestFirst, Predicate<ExtentName> isOwn) {
    Set<Digest> changed = new LinkedHashSet<>(pins.shows());
    pins.use(highestFirst, isOwn);
    changed.addAll(pins.shows());
    for (Digest show : changed) {
      for (Extent extent : extentsOf(show)) {
        ExtentName name = extent.name();
        pins.count(name, blockBytes(extent));
        orderOf(name).spare(name, pins.has(name));
      }
    }
  }

  /** Of the pinned shows only the {@code displaced} go, and only when nothing else is left. */
  void keepLimit(List<Digest> displaced) {
    shrinkTo(limitBytes, displaced);
  }

  /** The disk has less room than the limit says, so the old must make way for the new. */
  void giveUp(long byteCount, List<Digest> displaced) {
    shrinkTo(Math.max(0, bytes - byteCount), displaced);
  }

  boolean canEvict(List<Digest> displaced) {
    return nextToGo(limitBytes, displaced) != null;
  }

  private void shrinkTo(long mostBytes, List<Digest> displaced) {
    while (bytes > mostBytes || extents > mostExtents) {
      ExtentName next = nextToGo(mostBytes, displaced);
      if (next == null) {
        return;
      }
      evict(next);
      ExtentName showFiles = ExtentName.ofShow(next.show());
      if (extentsOf(next.show()).size() == 1 && has(showFiles)) {
        evict(showFiles);
      }
    }
  }

  private @Nullable ExtentName nextToGo(long mostBytes, List<Digest> displaced) {
    ExtentName base = bases.first();
    ExtentName tiles = sharp.first();
    if (base != null && (tiles == null || bases.presentBytes() > mostBytes * BASE_SHARE)) {
      return base;
    }
    return tiles != null
        ? tiles
        : shows.keySet().stream()
            .map(ExtentName::ofShow)
            .filter(files -> has(files) && !pins.has(files))
            .findFirst()
            .or(() -> displaced.stream().flatMap(show -> leastUseful(show).stream()).findFirst())
            .orElse(null);
  }

  /** Sharp tiles before base layers, and a show's end before its start. */
  private Optional<ExtentName> leastUseful(Digest show) {
    return extentsOf(show).stream()
        .map(Extent::name)
        .max(Comparator.comparing(ExtentName::kind).thenComparingInt(ExtentName::stretch));
  }

  private void evict(ExtentName name) {
    remove(name);
    evicted.accept(name);
  }

  /** {@code sign} is 1 for an extent that has come, and -1 for one that has gone. */
  private void count(Holding held, Extent extent, int sign) {
    Kind kind = extent.name().kind();
    long blockBytes = sign * blockBytes(extent);
    extents += sign;
    bytes += blockBytes;
    held.bytes += blockBytes;

    if (kind == Kind.BASE) {
      held.bases += sign * Integer.bitCount(extent.filled());
    }
    if (kind == Kind.SHARP) {
      held.wholes += sign * Integer.bitCount(extent.filled());
      held.sharpBytes += blockBytes;
    }
  }

  private static long blockBytes(Extent extent) {
    return Math.ceilDiv(extent.bytes(), BLOCK_BYTES) * BLOCK_BYTES;
  }

  private void rank(Extent extent, double leastRankMs) {
    ExtentName name = extent.name();
    orderOf(name).add(name, extent.bytes(), leastRankMs);
    orderOf(name).spare(name, pins.has(name));
  }

  private boolean isRanked(ExtentName name) {
    return name.kind() == Kind.BASE ? !has(name.as(Kind.SHARP)) : name.kind() != Kind.SHOW_FILES;
  }

  private EvictionOrder<ExtentName> orderOf(ExtentName name) {
    return name.kind() == Kind.BASE ? bases : sharp;
  }

  private static int bit(SegmentKey key) {
    return 1 << (key.segment() % ExtentName.SEGMENTS);
  }
}
