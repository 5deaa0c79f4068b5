package com.lumendome.node.control.replica;

import static com.lumendome.node.control.replica.LogWorld.ALL;
import static com.lumendome.node.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lumendome.media.Digest;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.control.history.DiskTrust;
import com.lumendome.node.showings.Showing;
import com.lumendome.node.showings.Showings;
import com.lumendome.node.tickets.AccessState;
import com.lumendome.node.tickets.Denial;
import com.lumendome.node.tickets.OriginReleases;
import com.lumendome.node.tickets.TicketJudge;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  private final LogWorld world = LogWorld.founded(1);
  private SimulatedTickets tickets;

  @BeforeEach
  void makeKeys(@TempDir Path folder) throws IOException {
    tickets = new SimulatedTickets(world, SimulatedTickets.keysIn(folder));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 8"})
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
  void oneOfTheLastReleaseEndsWithAnyRevocationAfterItsOriginsUpgrade() {
    tickets.revoke("ann").orThrow();
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 9).forEach(world::commit);
    TicketJudge.Admitted ticket = tickets.sellWithoutEpochs("ann");

    world.restartAllFrom(backup);
    upgradeOrigin();
    assertThat(tickets.show("s1", ticket)).isEmpty();
    revokeInEpochs(1);
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
    assertThat(OriginReleases.noteUpgrade(world.log("o1"), "o1")).isEmpty();
  }

  @Test
  void anOriginMayGoBackToTheLastReleaseAgainAndAgain() {
    OriginReleases seen = new OriginReleases();
    List<TicketJudge.Admitted> sold = new ArrayList<>();
    upgradeOrigin();
    for (String viewer : List.of("ann", "bob")) {
      reboot();
      putOriginBack(seen);
      world.finish(world.log("s1").await(tickets.revoke(viewer).orThrow().index()));
      sold.add(tickets.sellWithoutEpochs(viewer));
      assertThat(sold).allMatch(ticket -> tickets.show("s1", ticket).isEmpty());

      upgradeOrigin();
      assertThat(sold).allMatch(ticket -> tickets.show("s1", ticket).isEmpty());
      assertThat(seen.noteReturns(world.log("s1").part(AccessState.KIND))).isEmpty();
    }
    revokeInEpochs(1);
    assertThat(tickets.show("s1", sold.getFirst())).contains(Denial.Kind.TICKET);
  }

  /** The log passes the lost ticket's index before the return, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {20, 0})
  void aRevokedOneStaysEndedWhileItsOriginIsBack(int changesBefore) {
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 15).forEach(world::commit);
    TicketJudge.Admitted ticket = tickets.sellWithoutEpochs("ann");
    world.restartAllFrom(backup);
    upgradeOrigin();
    revokeInEpochs(1);

    LongStream.range(0, changesBefore).forEach(world::commit);
    putOriginBack(new OriginReleases());
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
    upgradeOrigin();
    LongStream.range(0, 20).forEach(world::commit);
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
    world.restartAllFrom(world.backUp(ALL, DiskTrust.OWN));
    assertThat(MEMBERS).noneMatch(id -> world.log(id).startedUnsure());

    reboot();
    assertThat(MEMBERS).filteredOn(id -> world.log(id).startedUnsure()).hasSizeGreaterThan(1);
  }

  @Test
  @KnownBug(journal = "restored-images-pass-silent-node", failsWith = "the revoked ticket")
  void restoredImagesDoNotUndoARevocationThatOnlyASilentSiteHas() {
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    world.run(100);
    Map<String, SimulatedDisk> images =
        world.backUp(List.of("r1", "r2", "r3", "o1", "s2"), DiskTrust.UNSURE);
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
  @KnownBug(journal = "revoke-misses-lost-old-ticket", failsWith = "the revoked ticket")
  void oneOfTheLastReleaseEndsWithARevocationBeforeItsOriginsUpgrade() {
    Map<String, SimulatedDisk> backup = reboot();
    LongStream.range(0, 9).forEach(world::commit);
    TicketJudge.Admitted ticket = tickets.sellWithoutEpochs("ann");

    world.restartAllFrom(backup);
    revokeInEpochs(1);
    LongStream.range(0, 9).forEach(world::commit);
    assertThat(tickets.show("s1", ticket)).as("the revoked ticket").contains(Denial.Kind.TICKET);
  }

  @Test
  @KnownBug(journal = "old-origin-sells-dead-tickets", failsWith = "the good ticket")
  void oneThatIsSoldBeforeItsOriginsReturnIsNotedIsNotCalledRevoked() {
    upgradeOrigin();
    world.finish(world.log("s1").await(tickets.revoke("ann").orThrow().index()));
    assertThatCode(() -> tickets.sellWithoutEpochs("ann"))
        .as("the good ticket")
        .doesNotThrowAnyException();
  }

  private void upgradeOrigin() {
    world.finish(world.log("o1").read());
    OriginReleases.noteUpgrade(world.log("o1"), "o1").forEach(note -> commit(note::proposeTo));
  }

  private void putOriginBack(OriginReleases seen) {
    LogReplica site = world.log("s1");
    seen.saw("o1", true, site.index());
    seen.saw("o1", false, site.index());
    seen.noteReturns(site.part(AccessState.KIND)).forEach(note -> commit(note::proposeTo));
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
    Map<String, SimulatedDisk> images = world.backUp(ALL, DiskTrust.UNSURE);
    world.restartAllFrom(images);
    return images;
  }

  private void commit(Function<Proposer, CompletableFuture<Outcome>> change) {
    LogReplica site = world.log("s1");
    world.finish(site.await(world.finish(change.apply(site)).orThrow().index()));
  }
}
