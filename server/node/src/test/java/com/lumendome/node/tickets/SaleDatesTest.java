package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.node.keys.Ticket;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SaleDatesTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long SALE_UPTIME_MS = 5_000;
  private static final long SALE_MS = START_MS + SALE_UPTIME_MS;
  private static final long KNOWN_SERIAL = 7;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 0",
    "600000, 0, 0, 0",
    "600000, 600000, 0, 0",
    "600000, 0, 600000, 0",
    "0, 600000, 600000, 0",
    "-600000, 0, 0, -600000",
    "0, 0, -600000, -600000"
  })
  void aSaleIsAsOldAsTheSlowestClockMakesIt(
      long originAheadMs, long s1AheadMs, long s2AheadMs, long dateAheadMs) {
    AccessRules rules = heard(heard(AccessRules.NONE, s1AheadMs), s2AheadMs);

    assertThat(SaleDates.serialOf(ticket("run", sold(originAheadMs)), rules))
        .isEqualTo(SALE_MS + dateAheadMs);
  }

  @Test
  void aDateCountsForNothingUnlessASiteHasHeardThatRun() {
    AccessRules rules = heard(AccessRules.NONE, 0);

    assertThat(SaleDates.serialOf(ticket("other", sold(0)), rules)).isEqualTo(KNOWN_SERIAL);
    assertThat(SaleDates.serialOf(ticket("run", null), rules)).isEqualTo(KNOWN_SERIAL);
  }

  @Test
  void clocksThatNearlyAgreeChangeTheRulesOnce() {
    AccessRules rules = heard(AccessRules.NONE, 0);

    assertThat(heard(rules, -100)).isEqualTo(rules);
    assertThat(heard(rules, -101)).isNotEqualTo(rules);
  }

  /** By a site, a minute after the origin's start. */
  private static AccessRules heard(AccessRules rules, long siteAheadMs) {
    Instant wallClock = Instant.ofEpochMilli(START_MS + 60_000 + siteAheadMs);
    return rules.merge(SaleDates.heard(rules, new SaleDates.Uptime("run", 60_000), wallClock));
  }

  private static Ticket.SaleDate sold(long originAheadMs) {
    return new Ticket.SaleDate(SALE_MS + originAheadMs, SALE_UPTIME_MS);
  }

  private static Ticket ticket(String run, Ticket.@Nullable SaleDate sold) {
    return new Ticket(
        "ann",
        Digest.ZERO,
        "",
        "origin1",
        Ticket.OPEN,
        Instant.MAX,
        KNOWN_SERIAL,
        0,
        false,
        run,
        sold);
  }
}
