package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.lines;
import static com.lumendome.lab.sim.Story.sitesOf;
import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.check.Tally;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Fault.Crash;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.From;
import com.lumendome.lab.scenario.Fault.Isolate;
import com.lumendome.lab.scenario.Fault.Pause;
import com.lumendome.lab.scenario.Fault.Restart;
import com.lumendome.lab.scenario.Fault.Wipe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that take a whole cluster to show, each played by the production state machines. */
class StoriesTest {
  @TempDir Path folder;

  @Test
  void aSiteDiesAndItsNeighborHasNeverSeenTheShow() throws IOException {
    Report report =
        playWithNoStall(new Story(20).viewers(10, "A").unsteered().then(new Crash(us(10), "A")));

    assertThat(sitesOf(folder, "a0")).containsExactly("A", "B");
    assertThat(report.failover().moved()).isEqualTo(10);
    assertThat(report.failover().dials()).as("one to join, and one to fail over").isEqualTo(20);
    assertThat(report.failover().resumeMs().max()).isBetween(300.0, 1_000.0);
    assertThat(report.failover().grantMs().max()).isBetween(900.0, 1_500.0);
  }

  @Test
  void aSiteIsCutOffAndHealsAndThenItsNeighborDies() throws IOException {
    playWithNoStall(
        new Story(24)
            .viewers(10, "A")
            .then(new Isolate(us(5), "A", us(10), From.ALL, Direction.BOTH))
            .then(new Crash(us(17), "B")));

    for (int i = 0; i < 10; i++) {
      assertThat(sitesOf(folder, "a" + i)).containsExactly("A", "B", "A");
      assertThat(lines(folder, "a" + i, "dial"))
          .as("the timeout that showed the cut is the only one spent on A")
          .noneMatch(dial -> dial.fields().get(1).equals("A") && dial.atS() > 5 && dial.atS() < 15);
    }
  }

