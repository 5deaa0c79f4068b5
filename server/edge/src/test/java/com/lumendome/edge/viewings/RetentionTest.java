package com.lumendome.edge.viewings;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final Duration MONTH = ViewingArchive.MAX_AGE;

  private Duration passed = Duration.ZERO;
  private Duration error = Duration.ZERO;
  private final AgreedClock clock =
      new AgreedClock(() -> START.plus(passed).plus(error), () -> passed.toMillis() * 1_000);
  private Retention retention = new Retention(clock);

  @Test
  void aShorterSettingCountsOnlyOnceItHasStoodForAMinute() {
    Duration halfSaved = Duration.ofDays(3);
    assertThat(cutoffAfter(61, MONTH)).isEqualTo(now().minus(MONTH));
    assertThat(cutoffAfter(60, halfSaved)).isBefore(now().minus(MONTH));
    assertThat(cutoffAfter(1, halfSaved)).isEqualTo(now().minus(halfSaved));
  }

  @Test
  void clocksThatLeapAheadTogetherMakeNoRecordOlder() {
    cutoffAfter(61, MONTH);
    error = Duration.ofDays(100);
    assertThat(cutoffAfter(120, MONTH)).isEqualTo(now().minus(MONTH));
    error = Duration.ZERO;
    assertThat(cutoffAfter(1, MONTH)).isEqualTo(now().minus(MONTH));
  }

  @Test
  void clocksThatWereBehindDelayExpiryForAMonthAtMost() {
    error = Duration.ofDays(-1_000);
    cutoffAfter(61, MONTH);
    error = Duration.ZERO;
    passed = passed.plus(MONTH).plusHours(1);
    assertThat(cutoffAfter(1, MONTH)).isEqualTo(now().minus(MONTH));
  }

  @Test
  @KnownBug(journal = "wrong-clocks-at-start-expire-records", failsWith = "after a restart")
  void aSiteThatStartsWhileTheClocksAreAheadMakesNoRecordOlder() {
    cutoffAfter(61, MONTH);
    error = Duration.ofDays(100);
    retention = new Retention(clock);
    assertThat(cutoffAfter(120, MONTH)).as("after a restart").isBeforeOrEqualTo(now().minus(MONTH));
  }

  /** The latest of so many looks, a second apart. The stores' clocks say what the site's does. */
  private Instant cutoffAfter(int seconds, Duration setting) {
    return IntStream.range(0, seconds)
        .mapToObj(
            _ -> {
              passed = passed.plusSeconds(1);
              clock.agreeWith(List.of());
              return clock.instant().minus(retention.keep(setting));
            })
        .max(Instant::compareTo)
        .orElseThrow();
  }

  private Instant now() {
    return START.plus(passed);
  }
}
