package com.lumendome.edge.site;

import static com.lumendome.protocol.Hello.Need.DISPLACED;
import static com.lumendome.protocol.Hello.Need.LAST_RESORT;
import static com.lumendome.protocol.Hello.Need.NEWCOMER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.state.MemoryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way into a full site. A machine of two holds 17 usual viewers, and one alone 34. */
class OnePlaceTest {
  private static final Digest USUAL = SiteRig.SHOW;
  private static final Digest LIGHT = ScaledShow.HALF.id();

  private MachinesRig rig = new MachinesRig(2);

  @Test
  void viewersWhoOpenTheNextShowWaitBehindThoseWhoTookTheirPlaces() {
    List<Viewer> first = fillBoth(USUAL);
    first.forEach(viewer -> rig.leave(0, viewer));
    rig.run(2_000);
    assertThat(admitted(0, "next", 20, LAST_RESORT, USUAL)).hasSize(17);
    rig.run(200);

    assertThat(admitted(1, "a", 17, LAST_RESORT, USUAL)).isEmpty();
  }

  @Test
  void thoseWhoAreBackBeforeThatShowsAreSentAwayAndCannotGoRoundTheMachines() {
    List<Viewer> first = fillBoth(USUAL);
    first.forEach(viewer -> rig.leave(0, viewer));
    List<Viewer> next = admitted(0, "next", 17, LAST_RESORT, USUAL);
    List<Viewer> back = admitted(1, "a", 5, LAST_RESORT, USUAL);
    assertThat(back).hasSize(5);

    for (int ms = 0; ms < 7_000; ms += MachinesRig.STEP_MS) {
      rig.run(MachinesRig.STEP_MS);
      for (Viewer sent : back.stream().filter(it -> it.closed && it.bidding).toList()) {
        sent.bidding = false;
        assertThat(rig.ask(0, sent.session.viewer, LAST_RESORT, USUAL).closed).isTrue();
      }
    }
    assertThat(back).allMatch(viewer -> viewer.closed);
    assertThat(next).hasSize(17).noneMatch(viewer -> viewer.closed);
  }

  @Test
  void norDoThoseWhoLeftJustBeforeACrashTakeTheRoomOfThoseWhoCameForThem() {
    fillBoth(USUAL).forEach(viewer -> rig.leave(0, viewer));
    assertThat(admitted(0, "next", 17, LAST_RESORT, USUAL)).hasSize(17);
    rig.run(1_000);
    rig.dead.add(0);
    rig.run(500);

    assertThat(admitted(1, "a", 17, LAST_RESORT, USUAL)).isEmpty();
    assertThat(admitted(1, "next", 17, DISPLACED, USUAL)).hasSize(17);
  }

