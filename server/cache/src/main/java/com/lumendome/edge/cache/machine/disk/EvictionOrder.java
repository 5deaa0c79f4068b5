package com.lumendome.edge.cache.machine.disk;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders extents by their viewings for each byte. A viewing counts half as much after every
 * half-life. A scan is one viewing, so it displaces nothing that is popular. See
 * journal/disk-eviction.md.
 *
 * <p>A <em>rank</em> is the time at which a single viewing would weigh the same. Ranks therefore
 * need no aging, and one of an extent that was viewed once is simply when that was.
 */
public final class EvictionOrder<K> {
  public static final double HALF_LIFE_MS = 24 * 3_600_000.0;

  /** The ranks of absent extents that are kept, so that they can earn a place: 290 long shows. */
  private static final int MOST_ABSENT = 1 << 16;

  private static final double LEAST_STEP_MS = 0.001;

  private record Place<K>(K key, double rankMs, long bytes, double worthMs, long serial) {}

  private final NavigableSet<Place<K>> order =
      new TreeSet<>(
          Comparator.<Place<K>>comparingDouble(Place::worthMs).thenComparingLong(Place::serial));
  private final NavigableSet<Place<K>> spared = new TreeSet<>(order.comparator());
  private final Map<K, Place<K>> places = new HashMap<>();
  private final SequencedMap<K, Double> absentRanksMs = new LinkedHashMap<>();
  private final double lifeMs;
  private final double leastBytes;
  private long serials;
  private long presentBytes;

  /**
   * Smaller extents, and absent ones, count as {@code leastBytes}. More means fewer writes, and
   * more fetches.
   */
  public EvictionOrder(double halfLifeMs, double leastBytes) {
    this.leastBytes = leastBytes;
    lifeMs = halfLifeMs / Math.log(2);
  }

  public long presentBytes() {
    return presentBytes;
  }

  /** Negative infinity if nothing is known of it. */
  public double rankMs(K key) {
    Place<K> place = places.get(key);
    return place != null ? place.rankMs : absentRanksMs.getOrDefault(key, Double.NEGATIVE_INFINITY);
  }

  /** What orders a present extent: its rank, less what its size costs. */
  double worthMs(K key) {
    Place<K> place = places.get(key);
    return place != null ? place.worthMs : Double.NEGATIVE_INFINITY;
  }

  /** Makes it present, with at least this rank. */
  public void add(K key, long bytes, double leastRankMs) {
    double rankMs = Math.max(leastRankMs, rankMs(key));
    Place<K> place = new Place<>(key, rankMs, bytes, rankMs - costMs(bytes), serials++);
    Place<K> before = places.put(key, place);
    if (before == null) {
      absentRanksMs.remove(key);
    }
    enlist(place, before != null && unlist(before));
  }

  /** A spared extent is never the next to go, and its bytes do not count, but it keeps a rank. */
  void spare(K key, boolean isSpared) {
    Place<K> place = places.get(key);
    if (place != null) {
      unlist(place);
      enlist(place, isSpared);
    }
  }

  /** Makes it present, and the last to go. */
  public void promote(K key, long bytes, double nowMs) {
    double topMs = Math.max(topMs(order), topMs(spared)) + LEAST_STEP_MS;
    add(key, bytes, Math.max(nowMs, topMs) + costMs(bytes));
  }

  /** Counts a viewing, or a part of one, whether the extent is present or not. */
  public void viewed(K key, double viewings, double nowMs) {
    double weight = StrictMath.exp((rankMs(key) - nowMs) / lifeMs) + viewings;
    double rankMs = nowMs + lifeMs * StrictMath.log(weight);
    Place<K> place = places.get(key);
    if (place != null) {
      add(key, place.bytes, rankMs);
    } else {
      remember(key, rankMs);
    }
  }

  /** Whether it is present, or worth more than what would go for it. */
  public boolean admits(K key) {
    return order.isEmpty() || rankMs(key) >= order.first().worthMs;
  }

  /** The next to go. */
  public @Nullable K first() {
    return order.isEmpty() ? null : order.first().key;
  }

  public void remove(K key) {
    Place<K> place = places.remove(key);
    if (place != null) {
      unlist(place);
      remember(key, place.rankMs);
    }
  }

  private void enlist(Place<K> place, boolean isSpared) {
    (isSpared ? spared : order).add(place);
    presentBytes += isSpared ? 0 : place.bytes;
  }

  /** Returns whether it was spared. */
  private boolean unlist(Place<K> place) {
    presentBytes -= order.remove(place) ? place.bytes : 0;
    return spared.remove(place);
  }

  private double topMs(NavigableSet<Place<K>> among) {
    return among.isEmpty() ? Double.NEGATIVE_INFINITY : among.last().worthMs;
  }

  private double costMs(long bytes) {
    return lifeMs * StrictMath.log(Math.max(1, bytes / leastBytes));
  }

  private void remember(K key, double rankMs) {
    absentRanksMs.putLast(key, rankMs);
    if (absentRanksMs.size() > MOST_ABSENT) {
      absentRanksMs.pollFirstEntry();
    }
  }
}
