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
 * Orders extents by their viewings, each of which counts half as much after every half-life. A scan
 * is one viewing, so it displaces nothing that has had two. See journal/disk-eviction.md.
 *
 * <p>A <em>rank</em> is the time at which a single viewing would weigh the same. Ranks therefore
 * need no aging, and one of an extent that was viewed once is simply when that was.
 */
public final class EvictionOrder<K> {
  public static final double HALF_LIFE_MS = 24 * 3_600_000.0;

  /** The ranks of absent extents that are kept, so that they can earn a place: 290 long shows. */
  private static final int MOST_ABSENT = 1 << 16;

  private static final double LEAST_STEP_MS = 0.001;

  private record Place<K>(K key, double rankMs, long serial) {}

  private final NavigableSet<Place<K>> order =
      new TreeSet<>(
          Comparator.<Place<K>>comparingDouble(Place::rankMs).thenComparingLong(Place::serial));
  private final Map<K, Place<K>> places = new HashMap<>();
  private final SequencedMap<K, Double> absentRanksMs = new LinkedHashMap<>();
  private final double lifeMs;
  private long serials;

  public EvictionOrder(double halfLifeMs) {
    lifeMs = halfLifeMs / Math.log(2);
  }

  /** Negative infinity if nothing is known of it. */
  public double rankMs(K key) {
    Place<K> place = places.get(key);
    return place != null ? place.rankMs : absentRanksMs.getOrDefault(key, Double.NEGATIVE_INFINITY);
  }

  /** Makes it present, with at least this rank. */
  public void add(K key, double leastRankMs) {
    Place<K> place = new Place<>(key, Math.max(leastRankMs, rankMs(key)), serials++);
    Place<K> before = places.put(key, place);
    if (before == null) {
      absentRanksMs.remove(key);
    } else {
      order.remove(before);
    }
    order.add(place);
  }

  /** Makes it present, and the last to go. */
  public void promote(K key, long nowMs) {
    add(key, order.isEmpty() ? nowMs : Math.max(nowMs, order.last().rankMs + LEAST_STEP_MS));
  }

  /** Counts a viewing, or a part of one, whether the extent is present or not. */
  public void viewed(K key, double viewings, long nowMs) {
    double weight = StrictMath.exp((rankMs(key) - nowMs) / lifeMs) + viewings;
    double rankMs = nowMs + lifeMs * StrictMath.log(weight);
    if (places.containsKey(key)) {
      add(key, rankMs);
    } else {
      remember(key, rankMs);
    }
  }

  /** Whether it is present, or worth more than what would go for it. */
  public boolean admits(K key) {
    return order.isEmpty() || rankMs(key) >= order.first().rankMs;
  }

  /** The next to go. */
  public @Nullable K first() {
    return order.isEmpty() ? null : order.first().key;
  }

  public void remove(K key) {
    Place<K> place = places.remove(key);
    if (place != null) {
      order.remove(place);
      remember(key, place.rankMs);
    }
  }

  private void remember(K key, double rankMs) {
    absentRanksMs.putLast(key, rankMs);
    if (absentRanksMs.size() > MOST_ABSENT) {
      absentRanksMs.pollFirstEntry();
    }
  }
}
