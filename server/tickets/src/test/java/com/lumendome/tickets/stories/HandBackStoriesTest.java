package com.lumendome.tickets.stories;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LostChanges;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.keys.Keys;
import com.lumendome.media.Digest;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.testing.KnownBug;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log starts without a silent node only on the operator's word, and that loses no denial. */
class HandBackStoriesTest {
  private static final LogCall.Rebuild SKIP_SILENT = new LogCall.Rebuild(null, true);
  private static final Showing GALA =
      new Showing("gala", Digest.ZERO.toString(), 5_000, "o1", 0, false);

  private LogWorld world = LogWorld.founded(1);
  private Keys keys;
  private SimulatedTickets tickets;

  @BeforeEach
  void makeKeys(@TempDir Path folder) throws IOException {
    keys = SimulatedTickets.keysIn(folder);
    tickets = new SimulatedTickets(world, keys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r1", "r2", "r3", "s1"})
  void afterAPowerCutOneCommandStartsTheLogWithout(String dead) {
    world.commit(1);
    world.cutPower(ALL);
    allBut(dead).forEach(world::start);
    world.assertLogIsDown();
    assertThat(allBut(dead).subList(0, 2))
        .allSatisfy(
            id ->
                assertThat(world.log(id).health().trouble())
                    .contains("waits for " + dead + ".", "'lumen control rebuild --skip-silent'"));

    long commandMs = world.nowMs;
    assertThat(world.rebuild(SKIP_SILENT)).contains("without " + dead);
    world.runUntil(5_000, () -> allBut(dead).stream().allMatch(id -> world.log(id).caughtUp()));
    assertThat(world.nowMs - commandMs).isLessThan(5_000);
    world.commit(2);
    world.start(dead);
    world.assertAllHave(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r3", "s1"})
  void theOnlyNodeWithARevocationAndACancelHandsThemBack(String keeper) {
    world.finish(Showings.schedule(world.log("o1"), GALA, Instant.EPOCH)).orThrow();
    TicketJudge.Admitted revoked = tickets.sell("bob").orElseThrow();
    TicketJudge.Admitted cancelled = tickets.sellFor(GALA);
    Map<String, SimulatedDisk> images = imagesWithout(keeper);
    // Generations that the restored log will not have reached.
    reboot();
    reboot();
    tickets.revoke("bob").orThrow();
    world.finish(Showings.cancel(world.log("o1"), "gala")).orThrow();
    TicketJudge.Admitted replacement = tickets.sell("bob").orElseThrow();
    restoreAndSkip(images);
    assertThat(tickets.show("s2", revoked)).isEmpty();
    world.commit(1);

    world.start(keeper);
    world.assertAllHave(1L);
    world.run(100);

    assertThat(tickets.show("s2", revoked)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s2", cancelled)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s2", replacement)).isEmpty();
  }

  @Test
  void aRunningNodeThatTheRestoredMapLacksHoldsTheStartUpAndHandsBack() {
    TicketJudge.Admitted revoked = tickets.sell("ann").orElseThrow();
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    tickets.revoke("ann").orThrow();
    world.run(100);
    world.restore(images);
    world.run(10_000);
    world.offTheMap.add("s1");
    images.keySet().forEach(world::start);

    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble()).contains("its map lacks s1");
    assertThatThrownBy(() -> world.rebuild(new LogCall.Rebuild(null, false)))
        .hasMessageContaining("s1 did not answer");

    world.rebuild(SKIP_SILENT);
    world.offTheMap.clear();
    world.commit(1);
    world.assertAllHave(1L);
    world.run(100);
    assertThat(tickets.show("s2", revoked)).contains(Denial.Kind.TICKET);
  }

  @Test
  void aRunningNodeThatTheRestoredMapLacksIsNamedBesideASilentOne() {
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    tickets.revoke("ann").orThrow();
    world.run(100);
    world.restore(images);
    world.run(10_000);
    world.offTheMap.add("s1");
    images.keySet().stream().filter(id -> !id.equals("s2")).forEach(world::start);

    world.assertLogIsDown();
    assertThat(world.log("r1").health().trouble()).contains("waits for s2.", "map lacks s1");
    assertThat(world.rebuild(SKIP_SILENT)).contains("without s2", "map lacks s1");
  }

  @Test
  void aRemovedNodeThatStillRunsHoldsNoStartUp() {
    world.offTheMap.add("s1");
    world.run(10_000);
    world.commit(1);
    world.cutPower(allBut("s1"));
    allBut("s1").forEach(world::start);

    world.runUntil(5_000, () -> world.log("s2").caughtUp());
    assertThat(world.numbers("s2")).containsExactly(1L);
  }

  @Test
  void aRevocationThatComesBackLateRevivesNoTicketThatALaterOneEnded() {
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    tickets.revoke("ann").orThrow();
    TicketJudge.Admitted namesTheLostOne = tickets.sell("ann").orElseThrow();
    restoreAndSkip(images);
    tickets.revoke("ann").orThrow();

    world.start("s1");
    world.assertAllHave();

    assertThat(tickets.show("s1", namesTheLostOne)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s1", tickets.sell("ann").orElseThrow())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"s1, 0", "r3, 0", "s1, 2", "r3, 2"})
  void aRevocationThatComesBackSparesWhatTheRestoredLogHasSold(String keeper, int lostReboots) {
    TicketJudge.Admitted earlier = tickets.sell("ann").orElseThrow();
    Map<String, SimulatedDisk> images = imagesWithout(keeper);
    TicketJudge.Admitted lost = tickets.sell("ann").orElseThrow();
    IntStream.range(0, lostReboots).forEach(_ -> reboot());
    tickets.revoke("ann").orThrow();
    restoreAndSkip(images);
    TicketJudge.Admitted later = tickets.sell("ann").orElseThrow();

    world.start(keeper);
    world.assertAllHave();
    world.lengthen();
    world.restartOn("s2", new SimulatedDisk());
    world.assertAllHave();

    assertThat(tickets.show("s2", earlier)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s2", lost)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s2", later)).isEmpty();
    world.finish(world.log("s2").await(tickets.revoke("ann").orThrow().index()));
    assertThat(tickets.show("s2", later)).contains(Denial.Kind.TICKET);
  }

  @Test
  void theLastOfManyThatComeBackSparesALostTicketThatNamesIt() {
    tickets.revoke("ann").orThrow();
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    IntStream.range(0, 10).forEach(_ -> tickets.revoke("ann").orThrow());
    TicketJudge.Admitted later = tickets.sell("ann").orElseThrow();
    restoreAndSkip(images);

    world.start("s1");
    world.assertAllHave();

    assertThat(tickets.show("s1", later)).isEmpty();
  }

  @Test
  void aSkippedCopyOfAHigherGenerationDoesNotReplaceTheLogAtNewMembers() {
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    reboot();
    reboot();
    restoreAndSkip(images);
    world.commit(1);
    world.run(500);

    ALL.forEach(world::kill);
    world.members = List.of("r4", "r5", "r6");
    world.members.forEach(world::start);
    LogWorld.FOLLOWERS.forEach(world::start);

    world.run(5_000);
    world.assertAllHave(1L);
  }

  @Test
  void newMembersLeaveATieBetweenTwoBranchesToTheOperator() {
    Map<String, SimulatedDisk> withoutOne = imagesWithout("s1");
    Map<String, SimulatedDisk> withoutOther = imagesWithout("s2");
    restoreAndSkip(withoutOne);
    restoreAndSkip(withoutOther);

    ALL.forEach(world::kill);
    world.disks.put("o1", new SimulatedDisk());
    world.members = List.of("r4", "r5", "r6");
    world.members.forEach(world::start);
    LogWorld.FOLLOWERS.forEach(world::start);

    world.assertLogIsDown();
    assertThat(world.toString()).contains("have parted");
    world.rebuild(new LogCall.Rebuild("s1", false));
    world.assertAllHave();
  }

  @Test
  void aFolderFromACloneIsNotWelcomeBecauseItsNodeWasOnceSkipped() {
    restoreAndSkip(imagesWithout("s1"));
    world.start("s1");
    world.assertAllHave();
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    world.run(500);
    Map<String, SimulatedDisk> original = world.backUp(ALL);
    reboot();
    tickets.revoke("ann").orThrow();
    world.run(500);
    SimulatedDisk ofTheClone = world.disks.get("s1").backup();
    world.restartAllFrom(original);

    world.restartOn("s1", ofTheClone);
    world.run(10_000);

    assertThat(tickets.show("s2", ticket)).isEmpty();
    assertThat(world.log("s1").health().trouble()).contains("'lumen control rebuild' to merge");
  }

  @Test
  void aRevocationThatComesBackAfterAPowerCutSparesALaterTicket() {
    assertThat(laterTicketAfterAPowerCut(0)).isEmpty();
  }

  /** The next test leaves the same bytes on every disk, and there the ticket must end. */
  @Test
  @KnownBug(journal = "hand-back-after-second-rebuild", failsWith = "the later ticket")
  void soDoesOneOfALostGeneration() {
    assertThat(laterTicketAfterAPowerCut(1)).as("the later ticket").isEmpty();
  }

  @Test
  void itEndsATicketFromAGenerationThatWasLeftAndRestoredAgain() {
    Map<String, SimulatedDisk> first = imagesWithout("s1");
    restoreAndSkip(first);
    TicketJudge.Admitted earlier = tickets.sell("ann").orElseThrow();
    Map<String, SimulatedDisk> second = imagesWithout("s1");
    world.restartAllFrom(first);
    tickets.revoke("ann").orThrow();
    world.run(500);
    world.kill("s1");

    world.restartAllFrom(second);

    assertThat(tickets.show("s2", earlier)).contains(Denial.Kind.TICKET);
  }

  private Optional<Denial.Kind> laterTicketAfterAPowerCut(int lostReboots) {
    TicketJudge.Admitted earlier = tickets.sell("ann").orElseThrow();
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    IntStream.range(0, lostReboots).forEach(_ -> reboot());
    tickets.revoke("ann").orThrow();
    restoreAndSkip(images);
    TicketJudge.Admitted later = tickets.sell("ann").orElseThrow();
    world.cutPower(ALL);
    ALL.forEach(world::start);
    world.assertAllHave();
    assertThat(tickets.show("s2", earlier)).contains(Denial.Kind.TICKET);
    return tickets.show("s2", later);
  }

  @Test
  void aSecondNodeWithTheSameDenialsEndsNothingThatCameSince() {
    world.finish(Showings.schedule(world.log("o1"), GALA, Instant.EPOCH)).orThrow();
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    images.remove("s2");
    tickets.revoke("ann").orThrow();
    world.finish(Showings.cancel(world.log("o1"), "gala")).orThrow();
    restoreAndSkip(images);
    tickets.revoke("ann").orThrow();
    world.start("s1");
    world.runUntil(5_000, world.log("s1")::caughtUp);
    world.finish(Showings.schedule(world.log("o1"), GALA, Instant.EPOCH)).orThrow();
    TicketJudge.Admitted ticket = tickets.sellFor(GALA);

    world.start("s2");
    world.assertAllHave();

    assertThat(tickets.show("s2", ticket)).isEmpty();
  }

  @Test
  void whatOnlyTheOperatorMayRepeatIsAWarningUntilItIsDismissed() {
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    world.finish(Showings.schedule(world.log("o1"), GALA, Instant.EPOCH)).orThrow();
    restoreAndSkip(images);
    world.start("s1");
    world.assertAllHave();
    world.run(500);

    assertThat(world.log("s1").part(Showings.KIND).named("gala")).isEmpty();
    assertThat(world.log("r1").part(LostChanges.KIND).warning().orElseThrow())
        .contains("lumen control lost", "'gala'");
    String text = world.log("r1").part(LostChanges.KIND).all().getFirst();
    world.finish(LostChanges.dismiss(world.log("o1"), text)).orThrow();
    world.run(500);
    assertThat(world.log("r1").part(LostChanges.KIND).warning()).isEmpty();
  }

  @Test
  void aFolderFromACloneIsMergedOnlyOnTheOperatorsWord() {
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    world.run(100);
    Map<String, SimulatedDisk> original = world.backUp(ALL);
    tickets.revoke("ann").orThrow();
    world.run(100);
    SimulatedDisk ofTheClone = world.disks.get("s1").backup();
    world.restartAllFrom(original);

    world.restartOn("s1", ofTheClone);
    world.run(10_000);
    assertThat(tickets.show("s2", ticket)).isEmpty();
    assertThat(world.log("s1").health().refuses()).isTrue();
    assertThat(world.log("s1").health().trouble()).contains("'lumen control rebuild' to merge");

    world.rebuild(new LogCall.Rebuild(null, false));
    world.assertAllHave();
    assertThat(tickets.show("s2", ticket)).contains(Denial.Kind.TICKET);
  }

  @Test
  void aSkippedCopyOfAHigherGenerationDoesNotReplaceTheLogAtTheNextReboot() {
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    reboot();
    reboot();
    restoreAndSkip(images);
    world.commit(1);

    world.cutPower(ALL);
    ALL.forEach(world::start);

    world.assertAllHave(1L);
  }

  /** The two restores give their generations one number, and Raft's indexes and terms collide. */
  @Test
  void aMemberOfALostGenerationHasNoVoteInAnotherOfTheSameNumber() {
    Map<String, SimulatedDisk> images = imagesWithout("r3");
    images.remove("s1");
    reboot();
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    tickets.revoke("ann").orThrow();
    for (int i = 0; i < 20; i++) {
      world.commit(-i);
    }
    world.run(100);
    world.separate("r3", ALL);
    world.cutPower(allBut("r3"));
    world.restore(images);
    images.keySet().forEach(world::start);
    world.rebuild(SKIP_SILENT);
    world.commit(1);

    world.kill("r1");
    world.heal();
    world.assertLogIsDown();
    world.start("r1");
    world.restartOn("s1", new SimulatedDisk());
    world.run(5_000);
    world.assertAllHave(1L);
    assertThat(tickets.show("s2", ticket)).contains(Denial.Kind.TICKET);
  }

  @Test
  void afterARestoreFromBeforeTheGateTheDenialsWaitForIt() throws IOException {
    world = LogWorld.beginIn(Format.OF_0_6, 1);
    tickets = new SimulatedTickets(world, keys);
    TicketJudge.Admitted ticket = tickets.sell("ann").orElseThrow();
    Map<String, SimulatedDisk> images = imagesWithout("s1");
    world.finish(FormatGate.pass(world.log("o1"))).orThrow();
    tickets.revoke("ann").orThrow();
    restoreAndSkip(images);
    world.start("s1");
    world.run(10_000);
    assertThat(world.log("s1").health().trouble()).contains("lumen upgrade finish");

    world.finish(FormatGate.pass(world.log("o1"))).orThrow();
    world.assertAllHave();
    assertThat(tickets.show("s1", ticket)).contains(Denial.Kind.TICKET);
  }

  private static List<String> allBut(String id) {
    return ALL.stream().filter(other -> !other.equals(id)).toList();
  }

  private Map<String, SimulatedDisk> imagesWithout(String id) {
    world.run(500);
    return world.backUp(allBut(id));
  }

  private void reboot() {
    world.cutPower(MEMBERS);
    MEMBERS.forEach(world::start);
    world.run(5_000);
  }

  private void restoreAndSkip(Map<String, SimulatedDisk> images) {
    world.run(500);
    ALL.forEach(world::kill);
    world.restore(images);
    images.keySet().forEach(world::start);
    world.assertLogIsDown();
    world.rebuild(SKIP_SILENT);
    world.run(2_000);
  }
}
