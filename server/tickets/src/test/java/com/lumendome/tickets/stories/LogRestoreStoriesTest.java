package com.lumendome.tickets.stories;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.FOLLOWERS;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Outcome;
import com.lumendome.control.history.LogDisk;
import com.lumendome.control.history.LogFile;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.control.replica.SimulatedDisk;
import com.lumendome.control.wire.LogCall;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No restore, rebuild or change of the group drops a confirmed change unasked, or voids a
 * revocation.
 */
class LogRestoreStoriesTest {
  private static final LogCall.Rebuild FROM_THE_BEST = new LogCall.Rebuild(null, false);
  private static final LogCall.Rebuild FROM_S1 = new LogCall.Rebuild("s1", false);

  private LogWorld world = LogWorld.founded(1);

  @Test
  void restoredMembersThatStartFirstWaitForTheFollowers() {
    Map<String, SimulatedDisk> files = world.backUp(MEMBERS);
    commitAndStopAll(1);
    world.restore(files);
    MEMBERS.forEach(world::start);
    world.run(10_000);
    assertThat(MEMBERS).noneMatch(id -> world.log(id).health().hearsLeader());

    FOLLOWERS.forEach(world::start);
    world.assertAllHave(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewGroupWaitsForTheSiteThatAloneHasAChange(boolean onlyTheMapNamesIt) {
    world.run(100);
    List.of("o1", "s2").forEach(world::kill);
    world.propose("s1", 1).orThrow();
    stopAll();
    world.members = List.of("r4", "r5", "r6");
    world.filesLackSites = onlyTheMapNamesIt;
    List.of("r4", "r5", "r6", "o1", "s2").forEach(world::start);
    world.assertLogIsDown();
    assertThat(world.log("r4").health().trouble()).contains("s1", "--skip-silent");

    world.start("s1");
    world.assertAllHave(1L);
  }

  @Test
  void aMemberThatHearsNoLeaderRebuildsNothingBesideOne() {
    world.cut("r2", "r1");
    world.cut("r3", "r1");
    world.run(5_000);
    world.heal();
    world.forbidToDial("r2", "r1");
    world.forbidToDial("r3", "r1");
    assertThatThrownBy(() -> world.rebuild(FROM_THE_BEST)).hasMessageContaining("works at r2, r3");
    world.commit(1);
    world.heal();
    world.assertAllHave(1L);
  }

  @Test
  void whatIsConfirmedAfterARebuildWasCutOffHalfwayStays() {
    for (int cutAtMs = 0; cutAtMs < 40; cutAtMs++) {
      world = LogWorld.founded(cutAtMs);
      world.later(cutAtMs, () -> world.separate("r1", MEMBERS));
      world.beginRebuild(FROM_S1);
      world.run(40_000);
      world.start("r2");
      boolean confirmed = world.propose("o1", 1) instanceof Outcome.Committed;
      world.heal();
      world.run(10_000);
      world.assertAllHave(confirmed ? new Long[] {1L} : new Long[0]);
    }
  }

  @Test
  void allMembersGiveUpALogThatWasFoundedByMistake() {
    commitAndStopAll(1);
    MEMBERS.forEach(id -> world.restartOn(id, new SimulatedDisk()));
    world.rebuild(new LogCall.Rebuild(null, true));
    world.run(5_000);
    FOLLOWERS.forEach(world::start);
    world.assertLogIsDown();

    world.rebuild(FROM_S1);
    world.assertAllHave(1L);
  }

  @Test
  void aSiteKeepsWhatRestoredImagesLackThroughSnapshotsAndAChangeOfTheGroup() {
    world.run(100);
    Map<String, SimulatedDisk> images =
        world.backUpWithMemory(List.of("r1", "r2", "r3", "o1", "s2"));
    commitAndStopAll(1);
    world.restore(images);
    images.keySet().forEach(world::start);
    world.run(5_000);
    world.lengthen();
    world.start("s1");
    world.run(5_000);
    assertThat(world.log("s1").health().refuses()).isTrue();

    MEMBERS.forEach(world::kill);
    world.members = List.of("r4", "r5", "r6");
    List.of("r4", "r5", "r6", "o1", "s1", "s2").forEach(world::start);
    world.assertLogIsDown();
    assertThat(world.log("r4").health().trouble()).contains("lacks confirmed changes of s1");
    world.rebuild(FROM_S1);
    world.assertAllHave(1L);
  }

  @Test
  void aSiteThatIsCutOffConfirmsNoIndexThatARestoredLogUsesAgain() {
    world.run(100);
    Map<String, SimulatedDisk> images =
        world.backUpWithMemory(List.of("r1", "r2", "r3", "o1", "s2"));
    LongStream.range(0, 5).forEach(world::commit);
    world.run(100);
    world.separate("s1", ALL);
    world.restore(images);
    world.run(5_000);
    images.keySet().forEach(world::start);
    long index = world.commit(9);

    assertThat(world.log("s1").index()).isGreaterThan(index);
    assertThatThrownBy(() -> world.finish(world.log("s1").await(index)))
        .hasMessageContaining("no leader");
  }

  @Test
  void aRebuildFromOneSiteKeepsWhatAnothersCopyAddsToIt() {
    world.run(100);
    Map<String, SimulatedDisk> images = world.backUpWithMemory(List.of("r1", "r2", "r3", "o1"));
    world.commit(1);
    world.run(100);
    world.kill("s1");
    commitAndStopAll(2);
    world.restore(images);
    images.keySet().forEach(world::start);
    world.run(5_000);
    List.of("s1", "s2").forEach(world::start);
    world.run(5_000);

    assertThat(world.rebuild(FROM_S1)).contains("from s2");
    world.assertAllHave(1L, 2L);
  }

  @Test
  void aRevocationInTheBackupDoesNotEndALostTicket(@TempDir Path folder) throws IOException {
    SimulatedTickets tickets = new SimulatedTickets(world, SimulatedTickets.keysIn(folder));
    tickets.revoke("ann").orThrow();
    world.run(100);
    Map<String, SimulatedDisk> backup = world.backUp(ALL);
    world.restartAllFrom(backup);
    TicketJudge.Admitted lost = tickets.sell("ann").orElseThrow();
    world.restartAllFrom(backup);
    assertThat(tickets.show("s1", lost)).isEmpty();

    world.finish(world.log("s1").await(tickets.revoke("ann").orThrow().index()));
    assertThat(tickets.show("s1", lost)).contains(Denial.Kind.TICKET);
  }

  @Test
  void oneMembersDiskFromAnAbandonedRestoreDoesNotReplaceTheLog() {
    world.run(100);
    Map<String, SimulatedDisk> originals = world.backUpWithMemory(ALL);
    world.restartAllFrom(world.backUp(ALL));
    SimulatedDisk abandoned = world.disks.get("r1");
    world.restartAllFrom(originals);
    world.commit(1);
    world.restartOn("r1", abandoned);
    world.run(10_000);

    assertThat(world.numbers("r2")).containsExactly(1L);
    assertThat(world.log("r1").health().trouble()).contains("lumen control rebuild");
  }

  /** As files or images, or as the originals after a move that was taken back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationEndsATicketWhoseSaleARestoreHasLost(boolean witnessed, @TempDir Path folder)
      throws IOException {
    SimulatedTickets tickets = new SimulatedTickets(world, SimulatedTickets.keysIn(folder));
    world.run(100);
    Map<String, SimulatedDisk> backup = witnessed ? world.backUpWithMemory(ALL) : world.backUp(ALL);
    world.restartAllFrom(backup);
    LongStream.range(0, 5).forEach(world::commit);
    TicketJudge.Admitted lost = tickets.sell("ann").orElseThrow();
    world.restartAllFrom(backup);
    assertThat(tickets.show("s1", lost)).isEmpty();

    world.finish(world.log("s1").await(tickets.revoke("ann").orThrow().index()));
    TicketJudge.Admitted later = tickets.sell("ann").orElseThrow();
    assertThat(tickets.show("s1", lost)).contains(Denial.Kind.TICKET);
    world.lengthen();
    world.restartOn("s1", new SimulatedDisk());
    world.assertAllHave();
    assertThat(tickets.show("s1", lost)).contains(Denial.Kind.TICKET);
    assertThat(tickets.show("s1", later)).isEmpty();
  }

  @Test
  void onlyAMemberThatFindsTheLogDownHasStartedCold() {
    world.kill("r3");
    world.run(3_000);
    world.start("r3");
    world.assertAllHave();
    assertThat(MEMBERS).noneMatch(id -> world.log(id).startedCold());

    world.restartAllFrom(world.backUpWithMemory(ALL));
    assertThat(MEMBERS).filteredOn(id -> world.log(id).startedCold()).hasSizeGreaterThan(1);
  }

  /**
   * The file is a registrar's of release 0.6.0, which could not open it again: a snapshot with a
   * revocation and over 35,000 of 36,000 showings, then the rest, 28,000 cancels and a revocation.
   */
  @Test
  void aReleasedLogThatIsLongerThanTheLibrarysRingOpens(@TempDir Path folder) throws IOException {
    try (InputStream in =
        new GZIPInputStream(getClass().getResourceAsStream("/released-0.6.0/long-log.gz"))) {
      Files.copy(in, folder.resolve("log"));
    }
    LogDisk.Found found = new LogFile(folder, "").load();
    world = new LogWorld(1);
    world.members = found.history().snapshot().members();
    for (String member : world.members) {
      SimulatedDisk disk = new SimulatedDisk();
      disk.rewrite(found.history(), found.term());
      disk.seal();
      world.restartOn(member, disk);
    }
    FOLLOWERS.forEach(world::start);
    world.assertAllHave();
    world.commit(1);

    for (String id : List.of("registrar1", "s1")) {
      Showings showings = world.log(id).part(Showings.KIND);
      assertThat(
              IntStream.range(0, 36_000)
                  .filter(n -> showings.named("party-%058d".formatted(n)).isPresent())
                  .toArray())
          .isEqualTo(IntStream.range(28_000, 36_000).toArray());
      assertThat(world.log(id).part(AccessState.KIND).revocations()).isEqualTo(2);
    }
    assertThat(world.disks.get("registrar1").load().history().entries()).hasSizeLessThan(10);
  }

  private void commitAndStopAll(long number) {
    world.commit(number);
    stopAll();
  }

  private void stopAll() {
    world.run(100);
    ALL.forEach(world::kill);
  }
}
