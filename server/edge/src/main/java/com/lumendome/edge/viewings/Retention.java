package com.lumendome.edge.viewings;

import java.time.Duration;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Says how far behind the {@link AgreedClock} records may be erased. That is final, so it waits out
 * a cluster file that is half saved, and does not count a leap of the clock as age. One thread
 * calls it, about once a second.
 */
final class Retention {
  /** Longer than any record has been kept. */
  static final Duration FOR_EVER = Duration.ofDays(365_000);

  private static final int LOOKS = 60;
  private static final long HOUR_MS = 3_600_000;

  private final AgreedClock clock;

  /** For each monotonic hour, the least by which the clock led the monotonic one. */
  private final NavigableMap<Long, Long> leadsMs = new TreeMap<>();

  private Duration setting = FOR_EVER;
  private int looks;

  Retention(AgreedClock clock) {
    this.clock = clock;
  }

  Duration keep(Duration latest) {
    looks = latest.equals(setting) ? Math.min(looks + 1, LOOKS) : 0;
    setting = latest;
    if (!clock.isAgreed()) {
      return FOR_EVER;
    }
    long nowMs = clock.millis();
    long leadMs = clock.offsetOf(nowMs);
    long hour = Math.floorDiv(nowMs - leadMs, HOUR_MS);
    leadsMs.merge(hour, leadMs, Math::min);
    // By then, whatever was dated before a leap is due in any case.
    leadsMs.headMap(hour - ViewingArchive.MAX_AGE.toHours()).clear();
    return looks < LOOKS
        ? FOR_EVER
        : setting.plusMillis(leadMs - Collections.min(leadsMs.values()));
  }
}
