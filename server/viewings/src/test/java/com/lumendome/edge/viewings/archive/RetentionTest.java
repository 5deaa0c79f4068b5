package com.lumendome.edge.viewings.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site has records of the day on which each test begins. */
class RetentionTest {
  private static final Instant START = Instant.parse("2027-01-01T12:00:00Z");
  private static final LocalDate FIRST_DAY = LocalDate.parse("2027-01-01");
  private static final Duration MONTH = Retention.MAX_AGE;

  @TempDir Path folder;

  private Duration passed = Duration.ZERO;
  private Duration error = Duration.ZERO;
  private Duration bootedAt = Duration.ZERO;
  private long boot = 1;
  private long storesBoot = -1;
  private AgreedClock clock;
  private Retention retention;

  @BeforeEach
  void start() throws IOException {
    restart();
    assertThat(isDueWithin(61, MONTH)).isFalse();
  }

  @Test
  void aShorterSettingCountsOnlyOnceItHasStoodForAMinute() throws IOException {
    Duration halfSaved = Duration.ofDays(3);
    passed = passed.plusDays(10);
    assertThat(isDueWithin(60, halfSaved)).isFalse();
    assertThat(isDueWithin(1, halfSaved)).isTrue();
  }

  @Test
  void clocksThatLeapAheadTogetherMakeNoRecordOlder() throws IOException {
    error = Duration.ofDays(100);
    assertExpiresAfter(MONTH);
  }

  @Test
  void clocksThatWereBehindForAMomentDelayNothing() throws IOException {
    error = Duration.ofDays(-40);
    assertThat(isDueWithin(25, MONTH)).isFalse();
    error = Duration.ZERO;
    assertExpiresAfter(MONTH);
  }

  @Test
  void recordsThatWereDatedByClocksThatWereBehindGetTheirWholeTime() throws IOException {
    LocalDate wrongDay = FIRST_DAY.minusDays(40);
    error = Duration.ofDays(-40);
    isDueWithin(25, MONTH);
    error = Duration.ZERO;
    isDueWithin(1, MONTH);
    assertThat(retention.due(MONTH)).rejects(wrongDay).accepts(wrongDay.minusDays(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"no machine", "the site", "the stores"})
  void aSiteThatStartsWhileTheClocksAreAheadMakesNoRecordOlder(String rebooted) throws IOException {
    passed = passed.plusDays(10);
    error = Duration.ofDays(100);
    switch (rebooted) {
      case "the site" -> rebootSite();
      case "the stores" -> storesBoot--;
      default -> {}
    }
    restart();
    assertExpiresAfter(MONTH.minusDays(10));
  }

  @Test
  void aStopThatNoMachineHasMeasuredDoesNotCount() throws IOException {
    passed = passed.plusDays(10);
    rebootSite();
    storesBoot--;
    restart();
    assertExpiresAfter(MONTH);
  }

  @Test
  void withNoSavedAgesTheDatesDecide() throws IOException {
    Files.writeString(folder.resolve("ages"), "damaged");
    passed = passed.plusDays(10).plusHours(12);
    restart();
    assertExpiresAfter(MONTH.minusDays(10));
  }

  @Test
  void aFlippedBitInTheSavedAgesMakesNoRecordOlder() throws IOException {
    byte[] whole = Files.readAllBytes(folder.resolve("ages"));
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(folder.resolve("ages"), damaged);
      restart();
      clock.agreeWith(List.of());
      for (int look = 0; look < 62; look++) {
        assertThat(retention.due(MONTH).test(FIRST_DAY)).as("bit %d", bit).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatASlowSiteDatedBeforeItHeardTheStoresGetTheirWholeTime(boolean restarts)
      throws IOException {
    LocalDate wrongDay = FIRST_DAY.minusDays(40);
    error = Duration.ofDays(-40);
    restart();
    assertThat(retention.due(MONTH)).rejects(wrongDay);
    retention.save();

    error = Duration.ZERO;
    if (restarts) {
      restart();
    }
    isDueWithin(120, MONTH);
    assertThat(retention.due(MONTH)).rejects(wrongDay);
    passed = passed.plus(MONTH);
    assertThat(retention.due(MONTH)).accepts(wrongDay);
  }

  @Test
  void agesThatWereSavedWithoutAChecksumCount() throws IOException {
    Path file = folder.resolve("ages");
    Files.writeString(file, Files.readString(file).replaceAll(",\"sum\":\"\\w+\"", ""));
    assertThat(file).content().doesNotContain("sum");
    error = Duration.ofDays(100);
    restart();
    assertExpiresAfter(MONTH);
  }

  private void assertExpiresAfter(Duration rest) throws IOException {
    assertThat(isDueWithin(120, MONTH)).as("at once").isFalse();
    passed = passed.plus(rest).minusMinutes(10);
    assertThat(isDueWithin(1, MONTH)).as("just before its time").isFalse();
    passed = passed.plusMinutes(15);
    assertThat(isDueWithin(1, MONTH)).as("just after its time").isTrue();
  }

  private void rebootSite() {
    boot++;
    bootedAt = passed;
  }

  private void restart() {
    clock =
        new AgreedClock(
            () -> START.plus(passed).plus(error), () -> passed.minus(bootedAt).toMillis() * 1_000);
    retention = new Retention(clock, boot, folder.resolve("ages"));
  }

  /** Looks once a second. The stores' wall clocks say what the site's does. */
  private boolean isDueWithin(int seconds, Duration setting) throws IOException {
    boolean due = false;
    for (int look = 0; look < seconds; look++) {
      passed = passed.plusSeconds(1);
      clock.agreeWith(List.of(), Map.of(storesBoot, clock.offsetOf(passed.toMillis())));
      due |= retention.due(setting).test(FIRST_DAY);
      retention.save();
    }
    return due;
  }
}
