package com.lumendome.tickets.stories;

import static com.lumendome.control.replica.LogWorld.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.replica.LogReplica;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ticket whose sale a restored image has lost ends with what came after it, and nothing else. */
class LostTicketStoriesTest {
  private static final Showing GALA =
      new Showing("gala", Digest.ZERO.toString(), 5_000, "o1", 0, false);

  private static final Ticket.Extras OF_GALA =
      new Ticket.Extras("", GALA.name(), GALA.startMs(), Optional.empty());

  private LogWorld world = LogWorld.founded(1);
  private Keys keys;
  private SimulatedTickets tickets;

  @BeforeEach
  void makeKeys(@TempDir Path folder) throws IOException {
    keys = SimulatedTickets.keysIn(folder);
    tickets = new SimulatedTickets(world, keys);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 8", "1, 9", "2, 12"})
  void revocationsInTheBackupDoNotEndItThoughLaterOnesAreLost(int kept, int lost) {
    revokeInEpochs(kept);
    Map<String, SimulatedDisk> backup = reboot();
    revokeInEpochs(lost);
    world.lengthen();
    world.restartOn("o1", new SimulatedDisk());
    world.assertAllHave();
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();

    world.restartAllFrom(backup);
    assertThat(tickets.show("s1", ticket)).isEmpty();
    revokeInEpochs(1);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
  }

  @Test
  void norDoTheyIfAShopHasRepeatedARefundAHundredTimesSince() {
    TicketJudge.Admitted earlier = tickets.sell("ann").orElseThrow();
    tickets.revoke("ann").orThrow();
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 100).forEach(_ -> tickets.revoke("ann").orThrow());
    TicketJudge.Admitted later = tickets.sell("ann").orElseThrow();

    world.restartAllFrom(backup);

    assertThat(tickets.show("s1", earlier)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s1", later)).isEmpty();
  }

  @Test
  void anAdvanceTicketOfTheLastReleasePlaysPastTheGateUntilItIsRevoked() throws IOException {
    beginBeforeGate();
    TicketJudge.Admitted revoked = tickets.sellInEpoch("ann", Ticket.Extras.NONE);
    tickets.revoke("ann").orThrow();
    commit(log -> Showings.schedule(log, GALA, Instant.EPOCH));
    TicketJudge.Admitted ticket = tickets.sellInEpoch("ann", Ticket.Extras.NONE);
    TicketJudge.Admitted forGala = tickets.sellInEpoch("bob", OF_GALA);
    TicketJudge.Admitted ofThisRelease = tickets.sellFor(GALA);
    commit(FormatGate::pass);
    reboot();

    assertThat(tickets.show("s1", revoked)).contains(Denial.Kind.TICKET);
    assertThat(List.of(ticket, forGala, ofThisRelease))
        .allMatch(it -> tickets.show("s1", it).isEmpty());
    commit(log -> Showings.cancel(log, "gala"));
    commit(log -> Showings.schedule(log, GALA, Instant.EPOCH));
    assertThat(tickets.show("s1", forGala)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s1", ofThisRelease)).contains(Denial.Kind.TICKET);
    revokeInEpochs(1);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
  }

  /** The restored log passes the lost ticket's index before the revocation, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {20, 0})
  void aLostOneWithoutEpochsEndsWithTheNextRevocation(int changesBefore) throws IOException {
    beginBeforeGate();
    tickets.revoke("ann").orThrow();
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 15).forEach(world::commit);
    TicketJudge.Admitted ticket = tickets.sellWithoutEpochs("ann");
    world.restartAllFrom(backup);
    commit(FormatGate::pass);
    assertThat(tickets.show("s1", ticket)).isEmpty();

    LongStream.range(0, changesBefore).forEach(world::commit);
    commit(new AccessChange.Revocation(List.of(RevocationKey.of("ann")))::proposeTo);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
    LongStream.range(0, 20).forEach(world::commit);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
  }

  /** Nothing notes an origin's release any more, so nothing can be late. */
  @Test
  void beforeTheGateAnOriginMayGoBackToAnEarlierReleaseAgainAndAgain() throws IOException {
    beginBeforeGate();
    List<TicketJudge.Admitted> sold = new ArrayList<>();
    for (String viewer : List.of("ann", "bob")) {
      reboot();
      world.finish(world.log("s1").await(tickets.revoke(viewer).orThrow().index()));
      sold.add(tickets.sell(viewer).orElseThrow());
      sold.add(tickets.sellWithoutEpochs(viewer));
      sold.add(tickets.sellInEpoch(viewer, Ticket.Extras.NONE));
      assertThat(sold).allMatch(ticket -> tickets.show("s1", ticket).isEmpty());
    }
    commit(FormatGate::pass);
    assertThat(sold).allMatch(ticket -> tickets.show("s1", ticket).isEmpty());
    revokeInEpochs(1);
    assertThat(sold.subList(0, 3)).allMatch(ticket -> tickets.show("s1", ticket).isPresent());
  }

  @Test
  void aRevocationThatWasDroppedBeforeItsSaleDoesNotEndItOnceARestoreBringsThatBack() {
    tickets.revoke("ann").orThrow();
    world.run(100);
    Map<String, SimulatedDisk> backup = world.backUp(ALL);
    for (int hour = 0; world.log("s1").part(AccessState.KIND).revocations() > 0; hour++) {
      commit(new AccessChange.HourPassed(hour, Long.MAX_VALUE)::proposeTo);
    }
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    world.restartAllFrom(backup);

    assertThat(tickets.show("s1", ticket)).isEmpty();
    revokeInEpochs(1);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
  }

  @Test
  void aCancelEndsItThoughTheShowingIsScheduledAgain() {
    commit(log -> Showings.schedule(log, GALA, Instant.EPOCH));
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 9).forEach(world::commit);
    TicketJudge.Admitted ticket = tickets.sellFor(GALA);

    world.restartAllFrom(backup);
    assertThat(tickets.show("s1", ticket)).isEmpty();
    commit(log -> Showings.cancel(log, "gala"));
    commit(log -> Showings.schedule(log, GALA, Instant.EPOCH));
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s1", tickets.sellFor(GALA))).isEmpty();
  }

  @Test
  void membersThatOnlyRestartedKnowThatNothingIsLost() {
    world.restartAllFrom(world.backUpWithMemory(ALL));
    assertThat(world.log("o1").index()).isLessThan(LogPosition.GENERATION);

    reboot();
    assertThat(world.log("o1").index()).isGreaterThan(LogPosition.GENERATION);
  }

  @Test
  void restoredImagesDoNotUndoARevocationThatOnlyASilentSiteHas() {
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    world.run(100);
    Map<String, SimulatedDisk> images = world.backUp(List.of("r1", "r2", "r3", "o1", "s2"));
    tickets.revoke("ann").orThrow();
    world.run(100);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);

    ALL.forEach(world::kill);
    world.restore(images);
    images.keySet().forEach(world::start);
    world.run(10_000);
    assertThat(tickets.show("s2", ticket)).as("the revoked ticket").isPresent();
  }

