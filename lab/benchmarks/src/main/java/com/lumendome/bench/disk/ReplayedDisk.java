package com.lumendome.bench.disk;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.lumendome.edge.cache.machine.disk.EvictionOrder;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Grid;
import com.lumendome.node.config.SiteSpec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** A disk of sharp tiles under one eviction policy. */
abstract class ReplayedDisk {
  final long limitBytes;
  long writtenBytes;
  long bytes;

  private final Map<Integer, BitSet> held = new HashMap<>();

  ReplayedDisk(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Of these pieces in every segment of a stretch. */
  static long bytesOf(BitSet pieces) {
    long sum = 0;
    for (int piece = pieces.nextSetBit(0); piece >= 0; piece = pieces.nextSetBit(piece + 1)) {
      sum += bytesOf(piece);
    }
    return sum;
  }

  static long bytesOf(int piece) {
    return (long) Grid.sphereBytes(Pieces.level(piece)) / Grid.TILES * ExtentName.SEGMENTS;
  }

  /** Plays a stretch, and returns the bytes that had to be fetched. */
  long play(int stretch, BitSet pieces, double nowMs) {
    BitSet missing = (BitSet) pieces.clone();
    missing.andNot(held.getOrDefault(stretch, new BitSet()));
    long fetched = bytesOf(missing);
    if (admits(stretch, nowMs)) {
      held.computeIfAbsent(stretch, _ -> new BitSet()).or(missing);
      bytes += fetched;
      writtenBytes += fetched;
      stored(stretch);
    }
    return fetched;
  }

  /** Hears of a viewing, and says whether what it lacked is written. */
  boolean admits(int key, double nowMs) {
    return true;
  }

  /** Evicts until the limit holds. */
  abstract void stored(int key);

  long sizeOf(int key) {
    return bytesOf(held.getOrDefault(key, new BitSet()));
  }

  void evict(int key) {
    bytes -= sizeOf(key);
    held.remove(key);
  }

  /** The least lately used goes first. */
  static final class Lru extends ReplayedDisk {
    private final SequencedSet<Integer> order = new LinkedHashSet<>();

    Lru(long limitBytes) {
      super(limitBytes);
    }

    @Override
    void stored(int key) {
      order.addLast(key);
      while (bytes > limitBytes) {
        evict(order.removeFirst());
      }
    }
  }

  /** A small queue of a tenth of the disk, a main queue with up to three passes, and ghosts. */
  static final class S3Fifo extends ReplayedDisk {
    private final SequencedMap<Integer, Long> small = new LinkedHashMap<>();
    private final SequencedSet<Integer> main = new LinkedHashSet<>();
    private final SequencedSet<Integer> ghosts = new LinkedHashSet<>();
    private final Map<Integer, Integer> uses = new HashMap<>();
    private long smallBytes;

    S3Fifo(long limitBytes) {
      super(limitBytes);
    }

    @Override
    void stored(int key) {
      uses.merge(key, 0, (before, _) -> Math.min(3, before + 1));
      if (ghosts.remove(key)) {
        main.add(key);
      } else if (!main.contains(key)) {
        smallBytes += sizeOf(key) - Objects.requireNonNullElse(small.put(key, sizeOf(key)), 0L);
      }
      while (bytes > limitBytes) {
        makeRoom();
      }
    }

    private void makeRoom() {
      boolean fromSmall = smallBytes > limitBytes / 10 || main.isEmpty();
      int key = fromSmall ? small.firstEntry().getKey() : main.removeFirst();
      smallBytes -= Objects.requireNonNullElse(small.remove(key), 0L);
      int used = Objects.requireNonNull(uses.remove(key));
      if (used > (fromSmall ? 1 : 0)) {
        uses.put(key, fromSmall ? 0 : used - 1);
        main.add(key);
        return;
      }
      evict(key);
      if (fromSmall && ghosts.add(key) && ghosts.size() > main.size()) {
        ghosts.removeFirst();
      }
    }
  }

  /** Caffeine's W-TinyLFU, which adapts its window. */
  static class TinyLfu extends ReplayedDisk {
    private final Map<Integer, Long> sizes;

    TinyLfu(long limitBytes) {
      super(limitBytes);
      sizes =
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(limitBytes)
              .<Integer, Long>weigher((_, size) -> size.intValue())
              .<Integer, Long>evictionListener((key, _, _) -> evict(Objects.requireNonNull(key)))
              .<Integer, Long>build()
              .asMap();
    }

    @Override
    void stored(int key) {
      sizes.put(key, sizeOf(key));
    }
  }

  /** The same for each tile and level apart, which shows what whole extents give up. */
  static final class TinyLfuOfTiles extends TinyLfu {
    TinyLfuOfTiles(long limitBytes) {
      super(limitBytes);
    }

    @Override
    long play(int stretch, BitSet pieces, double nowMs) {
      long fetched = 0;
      for (int piece : pieces.stream().toArray()) {
        BitSet one = new BitSet();
        one.set(piece);
        fetched += super.play(stretch * Pieces.IN_SEGMENT + piece, one, nowMs);
      }
      return fetched;
    }
  }

  /** The edge's own order. */
  static final class Viewings extends ReplayedDisk {
    private static final double VIEWER_BYTES =
        SiteSpec.MBPS_A_VIEWER * 1e6 / 8 * ExtentName.SEGMENTS;

    private final EvictionOrder<Integer> order;
    private final boolean admitsAll;

    Viewings(long limitBytes, double halfLifeHours, double leastViewers, boolean admitsAll) {
      super(limitBytes);
      this.admitsAll = admitsAll;
      order = new EvictionOrder<>(halfLifeHours * 3_600_000, leastViewers * VIEWER_BYTES);
    }

    @Override
    boolean admits(int key, double nowMs) {
      order.viewed(key, 1, nowMs);
      double stretchBytes = Bitrates.FULL_SIZE.segmentBytes() * ExtentName.SEGMENTS;
      return admitsAll || limitBytes - bytes >= stretchBytes || order.admits(key);
    }

    @Override
    void stored(int key) {
      order.add(key, sizeOf(key), Double.NEGATIVE_INFINITY);
      while (bytes > limitBytes) {
        int first = Objects.requireNonNull(order.first());
        order.remove(first);
        evict(first);
      }
    }
  }
}
