package com.lumendome.routing;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * How many tickets that open later this node has given each site as their home. No site's news
 * counts those, however long the sale lasts. Any thread may use it.
 */
final class AdvanceSales {
  /** Past so many, the hour for which nothing has been sold longest is forgotten. */
  private static final int MOST_HOURS = 1_024;

  private final int sites;
  private final SequencedMap<Instant, AtomicIntegerArray> byHour = new LinkedHashMap<>();

  AdvanceSales(int sites) {
    this.sites = sites;
  }

  /** By the site's number, of the tickets that open in the same hour. The caller adds to it. */
  synchronized AtomicIntegerArray homesOfThoseThatOpen(Instant opens) {
    Instant hour = opens.truncatedTo(ChronoUnit.HOURS);
    AtomicIntegerArray homes = byHour.computeIfAbsent(hour, _ -> new AtomicIntegerArray(sites));
    byHour.putLast(hour, homes);
    if (byHour.size() > MOST_HOURS) {
      byHour.pollFirstEntry();
    }
    return homes;
  }
}