  @Test
  void untilAnUpgradeIsFinishedAMachineSendsNothingThatItsSiblingMayNotRead() {
    MemoryLog log = new MemoryLog().beginIn(Format.OF_0_7);
    SiteRig machine = rig.machines.getFirst();
    machine.site.followFormat(log);
    machine.run(1_000);
    assertThat(machine.toNeighbors).isNotEmpty().noneMatch(message -> message[0] == 'K');

    FormatGate.pass(log);
    machine.run(1_000);
    assertThat(machine.toNeighbors).anyMatch(message -> message[0] == 'K');
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_000, 3_000})
  void viewersWhosePathToAWellMachineBreaksMoveToItsFullSiblingForGood(int afterMs) {
    List<Viewer> cut = fillBoth(USUAL).subList(0, 8);
    cut.forEach(viewer -> viewer.bidding = false);
    rig.run(afterMs);
    List<Viewer> moved = admitted(1, "a", 8, DISPLACED, USUAL);
    for (int second = 0; second < 12; second++) {
      assertThat(admitted(0, "waiter", 1, LAST_RESORT, USUAL)).isEmpty();
      rig.run(1_000);
    }

    assertThat(moved).hasSize(8).noneMatch(viewer -> viewer.closed);
  }

  /** The site may hear of the new connection before or after the old one's end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchesToALargerCameraLeaveTheRoomForAFailoverAndEverybodysPlace(boolean hangsUpFirst) {
    List<Viewer> playing = fillBoth(LIGHT);
    admitted(0, "waiter", 3, LAST_RESORT, LIGHT);
    for (Viewer viewer : playing) {
      if (hangsUpFirst) {
        rig.hangUp(0, viewer);
      }
      Viewer larger = rig.ask(0, viewer.session.viewer, DISPLACED, USUAL);
      rig.run(1_000);
      assertThat(admitted(0, "waiter", 3, LAST_RESORT, LIGHT)).isEmpty();
      if (larger.closed) {
        assertThat(rig.ask(0, viewer.session.viewer, DISPLACED, LIGHT).closed).isFalse();
      }
    }

    assertThat(rig.site(0).viewers()).isEqualTo(playing.size());
    int lost = rig.site(1).viewers();
    rig.dead.add(1);
    rig.run(500);
    assertThat(admitted(0, "b", lost, DISPLACED, USUAL)).hasSize(lost).hasSizeGreaterThan(15);
  }

  @Test
  void aPlayerThatInsistsOnTheLargerCameraGetsTheNextRoomThatComesFree() {
    rig = new MachinesRig(1);
    List<Viewer> playing = fill(0, "a", LIGHT);
    admitted(0, "waiter", 1, LAST_RESORT, LIGHT);
    rig.hangUp(0, playing.getFirst());
    assertThat(admitted(0, "a", 1, LAST_RESORT, USUAL)).isEmpty();
    rig.leave(0, playing.getLast());
    rig.run(500);

    assertThat(admitted(0, "waiter", 1, LAST_RESORT, LIGHT)).isEmpty();
    assertThat(admitted(0, "a", 1, LAST_RESORT, USUAL)).hasSize(1);
  }

  @Test
  void aReloadKeepsItsPlaceThoughNobodyWaitedWhenItBegan() {
    rig = new MachinesRig(1);
    rig.hangUp(0, fill(0, "a", USUAL).getFirst());
    rig.run(500);

    assertThat(admitted(0, "newcomer", 1, LAST_RESORT, USUAL)).isEmpty();
    assertThat(admitted(0, "a", 1, NEWCOMER, USUAL)).hasSize(1);
  }

  @Test
  void roomAddsUpForTheFirstInLineThoughThoseBehindItWouldFitSooner() {
    rig = new MachinesRig(1);
    List<Viewer> playing = new ArrayList<>(fill(0, "a", LIGHT));
    List<String> line = new ArrayList<>(List.of("large", "second", "third"));
    line.forEach(name -> rig.ask(0, name, LAST_RESORT, name.equals("large") ? USUAL : LIGHT));
    List<String> order = new ArrayList<>();
    while (!line.isEmpty()) {
      rig.leave(0, playing.removeLast());
      rig.run(500);
      for (String name : line.reversed()) {
        if (!rig.ask(0, name, LAST_RESORT, name.equals("large") ? USUAL : LIGHT).closed) {
          order.add(name);
        }
      }
      line.removeAll(order);
    }

    assertThat(order).containsExactly("large", "second", "third");
  }

  @Test
  void butNotForOneWhomAnEmptyMachineCouldNotHold() {
    rig = new MachinesRig(1);
    rig.resize(SiteRig.BASE_RATE);
    assertThat(rig.ask(0, "large", LAST_RESORT, USUAL).closed).isTrue();

    assertThat(rig.ask(0, "light", NEWCOMER, LIGHT).closed).isFalse();
  }

  @Test
  void aMachineTakesNewcomersForTheFreePlacesOfADrainedSiblingAlsoOnceThatHasStopped() {
    rig.site(1).drain();
    rig.run(500);
    assertThat(admitted(0, "a", 12, NEWCOMER, USUAL)).hasSize(12);
    rig.dead.add(1);
    rig.run(1_000);
    assertThat(rig.site(0).load(rig.nowUs()).open()).isTrue();
    assertThat(admitted(0, "b", 12, NEWCOMER, USUAL)).hasSize(8);

    rig.restart(1);
    rig.run(4_000);
    assertThat(admitted(1, "c", 12, NEWCOMER, USUAL)).isEmpty();
  }

  @Test
  void machinesShareOutThoseOfADeadOneAfterAMinute() {
    rig = new MachinesRig(3);
    rig.dead.add(2);
    rig.run(59_000);
    assertThat(admitted(0, "a", 20, NEWCOMER, USUAL)).hasSize(10);
    rig.run(2_000);

    assertThat(admitted(0, "b", 20, NEWCOMER, USUAL)).hasSize(5);
    rig.run(500);
    assertThat(admitted(1, "c", 20, NEWCOMER, USUAL)).hasSize(15);
  }

  @Test
  void theStatusCountsTheBaseLayersOfViewersWhoAreSentNothing() {
    rig.machines.getFirst().startsInUs = 60_000_000;
    admitted(0, "a", 4, NEWCOMER, USUAL);
    rig.run(20_000);

    assertThat(rig.site(0).status().baseRate()).isLessThan(SiteRig.BASE_RATE);
    assertThat(rig.site(0).status().bookedBaseRate()).isCloseTo(4 * SiteRig.BASE_RATE, within(1.0));
  }

  /** Returns those at the first machine, who have this show. The second has the usual one. */
  private List<Viewer> fillBoth(Digest show) {
    admitted(1, "b", 10, NEWCOMER, USUAL);
    rig.run(200);
    List<Viewer> playing = fill(0, "a", show);
    fill(1, "b", USUAL);
    return playing;
  }

  /** Leaves nobody in line. */
  private List<Viewer> fill(int machine, String prefix, Digest show) {
    List<Viewer> playing = admitted(machine, prefix, 80, LAST_RESORT, show);
    rig.run(6_500);
    return playing;
  }

  private List<Viewer> admitted(int machine, String prefix, int count, Need need, Digest show) {
    return IntStream.range(0, count)
        .mapToObj(number -> rig.ask(machine, prefix + number, need, show))
        .filter(viewer -> !viewer.closed)
        .toList();
  }
}
