package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.Settings;
import com.lumendome.node.keys.Ticket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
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
    "0, 0, 0",
    "600000, 0, 0",
    "600000, 600000 0, 0",
    "600000, 0 600000 0, 0",
    "600000, 600000 600000 0 0, 0",
    "0, 600000 600000, 0",
    "0, 0 600000 600000, 0",
    "0, 0 -600000 0, 0",
    "0, 0 -600000, -600000",
    "0, 0 -600000 -600000 0, -600000",
    "-600000, 0 0 0, -600000"
  })
  void aSaleIsNoLaterThanItsOriginAndAllWitnessesButOneOfThreeMakeIt(
      long originAheadMs, String witnessesAheadMs, long dateAheadMs) {
    AccessRules rules = AccessRules.NONE;
    for (String aheadMs : witnessesAheadMs.split(" ", -1)) {
      rules = heard(rules, "w" + rules.size(), Long.parseLong(aheadMs));
    }
    Ticket ticket = ticket("run", sold(originAheadMs));

    assertThat(follows(ticket, SALE_MS + dateAheadMs, rules)).isTrue();
    assertThat(follows(ticket, SALE_MS + dateAheadMs + 1, rules)).isFalse();
  }

  @Test
  void aDateCountsForNothingUnlessSomebodyHasHeardThatRun() {
    AccessRules rules = heard(AccessRules.NONE, "w", 0);

    for (Ticket ticket : List.of(ticket("ru", sold(0)), ticket("run", null))) {
      assertThat(follows(ticket, KNOWN_SERIAL, rules)).isTrue();
      assertThat(follows(ticket, KNOWN_SERIAL + 1, rules)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, true", "2001, false"})
  void norIfAnotherNodeHasSeenItsStartLieInTheFuture(long aheadMs, boolean counts) {
    AccessRules rules = heard(AccessRules.NONE, "w", aheadMs);
    Member other = new Member("registrar1", Role.REGISTRAR, Address.loopback(7_100));

    rules = rules.merge(SaleDates.doubts(rules, other, Instant.ofEpochMilli(START_MS)));

    assertThat(follows(ticket("run", sold(aheadMs)), START_MS, rules)).isEqualTo(counts);
  }

  @Test
  void oneFastWitnessOfThreeRaisesNoDoubt() {
    AccessRules rules = heard(heard(heard(AccessRules.NONE, "a", 600_000), "b", 0), "c", 0);
    Member other = new Member("registrar1", Role.REGISTRAR, Address.loopback(7_100));

    assertThat(SaleDates.doubts(rules, other, Instant.ofEpochMilli(START_MS)))
        .isEqualTo(AccessRules.NONE);
  }

  @Test
  void clocksThatNearlyAgreeChangeTheRulesOnce() {
    AccessRules rules = heard(AccessRules.NONE, "w", 0);

    assertThat(heard(rules, "w", -100)).isEqualTo(rules);
    assertThat(heard(rules, "w", -101)).isNotEqualTo(rules);
  }

  @Test
  void aNodeOnTheOriginsMachineIsNoWitnessUnlessAllAre() {
    ClusterFile local = LocalCluster.of(Settings.defaults(Path.of("/")), 2, 7_100);
    Member origin = local.member("origin1");
    Member far = new Member("origin2", Role.ORIGIN, new Address("192.0.2.1", 7_100));
    ClusterFile apart =
        new ClusterFile(
            local.settings(),
            List.of(origin, far),
            local.registrarGroups(),
            local.traceGroups(),
            local.sites());

    assertThat(SaleDates.witness(local, local.member("registrar1"), origin)).contains("registrar1");
    assertThat(SaleDates.witness(apart, local.member("registrar1"), origin)).isEmpty();
    assertThat(SaleDates.witness(apart, local.member("s1"), far))
        .isPresent()
        .isEqualTo(SaleDates.witness(apart, local.member("s2"), far));
  }

  @Test
  void aTraceStoreElsewhereLeavesTheOriginItsWitnesses() {
    ClusterFile local = LocalCluster.of(Settings.defaults(Path.of("/")), 2, 7_100);
    Member store = new Member("traces3", Role.TRACES, new Address("192.0.2.1", 7_100));
    ClusterFile apart =
        new ClusterFile(
            local.settings(),
            local.origins(),
            local.registrarGroups(),
            List.of(List.of(local.member("traces1"), local.member("traces2"), store)),
            local.sites());

    assertThat(SaleDates.witness(apart, local.member("registrar1"), local.member("origin1")))
        .contains("registrar1");
  }

  @Test
  void soDoesALaterGroupOfRegistrars() {
    ClusterFile local = LocalCluster.of(Settings.defaults(Path.of("/")), 2, 7_100);
    List<Member> later =
        IntStream.rangeClosed(4, 6)
            .mapToObj(n -> new Member("registrar" + n, Role.REGISTRAR, new Address("192.0.2.1", n)))
            .toList();
    ClusterFile apart =
        new ClusterFile(
            local.settings(),
            local.origins(),
            List.of(local.registrarGroups().getFirst(), later),
            local.traceGroups(),
            local.sites());

    assertThat(SaleDates.witness(apart, local.member("registrar1"), local.member("origin1")))
        .contains("registrar1");
  }

  private static boolean follows(Ticket ticket, long serial, AccessRules rules) {
    return SaleDates.order(ticket, serial, rules) == SaleDates.Verdict.AFTER;
  }

  /** A minute after the origin's start. */
  private static AccessRules heard(AccessRules rules, String witness, long aheadMs) {
    Instant wallClock = Instant.ofEpochMilli(START_MS + 60_000 + aheadMs);
    return rules.merge(
        SaleDates.heard(rules, witness, new SaleDates.Uptime("run", 60_000), wallClock));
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