  @Test
  void aSiteWakesFromALongPauseAndGrantsNothingToViewersThatHaveMoved() throws IOException {
    playWithNoStall(new Story(13).viewers(10, "A").unsteered().then(new Pause(us(7), "A", us(4))));

    assertThat(sitesOf(folder, "a0")).containsExactly("A", "B");
    List<String> stillAway = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      if (!sitesOf(folder, "a" + i).equals(List.of("A", "B", "A"))) {
        stillAway.add("a" + i);
      } else {
        Story.Line home = lines(folder, "a" + i, "welcome").getFirst();
        double backS = lines(folder, "a" + i, "welcome").getLast().atS();
        assertThat(lines(folder, "a" + i, "grant"))
            .filteredOn(grant -> grant.fields().getFirst().equals(home.fields().getFirst()))
            .noneMatch(grant -> grant.atS() > 7.1 && grant.atS() < backS + 1);
      }
    }
    assertThat(stillAway).hasSizeGreaterThanOrEqualTo(8);
    List<Long> grantedAtUs = grantedTicksUs("A", stillAway::contains);
    assertThat(grantedAtUs.getLast() - grantedAtUs.getFirst()).isBetween(us(5), us(7));
  }

  @Test
  void oneTicketIsOpenedAtTwoSitesAgainAndAgain() throws IOException {
    Story story = new Story(40);
    for (int i = 0; i < 12; i++) {
      story.viewer("twin", "A", 3 * i).viewer("twin", "B", 3 * i);
    }

    Simulation.Checked result = story.simulation().check(folder);

    Tally oneSite = result.verdict().promises().get("one_site");
    assertThat(result.doubleGrants()).isEmpty();
    assertThat(oneSite.violations() + oneSite.undecided()).isZero();
    assertThat(oneSite.checked()).isGreaterThan(200);
    assertThat(grantedTicksUs("A")).isNotEmpty();
    assertThat(grantedTicksUs("B")).isNotEmpty();
  }

  @Test
  void aViewerStopsReadingForAMinuteAndTheOthersStayOnTime() throws IOException {
    Report report =
        new Story(75)
            .viewers(4, "A")
            .viewer("deaf", "A", 0, 9)
            .then(new ViewerAction(ViewerAction.Kind.STOPS_READING, "deaf", us(5), us(60)))
            .simulation()
            .check(folder)
            .report();

    assertThat(report.quality().stallS()).isZero();
    assertThat(report.slowLinkQuality().stallS()).isBetween(50.0, 60.0);
    assertThat(lines(folder, "deaf", "play").getLast().atS()).isGreaterThan(73);
    assertThat(report.promises().get("order").violations()).isZero();
  }

  /** Its still picture is sharpened first, which takes longer where the link is full. */
  @ParameterizedTest
  @CsvSource({"40, 6.2", "4, 8"})
  void aViewerPausesPastItsLeaseAndGoesOnWithNoGap(int capacity, double sharpByS)
      throws IOException {
    playWithNoStall(
        new Story(25)
            .admitting(capacity)
            .viewers(4, "A")
            .then(new ViewerAction(ViewerAction.Kind.PAUSES, "a0", us(6), us(12))));

    assertThat(lines(folder, "a0", "grant"))
        .noneMatch(grant -> grant.atS() > sharpByS && grant.atS() < 18)
        .anyMatch(grant -> grant.atS() > 18 && grant.atS() < 18.5);
    assertThat(lines(folder, "a0", "play")).hasSize(11);
  }

  @Test
  void aTraceStoreIsNotAcknowledgedAloneWhileItsPeersAreFrozen() throws IOException {
    playWithNoStall(
        new Story(30)
            .viewers(4, "A")
            .then(new Pause(us(1), "traces2", us(19)))
            .then(new Pause(us(1), "traces3", us(19))));

    assertThat(lines(folder, "a0", "saved"))
        .hasSizeGreaterThan(3)
        .allMatch(saved -> saved.atS() > 20);
  }

  @Test
  void twoRegistrarsAreDownAndTheBaseLayerGoesOn() throws IOException {
    playWithNoStall(
        new Story(20)
            .viewers(4, "A")
            .then(new Crash(us(5), "registrar1"))
            .then(new Crash(us(5), "registrar2"))
            .then(new Wipe(us(12), "registrar2")));

    double majorityBackS = 12 + Host.BOOT_US / 1e6;
    for (int i = 0; i < 4; i++) {
      assertThat(lines(folder, "a" + i, "grant"))
          .noneMatch(grant -> grant.atS() > 6.3 && grant.atS() < majorityBackS)
          .anyMatch(grant -> grant.atS() > majorityBackS && grant.atS() < majorityBackS + 2);
    }
  }

  @Test
  void aRollingRestartCostsNobodyAFrame() throws IOException {
    Report report =
        playWithNoStall(
            new Story(22)
                .viewers(5, "A")
                .viewers(5, "B")
                .then(new Restart(us(6), "A", true))
                .then(new Restart(us(14), "B", true)));

    assertThat(sitesOf(folder, "a0")).startsWith("A", "B");
    assertThat(sitesOf(folder, "b0")).startsWith("B", "A");
    assertThat(report.failover().moved()).as("a drain is no failover").isZero();
  }

  @Test
  void aStallWithBothOriginsDownIsScoredAndExcused() throws IOException {
    Report report =
        new Story(10)
            .viewer("v", "A", 1)
            .then(new Pause(0, "origin1", us(6)))
            .then(new Pause(0, "origin2", us(6)))
            .simulation()
            .check(folder)
            .report();

    assertThat(report.quality().stallS()).isBetween(3.0, 5.0);
    assertThat(report.quality().view().worst5Db()).isEqualTo(20);
    assertThat(report.readyMs().max()).isBetween(5_000.0, 7_000.0);
    assertThat(report.promises().get("base_deadline").excused()).isEqualTo(1);
  }

  @Test
  void aViewerWhoseSiteHasNoBaseLayerLeftAsksAFullNeighborAsALastResort() throws IOException {
    Story story = new Story(16).withoutDisks().admitting(5).viewers(5, "A").viewers(5, "B");

    Report report =
        playWithNoStall(
            story.then(new Isolate(us(1.5), "A", us(20), From.CLUSTER, Direction.BOTH)));

    assertThat(report.sites().get("B").peakViewers()).isEqualTo(10);
    assertThat(report.overload()).isEqualTo(4);
  }

  @Test
  void aViewerJoinsWhileItsHomeIsDownAndTheNeighborIsFull() throws IOException {
    Story story = new Story(12).admitting(5).viewers(1, "A").viewers(5, "B").roundTrip(0.08);

    playWithNoStall(story.viewer("late", "A", 5, 10).then(new Crash(us(3), "A")));

    assertThat(sitesOf(folder, "late")).containsExactly("B");
  }

  @Test
  void aHandshakeOfFourSecondsIsAllowedToFinish() throws IOException {
    new Story(12).roundTrip(1.3).viewer("far", "A", 0).simulation().check(folder);

    assertThat(lines(folder, "far", "welcome").getFirst().atS()).isBetween(3.9, 4.0);
  }

  @Test
  void trueTimesShowDoubleGrantsWhenClocksDriftFarMoreThanSeatsAssume() throws IOException {
    assertThat(doubleGrantsAtACutSite(0.004)).isZero();
    assertThat(doubleGrantsAtACutSite(0.3)).isPositive();
  }

  /** Each seed draws other clocks. The site that is cut off grants too long if its own is slow. */
  private int doubleGrantsAtACutSite(double maxDrift) throws IOException {
    int found = 0;
    for (int seed = 1; seed <= 10; seed++) {
      Story story = new Story(9).seed(seed).weather(new SimulatedConditions(maxDrift, 1_000, 0, 0));
      for (int i = 0; i < 4; i++) {
        story.viewer("twin" + i, "A", 0).viewer("twin" + i, "B", 5);
      }
      story.then(new Isolate(us(5), "A", us(4), From.CLUSTER, Direction.BOTH));
      found +=
          story.simulation().check(folder.resolve(maxDrift + "-" + seed)).doubleGrants().size();
    }
    return found;
  }

  private Report playWithNoStall(Story story) throws IOException {
    Simulation.Checked result = story.simulation().check(folder);
    assertThat(result.verdict().proven()).as(result.verdict().summary()).isTrue();
    assertThat(result.doubleGrants()).isEmpty();
    assertThat(result.report().quality().stallS()).isZero();
    return result.report();
  }

  /** When each tick with a grant began, on the site's clock. */
  private List<Long> grantedTicksUs(String site) throws IOException {
    return grantedTicksUs(site, _ -> true);
  }

  private List<Long> grantedTicksUs(String site, Predicate<String> viewers) throws IOException {
    Path log;
    try (Stream<Path> files = Files.list(folder.resolve("record"))) {
      log =
          files
              .filter(file -> file.getFileName().toString().startsWith(site + "-"))
              .findAny()
              .orElseThrow();
    }
    return Files.readAllLines(log).stream()
        .filter(line -> !line.startsWith("grant") || viewers.test(line.split(" ", -1)[2]))
        .gather(Gatherers.windowSliding(2))
        .filter(pair -> pair.getFirst().startsWith("tick") && pair.getLast().startsWith("grant"))
        .map(pair -> Long.parseLong(pair.getFirst().split(" ", -1)[1]))
        .toList();
  }
}
