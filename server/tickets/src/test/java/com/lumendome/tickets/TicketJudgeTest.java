package com.lumendome.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketAlgorithm;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.media.Digest;
import com.lumendome.media.range.ShowRange;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessChange.HourPassed;
import com.lumendome.state.access.AccessChange.OldRevocations;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.access.Revocations;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.OldListing;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.Denial.Kind;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jwt.SignedJWT;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketJudgeTest {
  private static final Digest SHOW = new Digest(1, 2, 3, 4);
  private static final Duration HOUR = Duration.ofHours(1);

  private final Map<String, Instant> otherOrigins = new HashMap<>();
  private Keys keys;
  private Instant atOrigin;
  private Duration siteAhead = Duration.ZERO;
  private boolean originHeard = true;
  private boolean registrarsHeard;
  private MemoryLog log = new MemoryLog();

  @BeforeEach
  void makeKeys(@TempDir Path folder) throws IOException {
    keys = new Keys(LocalCluster.create(folder.resolve("cluster.yaml"), 1).settings().keys());
    atOrigin = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    shareSecrets();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, -5, 24 * 400, -24 * 400})
  void aTicketBeginsAViewingInItsWindowAndItsPassGoesOnToTheEndOnAnySitesClock(int hoursAhead) {
    siteAhead = Duration.ofHours(hoursAhead);
    otherOrigins.put("origin2", atOrigin.minus(siteAhead));
    Instant opens = atOrigin.plus(Duration.ofDays(30));
    String ticket = issue("ann", opens);

    atOrigin = opens.minusMillis(1);
    assertDenied(ticket, Kind.EARLY, "opens at " + opens);
    atOrigin = opens;
    String pass = pass(ticket);
    atOrigin = opens.plus(HOUR).minusMillis(1);
    assertThat(judge().admit(ticket).toExpiry()).hasMillis(1);
    atOrigin = opens.plus(HOUR);
    assertDenied(ticket, Kind.TICKET, "expired");
    atOrigin = atOrigin.plus(Ticket.VIEWING).minusMillis(1);
    assertThat(judge().admit(pass).ticket().viewer()).isEqualTo("ann");
    atOrigin = atOrigin.plusMillis(1);
    assertDenied(pass, Kind.TICKET, "viewing ended");
  }

  @Test
  void aTicketThatWasValidAtAnyMomentOfItsWaitIsAdmitted() {
    Duration waited = Duration.ofSeconds(3);
    Instant opens = atOrigin.plus(HOUR);
    String ticket = issue("ann", opens);

    atOrigin = opens.minusMillis(1);
    assertThatThrownBy(() -> judge().admit(ticket, 0, false, waited)).hasMessageContaining("opens");
    atOrigin = opens;
    assertThat(judge().admit(ticket, 0, false, waited).toExpiry()).isEqualTo(HOUR);
    atOrigin = opens.plus(HOUR).plus(waited).minusMillis(1);
    assertThat(judge().admit(ticket, 0, false, waited).ticket().viewer()).isEqualTo("ann");
    atOrigin = atOrigin.plusMillis(1);
    assertThatThrownBy(() -> judge().admit(ticket, 0, false, waited))
        .hasMessageContaining("expired");
  }

  @Test
  void aSiteThatHasOnlyItsOwnClockSendsTheViewerOn() {
    String ticket = issue("ann", Ticket.OPEN);
    originHeard = false;
    assertDenied(ticket, Kind.SITE, "has not heard its origin's clock");
    otherOrigins.put("origin2", atOrigin);
    assertThat(judge().admit(ticket).passed()).isFalse();
    siteAhead = HOUR;
    assertDenied(ticket, Kind.SITE, "has not heard its origin's clock");
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 100})
  void aSiteThatHasHeardNoOriginJudgesAPassByTheRegistrarsAndNeverByItsOwnClock(int hoursAhead) {
    String pass = pass(issue("ann", Ticket.OPEN));
    siteAhead = Duration.ofHours(hoursAhead);
    originHeard = false;
    assertDenied(pass, Kind.SITE, "the pass may be good");

    registrarsHeard = true;
    assertThat(judge().admit(pass).toExpiry()).isEqualTo(HOUR);
    atOrigin = atOrigin.plus(HOUR).plus(Ticket.VIEWING);
    assertDenied(pass, Kind.SITE, "viewing ended");
  }

  @Test
  void aTicketOfTheFirstReleaseGoesByTheSlowestOriginAndGetsAPass() {
    String ticket = issuer().issue("ann", SHOW, HOUR);
    siteAhead = HOUR.multipliedBy(5);
    otherOrigins.put("origin2", atOrigin.plus(siteAhead));
    assertThat(judge().admit(pass(ticket)).passed()).isTrue();
    revoke("ann");
    assertDenied(ticket, Kind.TICKET, "revoked");
  }

  @Test
  void aPassIsWorthNothingWithoutTheSecretOrWithoutATicket() {
    String signed = issue("\"".repeat(Ticket.MAX_VIEWER_BYTES), Ticket.OPEN);
    Ticket ticket = judge().admit(pass(signed)).ticket();
    String secret = log.part(AccessState.KIND).use(ticket.keyId()).passSecret();
    String altered = signed.substring(0, signed.length() - 8) + "AAAAAAAA";

    assertDenied(Pass.seal(signed, ticket, "0".repeat(64)), Kind.TICKET, "pass's signature");
    assertDenied(Pass.seal(altered, ticket, secret), Kind.TICKET, "ticket's signature");
    assertDenied(Pass.seal(pass(signed), ticket, secret), Kind.TICKET, "");
    String pass = pass(signed);
    log = new MemoryLog();
    assertDenied(pass, Kind.SITE, "cannot check passes yet");
  }

  @Test
  void eachRevocationEndsWhatCameBeforeItAndNothingAfterItInTheSameInstant() {
    String bob = issue("bob", Ticket.OPEN);
    for (int round = 0; round < 2; round++) {
      String ticket = issue("ann", Ticket.OPEN);
      String pass = pass(ticket);
      revoke("ann");
      assertDenied(ticket, Kind.TICKET, "revoked");
      assertDenied(pass, Kind.TICKET, "revoked");
    }
    assertThat(judge().objection(judge().admit(bob))).isEmpty();
    assertThat(RevocationKey.of("ann")).doesNotContain("ann");
  }

  @Test
  void aRevocationTellsNamesOfOneNormalFormApart() {
    String composed = issue("Zo\u00eb", Ticket.OPEN);
    String decomposed = issue("Zoe\u0308", Ticket.OPEN);

    revoke("Zo\u00eb");
    assertDenied(composed, Kind.TICKET, "revoked");
    assertThat(judge().admit(decomposed).passed()).isFalse();

    composed = issue("Zo\u00eb", Ticket.OPEN);
    revoke("Zoe\u0308");
    assertDenied(decomposed, Kind.TICKET, "revoked");
    assertThat(judge().admit(composed).passed()).isFalse();
  }

  @Test
  void anEarlierVersionsRevocationStillEndsThatVersionsTicket() {
    String name = "Zoe\u0308";
    String ticket =
        issuer()
            .sign(
                new Ticket(
                    name,
                    SHOW,
                    issuer().keyId(),
                    "origin1",
                    Ticket.OPEN,
                    atOrigin.plus(HOUR),
                    0,
                    0,
                    true,
                    "",
                    null));
    commit(new OldRevocations(Map.of(RevocationKey.of("Zo\u00eb"), 1L), Map.of()));
    assertDenied(ticket, Kind.TICKET, "revoked");
  }

  @Test
  void aTicketSoldAfterAShowsReturnIsSentOnByASiteThatHasNotHeardOfIt() {
    String before = issue("ann", Ticket.OPEN);
    list(8, false);
    String after = issue("bob", Ticket.OPEN);
    assertThat(judge().admit(before).passed()).isFalse();
    assertThat(judge().admit(after).passed()).isFalse();

    log = new MemoryLog();
    list(7, true);
    assertDenied(before, Kind.SHOW, "unpublished");
    log.setReachable(false);
    assertDenied(after, Kind.SITE, "not heard yet");
    log.setReachable(true);

    list(9, true);
    assertDenied(after, Kind.SHOW, "unpublished");
  }

  @Test
  void anAdvanceTicketThatWillNotWorkSaysSoBeforeItOpens() {
    String anns = issue("ann", atOrigin.plus(HOUR));
    String bobs = issue("bob", atOrigin.plus(HOUR));

    revoke("ann");
    list(1, true);

    assertDenied(anns, Kind.TICKET, "revoked");
    assertDenied(bobs, Kind.SHOW, "unpublished");
  }

  @Test
  void anOldRevocationThatIsHandedInLateEndsOldTicketsAndNoNewOne() {
    String old = issuer().issue("ann", SHOW, HOUR);
    String fresh = issue("ann", Ticket.OPEN);

    commit(new OldRevocations(Map.of(RevocationKey.of("ann"), Long.MAX_VALUE), Map.of()));

    assertDenied(old, Kind.TICKET, "revoked");
    assertThat(judge().admit(fresh).passed()).isFalse();
  }

  @Test
  void aTicketFromALogThatWasLostPlaysAndCanBeRevoked() {
    String ticket =
        issuer()
            .sign(
                new Ticket(
                    "ann",
                    SHOW,
                    issuer().keyId(),
                    "origin1",
                    Ticket.OPEN,
                    atOrigin.plus(HOUR),
                    AccessState.serialAt(1_000_000),
                    0,
                    false,
                    "lost",
                    null));
    assertThat(judge().admit(ticket).passed()).isFalse();

    revoke("ann");

    assertDenied(ticket, Kind.TICKET, "revoked");
  }

  @Test
  void aTicketWhoseRevocationWasDroppedStaysDeadThoughEveryClockGoesBack() {
    String ticket = issue("ann", Ticket.OPEN);
    String pass = pass(ticket);
    revoke("ann");

    for (int hour = 0; hour < 24 * 10; hour++) {
      commit(new HourPassed(hour, atOrigin.plus(HOUR.multipliedBy(hour)).getEpochSecond()));
    }

    assertThat(log.part(AccessState.KIND).revocations()).isZero();
    assertDenied(ticket, Kind.TICKET, "expired");
    assertDenied(pass, Kind.TICKET, "expired");
    assertThat(judge().admit(issue("ann", Ticket.OPEN)).passed()).isFalse();
  }

  @Test
  void aKeyThatTheLogHasRetiredBeginsNoViewingAtASiteWithOlderFiles() {
    String ticket = issue("ann", Ticket.OPEN);
    String pass = pass(ticket);

    commit(new AccessChange.KeysRetired(List.of(issuer().keyId()), false));

    assertDenied(ticket, Kind.TICKET, "retired");
    assertThat(judge().admit(pass).passed()).isTrue();
  }

  @Test
  void aKeyRetiredInDueCourseSparesViewingsAndALeakedOneDoesNot() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> atOrigin);
    TicketJudge stale = judge();
    String ticket = issue("ann", Ticket.OPEN);
    String pass = pass(ticket);
    ticketKeys.add(Duration.ZERO);
    String newer = issue("bob", Ticket.OPEN);
    assertThatThrownBy(() -> stale.admit(newer))
        .isInstanceOfSatisfying(Denial.class, e -> assertThat(e.kind()).isEqualTo(Kind.SITE));
    atOrigin = atOrigin.plusSeconds(1);

    assertThat(ticketKeys.retire(Duration.ofSeconds(1), _ -> true).keptForTickets()).hasSize(1);
    assertThat(ticketKeys.retire(Duration.ofSeconds(1), _ -> false).retired()).hasSize(1);
    assertDenied(ticket, Kind.TICKET, "retired");
    TicketJudge.Admitted watching = judge().admit(pass);

    assertThat(ticketKeys.dropIdle()).hasSize(1);
    assertThat(judge().objection(watching))
        .get()
        .hasToString(Denial.class.getName() + ": the ticket's key is retired");
    assertDenied(pass, Kind.TICKET, "retired");
    assertThat(judge().admit(newer).passed()).isFalse();
  }

  @Test
  void aSiteWithRestoredKeysGoesByWhatOthersHaveDropped() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> atOrigin);
    String ticket = issue("ann", Ticket.OPEN);
    String pass = pass(ticket);
    ticketKeys.add(Duration.ZERO);
    shareSecrets();
    TicketJudge restored = judge();

    ticketKeys.retire(Duration.ZERO, _ -> false);
    commit(new AccessChange.KeysRetired(ticketKeys.retired(), false));
    TicketJudge.Admitted watching = restored.admit(pass);

    ticketKeys.dropIdle();
    commit(new AccessChange.KeysRetired(ticketKeys.dropped(), true));
    assertThat(restored.objection(watching).map(Denial::kind)).contains(Kind.TICKET);
    assertThatThrownBy(() -> restored.admit(ticket)).hasMessageContaining("retired");
    assertThatThrownBy(() -> restored.admit(pass)).hasMessageContaining("retired");
    assertThat(restored.admit(issue("bob", Ticket.OPEN)).passed()).isFalse();
  }

  @Test
  void aLeakedKeyOfASecondSeriesStaysDeadAtASiteOnRestoredFiles(@TempDir Path other)
      throws IOException {
    keys = new Keys(LocalCluster.create(other.resolve("cluster.yaml"), 1).settings().keys());
    shareSecrets();
    String ticket = issue("ann", Ticket.OPEN);
    TicketJudge restored = judge();
    TicketKeys second = new TicketKeys(keys, () -> atOrigin);
    second.add(Duration.ZERO);
    second.dropIdle();
    assertThat(restored.admit(ticket).passed()).isFalse();

    // As when the command is run again, since it could not commit the first time.
    assertThat(second.dropIdle()).isEmpty();
    commit(new AccessChange.KeysRetired(second.dropped(), true));

    assertThatThrownBy(() -> restored.admit(ticket)).hasMessageContaining("retired");
  }

  @Test
  void aKeyThatAnOlderReleaseDroppedUnnotedIsDeadOnceTheUpgradeListsTheRest() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> atOrigin);
    String leaked = issue("ann", Ticket.OPEN);
    String pass = pass(leaked);
    String kept = ticketKeys.add(Duration.ZERO);
    String good = issue("bob", Ticket.OPEN);
    Path published = keys.folder().resolve("public/ticket-keys.json");
    Files.writeString(published, Files.readString(published).replace("\"use\":\"sig\",", ""));
    TicketJudge.Admitted watching = judge().admit(leaked);

    commit(new AccessChange.OlderKeysInForce(Set.of(kept)));
    // As when the command is repeated on restored files.
    commit(new AccessChange.OlderKeysInForce(judge().tickets().keysFromOlderReleases()));

    assertDenied(leaked, Kind.TICKET, "retired");
    assertDenied(pass, Kind.TICKET, "retired");
    assertThat(judge().objection(watching).map(Denial::kind)).contains(Kind.TICKET);
    assertThat(judge().admit(good).passed()).isFalse();
    ticketKeys.add(Duration.ZERO);
    assertThat(judge().admit(issue("cy", Ticket.OPEN)).passed()).isFalse();
  }

  @Test
  void aKeyWithNoDelaySignsAtAnOriginWhoseClockIsBehind() throws IOException {
    String id = new TicketKeys(keys, () -> atOrigin.plus(HOUR)).add(Duration.ZERO);
    assertThat(issuer().keyId()).isEqualTo(id);
  }

  @Test
  void aClockReadingThatGoesRoundTheSitesNeitherDriftsNorBeatsAFreshOne() {
    OriginClocks first = new OriginClocks();
    OriginClocks second = new OriginClocks();
    first.hear("o", new OriginClocks.Reading(1_000_000, 0, 0L), 0, 0);
    for (long nowMs = 1_000; nowMs < 100_000; nowMs += 1_000) {
      second.hear("o", first.readings(nowMs).get("o"), nowMs - 50, nowMs + 50);
      first.hear("o", second.readings(nowMs + 200).get("o"), nowMs + 150, nowMs + 250);
    }
    assertThat(first.of("o", 100_000)).contains(Instant.ofEpochMilli(1_100_000));
    assertThat(second.of("o", 100_000)).contains(Instant.ofEpochMilli(1_099_950));

    first.hear("o", new OriginClocks.Reading(5, 0, 0L), 100_000, 100_000);
    first.hear("o", second.readings(100_001).get("o"), 100_001, 100_001);
    assertThat(first.of("o", 100_002)).contains(Instant.ofEpochMilli(7));
  }

  @Test
  void aSaleThatAnEarlierVersionDatedFollowsARevocationOnlyIfAWitnessAgrees() {
    long soldMs = atOrigin.toEpochMilli();
    Ticket dated =
        new Ticket(
            "ann",
            SHOW,
            issuer().keyId(),
            "origin1",
            Ticket.OPEN,
            atOrigin.plus(HOUR),
            0,
            0,
            false,
            "",
            new Ticket.OldSale("run", soldMs, 5_000));
    TicketJudge.Admitted admitted =
        new TicketJudge.Admitted(
            dated, dated, "", false, HOUR, RevocationKey.covering(dated), List.of(SHOW.toString()));

    commit(new OldRevocations(Map.of(RevocationKey.of("ann"), soldMs), Map.of()));
    assertThat(judge().objection(admitted)).isPresent();
    commit(new OldRevocations(Map.of(), Map.of("run", soldMs - 5_000)));
    assertThat(judge().objection(admitted)).isEmpty();
    commit(new OldRevocations(Map.of(), Map.of("run", soldMs - 5_001)));
    assertThat(judge().objection(admitted)).isPresent();
  }

  @Test
  void aDistantSiteKnowsAnOriginsClockToAFewMillisecondsThoughMostAnswersQueue() {
    OriginClocks direct = new OriginClocks();
    OriginClocks relayed = new OriginClocks();
    for (long askedMs = 0; askedMs <= 20_000; askedMs += 2_000) {
      long queuedMs = askedMs == 8_000 ? 0 : 400;
      direct.hear(
          "o", new OriginClocks.Reading(askedMs + 150, 0, 0L), askedMs, askedMs + 300 + queuedMs);
    }
    relayed.hear("o", direct.readings(21_040).get("o"), 21_000, 21_080);

    assertThat(direct.likeliest("o", 22_000).orElseThrow().toEpochMilli())
        .isBetween(21_997L, 22_003L);
    assertThat(relayed.likeliest("o", 22_000).orElseThrow().toEpochMilli())
        .isBetween(21_997L, 22_003L);
    assertThat(relayed.of("o", 22_000).orElseThrow().toEpochMilli()).isLessThan(22_000);
  }

  @Test
  void theLongestTicketAndItsPassAreTaken() {
    String name = "n".repeat(63);
    long large = AccessState.serialAt(1L << 45);
    // Quotes take the most room, and a name that is not in its normal form takes one more claim.
    String viewer = "\"".repeat(Ticket.MAX_VIEWER_BYTES - 3) + "\ufa19";
    Ticket bare =
        new Ticket(
            viewer,
            SHOW,
            issuer().keyId(),
            name,
            atOrigin,
            atOrigin.plus(HOUR),
            large,
            large,
            false,
            "c".repeat(32),
            null,
            List.of(),
            new Ticket.Extras(
                name, name + "n", atOrigin.toEpochMilli(), Optional.of(new Digest(5, 6, 7, 8))),
            null);
    int ids = RevocationKey.covering(bare).size() * Revocations.MOST_IDS + 1;
    List<Ticket.EpochEnd> past =
        Collections.nCopies(AccessState.WORDS_IN_TICKET / 2, new Ticket.EpochEnd(-1, large));
    Ticket longest =
        bare.following(new Ticket.Follows(Collections.nCopies(ids, -1L), -1, large, past));

    String signed = issuer().sign(longest);
    assertThat(new Tickets(keys, () -> atOrigin).verifySignature(signed)).isEqualTo(longest);
    assertThat(Pass.parse(Pass.seal(signed, longest, "s".repeat(64)))).isPresent();
  }

  @Test
  void aTicketAndItsPassAreGoodForItsTwin() {
    Optional<Digest> twin = Optional.of(new Digest(5, 6, 7, 8));
    String ticket = issue("ann", Ticket.OPEN, new Ticket.Extras("", "", 0, twin));

    assertThat(judge().admit(ticket).ticket().show()).isEqualTo(SHOW);
    assertThat(judge().admit(pass(ticket), true).ticket().show()).isEqualTo(twin.get());

    assertThat(judge().admit(ticket, true).revocationKeys())
        .containsExactlyInAnyOrderElementsOf(judge().admit(ticket).revocationKeys());
  }

  private static final Digest DRUMS = new Digest(9, 9, 9, 1);
  private static final Digest DRUMS_AV1 = new Digest(9, 9, 9, 2);

  private String issueWith(Optional<Instant> ends) {
    Terms terms =
        new Terms(
            "#7 \"é\"",
            List.of(new Terms.Camera(DRUMS, Optional.of(DRUMS_AV1))),
            new ShowRange(3, 9),
            ends,
            List.of("NO"));
    String ticket =
        issue("ann", Ticket.OPEN, new Ticket.Extras("", "", 0, Optional.empty(), terms));
    assertThat(judge().admit(pass(ticket)).ticket().terms()).isEqualTo(terms);
    return ticket;
  }

  @Test
  void aCameraEndsAloneAndTheFirstEndsThemAll() {
    String ticket = issueWith(Optional.empty());
    assertThat(judge().admit(pass(ticket), 1, true).ticket().show()).isEqualTo(DRUMS_AV1);
    assertThatThrownBy(() -> judge().admit(ticket, 2, false)).hasMessageContaining("no camera 2");

    unpublish(DRUMS_AV1);
    TicketJudge.Admitted atDrums = judge().admit(ticket, 1, true);
    assertThat(atDrums.ticket().show()).isEqualTo(DRUMS);
    assertThat(atDrums.showIds()).containsExactly(SHOW.toString(), DRUMS.toString());

    unpublish(DRUMS);
    assertThat(judge().objection(atDrums).map(Denial::kind)).contains(Kind.SHOW);
    assertThat(judge().admit(ticket).ticket().show()).isEqualTo(SHOW);
  }

  @Test
  void aRevocationForAnyCameraEndsTheTicket() {
    String ticket = issueWith(Optional.empty());

    commit(new Revocation(List.of(RevocationKey.of("ann", DRUMS.toString()))));

    assertDenied(ticket, Kind.TICKET, "revoked");
  }

  @Test
  void aPassEndsWhenItsTicketSays() {
    Instant ends = atOrigin.plus(HOUR.multipliedBy(2));
    String pass = pass(issueWith(Optional.of(ends)));

    atOrigin = ends.minusSeconds(1);
    assertThat(judge().admit(pass).toEnd()).isEqualTo(Duration.ofSeconds(1));
    atOrigin = ends;
    assertDenied(pass, Kind.TICKET, "viewing ended");
  }

  /** As a site of release 0.6.1 has it. */
  @Test
  void aVerifierThatKnowsNoLimitsRefusesATicketWithSome() throws Exception {
    ECDSAVerifier plain = new ECDSAVerifier(keys.ticketKeys().getKeys().getFirst().toECKey());

    assertThat(SignedJWT.parse(issue("ann", Ticket.OPEN)).verify(plain)).isTrue();
    assertThat(SignedJWT.parse(issueWith(Optional.empty())).verify(plain)).isFalse();
  }

  private void unpublish(Digest show) {
    new CatalogueChange.Unpublish(show.toString(), List.of()).proposeTo(log).join().orThrow();
  }

  @Test
  void aTicketForAnUnpublishedShowDoesNotPlayItsTwin() {
    Optional<Digest> twin = Optional.of(new Digest(5, 6, 7, 8));
    String ticket = issue("ann", Ticket.OPEN, new Ticket.Extras("", "", 0, twin));

    new CatalogueChange.Unpublish(SHOW.toString(), List.of()).proposeTo(log).join().orThrow();

    assertThatThrownBy(() -> judge().admit(ticket, true)).hasMessageContaining("unpublished");
  }

  @Test
  void aShowingsTicketEndsWithItAndDoesNotPassForAnotherOfItsName() {
    Showings.schedule(
            log, new Showing("gala", SHOW.toString(), 5_000, "origin1", 0, false), atOrigin)
        .join()
        .orThrow();
    String ticket =
        issue("ann", Ticket.OPEN, new Ticket.Extras("", "gala", 5_000, Optional.empty()));
    assertThat(judge().showingOf(judge().admit(ticket).ticket())).isPresent();

    Showings.cancel(log, "gala").join().orThrow();
    assertDenied(ticket, Kind.TICKET, "cancelled");
    Showings.schedule(
            log, new Showing("gala", SHOW.toString(), 6_000, "origin1", 0, false), atOrigin)
        .join()
        .orThrow();
    assertDenied(ticket, Kind.TICKET, "cancelled");
  }

  @Test
  void aSiteWithNoCopyOfTheLogCallsNoShowingCancelled() {
    String ticket =
        issue("ann", Ticket.OPEN, new Ticket.Extras("", "gala", 5_000, Optional.empty()));
    log = new MemoryLog("");
    log.setCaughtUp(false);
    assertDenied(ticket, Kind.SITE, "has not heard of the showing");
  }

  @Test
  void aSaleThatTheCopyLacksIsJudgedOnlyAfterAReadOfTheLog() {
    MemoryLog lagging = new MemoryLog();
    revoke("bob");
    revoke("cy");
    String ticket = issue("ann", Ticket.OPEN);
    log = lagging;
    revoke("ann");

    log.setReachable(false);
    assertDenied(ticket, Kind.SITE, "not heard of the ticket's sale");
    log.setReachable(true);
    assertDenied(ticket, Kind.TICKET, "revoked");
  }

  @Test
  void aCancelledShowingsTicketStaysDeadWhenTheSameIsScheduledAgain() throws IOException {
    Showing gala = new Showing("gala", SHOW.toString(), 5_000, "origin1", 0, false);
    Ticket.Extras extras = new Ticket.Extras("", "gala", 5_000, Optional.empty());
    Showings.schedule(log, gala, atOrigin).join().orThrow();
    String cancelled = issue("ann", Ticket.OPEN, extras);
    Showings.cancel(log, "gala").join().orThrow();
    long index = Showings.schedule(log, gala, atOrigin).join().orThrow().index();
    String fresh = issue("ann", Ticket.OPEN, extras);
    Showings.schedule(log, gala, atOrigin).join().orThrow();

    assertDenied(cancelled, Kind.TICKET, "cancelled");
    assertThat(judge().admit(pass(fresh)).ticket().viewer()).isEqualTo("ann");

    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    log.part(Showings.KIND).save(new DataOutputStream(snapshot));
    Showings loaded = new MemoryLog().part(Showings.KIND);
    loaded.load(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    assertThat(loaded.indexOf(gala)).isEqualTo(index);
  }

  @Test
  void ticketsAndPassesOutliveAChangeOfAlgorithmEitherWayAndNoneCanBeAltered() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> atOrigin);
    ticketKeys.add(Duration.ZERO, TicketAlgorithm.RS256);
    String rsa = issue("ann", Ticket.OPEN);
    ticketKeys.add(Duration.ZERO, TicketAlgorithm.ES256);
    shareSecrets();
    String elliptic = issue("bob", Ticket.OPEN);
    String pass = pass(elliptic);
    String other = issue("eve", Ticket.OPEN);

    assertThat(elliptic).hasSizeLessThan(rsa.length() - 200);
    assertThat(judge().admit(rsa).ticket().viewer()).isEqualTo("ann");
    assertDenied(
        other.substring(0, other.lastIndexOf('.')) + elliptic.substring(elliptic.lastIndexOf('.')),
        Kind.TICKET,
        "signature");

    ticketKeys.add(Duration.ZERO, TicketAlgorithm.RS256);
    ticketKeys.retire(Duration.ZERO, _ -> false);
    assertDenied(elliptic, Kind.TICKET, "retired");
    assertThat(judge().admit(pass).ticket().viewer()).isEqualTo("bob");
  }

  private void list(long serial, boolean unpublished) {
    CatalogueChange.imports(
            Map.of(SHOW.toString(), new OldListing(serial, unpublished, "encore")), Map.of())
        .forEach(change -> change.proposeTo(log).join().orThrow());
  }

  private void revoke(String viewer) {
    commit(new Revocation(List.of(RevocationKey.of(viewer))));
  }

  private void commit(AccessChange change) {
    change.proposeTo(log).join().orThrow();
  }

  private void shareSecrets() {
    issuer()
        .passSecrets()
        .forEach(
            (id, secret) -> commit(new Sales(Map.of(id, new KeyUse(secret.toString(), 0)), 0)));
  }

  private TicketIssuer issuer() {
    return new TicketIssuer(keys, () -> atOrigin);
  }

  private String issue(String viewer, Instant opens) {
    return issue(viewer, opens, Ticket.Extras.NONE);
  }

  private String issue(String viewer, Instant opens, Ticket.Extras extras) {
    return issuer().sign(Precedence.name(List.of(draft(viewer, opens, extras)), log).getFirst());
  }

  private Ticket draft(String viewer, Instant opens, Ticket.Extras extras) {
    return new Ticket(
        viewer,
        SHOW,
        issuer().keyId(),
        "origin1",
        opens,
        (opens.equals(Ticket.OPEN) ? atOrigin : opens).plus(HOUR),
        AccessState.serialAt(log.index()),
        log.part(ShowCatalogue.KIND).listing(SHOW.toString()).serial(),
        false,
        log.clusterId(),
        null,
        List.of(),
        extras,
        null);
  }

  private String pass(String ticket) {
    return judge().pass(judge().admit(ticket)).orElseThrow();
  }

  private TicketJudge judge() {
    Map<String, Instant> heard = new HashMap<>(otherOrigins);
    if (originHeard) {
      heard.put("origin1", atOrigin);
    }
    Optional<Instant> slowest = heard.values().stream().min(Instant::compareTo);
    return new TicketJudge(
        new Tickets(keys, () -> atOrigin.plus(siteAhead)),
        log,
        origin -> Optional.ofNullable(heard.get(origin)),
        slowest,
        registrarsHeard ? Optional.of(atOrigin) : slowest,
        new SaleReads(log));
  }

  private void assertDenied(String text, Kind kind, String cause) {
    assertThatThrownBy(() -> judge().admit(text))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(Denial.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }
}