  @Test
  void untilTheGateATicketAlsoNamesTheEpochsThatTheLastReleaseJudgesBy() throws IOException {
    beginBeforeGate();
    revokeInEpochs(1);
    Ticket early = tickets.sell("ann").orElseThrow().ticket();
    AccessState state = world.log("o1").part(AccessState.KIND);
    long revoked = state.revocationSerial(RevocationKey.covering(early));
    assertThat(early.epochs())
        .containsExactly(state.epochOf(early.viewerSerial()), state.epochOf(revoked));

    commit(FormatGate::pass);
    assertThat(tickets.sell("ann").orElseThrow().ticket().epochs()).isEmpty();
  }

  private void beginBeforeGate() throws IOException {
    world = LogWorld.beginIn(Format.OF_0_6, 1);
    tickets = new SimulatedTickets(world, keys);
  }

  private void revokeInEpochs(int epochs) {
    for (int i = 0; i < epochs; i++) {
      tickets.revoke("ann").orThrow();
      reboot();
    }
  }

  /** Returns images of the disks as they were before it. */
  private Map<String, SimulatedDisk> reboot() {
    world.run(100);
    Map<String, SimulatedDisk> images = world.backUp(ALL);
    world.restartAllFrom(images);
    return images;
  }

  private void commit(Function<Proposer, CompletableFuture<Outcome>> change) {
    LogReplica site = world.log("s1");
    world.finish(site.await(world.finish(change.apply(site)).orThrow().index()));
  }
}
