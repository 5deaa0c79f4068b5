package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Fault.Crash;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.Drain;
import com.lumendome.lab.scenario.Fault.From;
import com.lumendome.lab.scenario.Fault.Isolate;
import com.lumendome.lab.scenario.Fault.Pause;
import com.lumendome.lab.scenario.Fault.Restart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Moves between sites, played by the production state machines. */
class SteeringStoriesTest {
  @TempDir Path folder;

  @Test
  void aFullSiteSharesItsViewersBeforeTheirFirstFrameAndFireworksMoveNobody() throws IOException {
    Report alone = play(new Story(30).viewers(20, "A").unsteered());
    Report steered = play(new Story(30).viewers(20, "A"));

    assertThat(steered.steering().moves()).isEqualTo(9);
    assertThat(steered.steering().lastMoveS()).isLessThan(2);
    assertThat(steered.failover().needless()).isZero();
    assertThat(steered.steering().quality().worst5Db())
        .isEqualTo(steered.quality().view().worst5Db());
    assertThat(play(new Story(4).inARow("A").viewers(2, "A")).steering().quality()).isNull();
    assertThat(steered.quality().view().worst5Db())
        .isGreaterThan(alone.quality().view().worst5Db() + 2);
    assertThat(steered.sites().get("B").guestQuality().viewerSeconds()).isEqualTo(9 * 28);
  }

  @Test
  void guestsGoHomeInMidShowWithTheirSeatsHandedOver() throws IOException {
    Story story = new Story(14).admitting(12).viewers(12, "A");
    IntStream.range(0, 12).forEach(i -> story.viewer("b" + i, "B", 6));

    Report report = play(story);

    long guests = 0;
    for (int i = 0; i < 12; i++) {
      guests += Story.sitesOf(folder, "a" + i).contains("B") ? 1 : 0;
      assertThat(Story.sitesOf(folder, "b" + i)).containsOnly("B");
    }
    assertThat(guests).as("out until it is even").isEqualTo(6);
    assertThat(report.steering().moves()).as("and back until it is nearly even").isEqualTo(11);
    assertThat(report.steering().viewersAtEnd()).containsEntry("A", 11);
    assertThat(report.steering().mostForOneViewer()).isEqualTo(2);
    assertThat(report.steering().grantGapMs().max()).isLessThan(100);
    assertThat(report.promises().get("one_site").undecided()).isZero();
    assertThat(report.overload()).as("guests take none of B's own room").isZero();
  }

  /** B's own viewers come at 6 s, and its guests go home within the next half second. */
  static Stream<Fault> faultsInMidMove() {
    return IntStream.range(0, 8)
        .mapToObj(step -> us(6.05 + 0.05 * step))
        .flatMap(atUs -> Stream.of("A", "B").flatMap(site -> faultsOf(site, atUs)));
  }

  @ParameterizedTest
  @MethodSource("faultsInMidMove")
  void aFaultInMidMoveBreaksNoPromise(Fault fault) throws IOException {
    Story story = new Story(11).admitting(6).viewers(6, "A").then(fault);
    List.of("b0", "b1", "b2", "b3", "b4", "b5").forEach(id -> story.viewer(id, "B", 6));

    assertThat(play(story).steering().moves()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void viewersReachANeighborsNeighborAndNoFarther() throws IOException {
    Report report = play(new Story(8).inARow("A", "B", "C", "D").viewers(18, "A"));

    assertThat(report.steering().viewersAtEnd()).containsOnlyKeys("A", "B", "C");
    assertThat(report.steering().viewersAtEnd().values()).allMatch(count -> count >= 5);
    assertThat(report.steering().mostForOneViewer()).isOne();
  }

  @Test
  void guestsMoveOnWithTheirSeatsHandedOver() throws IOException {
    Report report = play(guestsMoveOn(12));

    assertThat(report.steering().onward()).isGreaterThanOrEqualTo(2);
    assertThat(report.steering().grantGapMs().max()).isLessThan(100);
    assertThat(report.promises().get("one_site").undecided()).isZero();
  }

  /** C is down until 3 s, and takes guests from about 4.3 s on. */
  static Stream<Fault> faultsInAMoveOnward() {
    return IntStream.range(0, 4)
        .mapToObj(step -> us(4.3 + 0.25 * step))
        .flatMap(atUs -> Stream.of("A", "B", "C").flatMap(site -> faultsOf(site, atUs)));
  }

  @ParameterizedTest
  @MethodSource("faultsInAMoveOnward")
  void aFaultInAMoveOnwardBreaksNoPromise(Fault fault) throws IOException {
    assertThat(play(guestsMoveOn(10).then(fault)).steering().moves()).isGreaterThanOrEqualTo(4);
  }

  static Stream<List<Fault>> upsetsOfAHost() {
    return Stream.of(
        List.of(new Crash(us(4), "B"), new Restart(us(8), "B", false)),
        List.of(new Drain(us(4), "B"), new Restart(us(8), "B", false)),
        List.of(new Isolate(us(4), "B", us(4), From.VIEWERS, Direction.BOTH)),
        List.of(new Isolate(us(4), "B", us(4), From.CLUSTER, Direction.BOTH)));
  }

  @ParameterizedTest
  @MethodSource("upsetsOfAHost")
  void aHostThatReturnsHasItsShareAgainWithinFifteenSeconds(List<Fault> upset) throws IOException {
    Story story = new Story(8 + 15).viewers(20, "A");
    upset.forEach(story::then);

    Report report = play(story);

    assertThat(report.steering().moves()).isGreaterThanOrEqualTo(17);
    assertThat(report.steering().viewersAtEnd().get("B")).isBetween(9, 10);
  }

  @Test
  void nobodyIsMovedOnASlowLinkOrInTheShowsLastSeconds() throws IOException {
    Story slow = new Story(8).admitting(12);
    IntStream.range(0, 12).forEach(i -> slow.viewer("a" + i, "A", 0, 2));
    assertThat(play(slow).steering().moves()).isZero();

    Story late = new Story(5).startingAt(116).viewers(12, "A");
    assertThat(play(late).steering().moves()).isZero();
  }

  private static Story guestsMoveOn(double seconds) {
    return new Story(seconds)
        .inARow("A", "B", "C")
        .viewers(15, "A")
        .then(new Crash(us(0.01), "C"))
        .then(new Restart(us(3), "C", false));
  }

  private static Stream<Fault> faultsOf(String site, long atUs) {
    return Stream.of(
        new Crash(atUs, site),
        new Restart(atUs, site, false),
        new Pause(atUs, site, us(1.5)),
        new Drain(atUs, site),
        new Isolate(atUs, site, us(2), From.CLUSTER, Direction.BOTH),
        new Isolate(atUs, site, us(2), From.VIEWERS, Direction.BOTH));
  }

  private Report play(Story story) throws IOException {
    Simulation.Checked result = story.simulation().check(folder);
    assertThat(result.doubleGrants()).isEmpty();
    assertThat(result.verdict().held()).as(result.verdict().summary()).isTrue();
    Report report = result.report();
    assertThat(Stream.of(report.quality(), report.slowLinkQuality()).filter(Objects::nonNull))
        .isNotEmpty()
        .allMatch(quality -> quality.stallS() == 0);
    return report;
  }
}
