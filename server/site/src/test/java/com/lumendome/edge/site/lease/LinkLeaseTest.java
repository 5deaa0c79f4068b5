package com.lumendome.edge.site.lease;

import static com.lumendome.edge.site.lease.LinkRig.LINK;
import static com.lumendome.edge.site.lease.LinkRig.REGISTRARS;
import static com.lumendome.edge.site.lease.LinkRig.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of four machines, each has a floor of 12% of the link, and "a" is the first keeper. */
class LinkLeaseTest {
  private static final LinkTerms FOUR = file(LINK, "a", "b", "c", "d");
  private static final LinkTerms TWO = file(LINK, "a", "b");
  private static final LinkTerms ONE = file(LINK, "a");

  private final LinkRig rig = new LinkRig(1);

  @AfterEach
  void theLinkWasNeverOverbooked() {
    assertThat(rig.peak()).isLessThanOrEqualTo(LINK);
  }

  private void start(LinkTerms file) {
    rig.start(file);
    rig.run(2);
  }

  private void viewers(String id, int count, double price) {
    rig.demands.put(id, new LinkDemand(count, count * 1e5, price));
  }

  private void assertSlice(String id, double share, boolean leased) {
    assertThat(rig.share(id).slice() / LINK).as(id).isCloseTo(share, within(0.005));
    assertThat(rig.share(id).leased()).as(id).isEqualTo(leased);
  }

  @Test
  void slicesFollowTheViewersAndEmptyMachinesLendTheirFloors() {
    start(FOUR);
    viewers("b", 75, 1);
    viewers("c", 25, 1);
    rig.run(0.25);
    assertSlice("a", 0.03, true);
    assertSlice("b", 0.705, true);
    assertSlice("c", 0.235, true);
    assertThat(rig.share("c").elsewhere().viewers()).isEqualTo(75);
  }

  @Test
  void aMachineKeepsItsBaseLayersHoweverLowItsPrice() {
    start(FOUR);
    viewers("a", 400, 100);
    viewers("b", 400, 0);
    rig.run(10);

    assertThat(rig.share("b").slice() * LinkBudget.PAYLOAD_SHARE).isGreaterThan(1.1 * 400 * 1e5);
    assertThat(rig.share("a").slice()).isGreaterThanOrEqualTo(rig.share("b").slice() - 1);
  }

  @Test
  void crowdsThatValueTheLinkDifferentlyComeToNearlyOnePrice() {
    start(TWO);
    for (int step = 0; step < 100; step++) {
      viewers("a", 50, 3 * Math.pow(rig.share("a").slice() / LINK, -2));
      viewers("b", 50, Math.pow(rig.share("b").slice() / LINK, -2));
      rig.run(0.05);
    }
    assertThat(rig.demands.get("a").price() / rig.demands.get("b").price()).isBetween(0.9, 1.1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "d"})
  void aMachineThatIsCutOffKeepsItsFloorAndTheOthersGetTheRest(String lost) {
    start(FOUR);
    rig.cutOff(lost, FOUR.machines().ids());
    rig.cutOff(lost, REGISTRARS);
    rig.run(1.5);
    assertSlice(lost, 0.12, false);
    assertSlice("b", 0.88 / 3, true);

    rig.cuts.clear();
    rig.run(2);
    assertSlice(lost, 0.25, true);
  }

  @Test
  void aMachineThatHearsOnlyTheRegistrarsDoesNotUnseatTheKeeper() {
    start(FOUR);
    rig.cutOff("d", FOUR.machines().ids());
    for (int step = 0; step < 200; step++) {
      rig.run(0.025);
      assertThat(rig.share("b").leased()).isTrue();
    }
    assertSlice("d", 0.12, false);
  }

  @Test
  void withoutRegistrarsTheMachinesPoolTheirFloorsEvenFromAColdStart() {
    REGISTRARS.forEach(rig::crash);
    viewers("c", 100, 0);
    start(FOUR);
    assertSlice("c", 1 - 3 * 0.03, false);
    rig.cutOff("d", FOUR.machines().ids());
    rig.run(3);
    assertSlice("c", 0.36 - 2 * 0.03, false);
    rig.cuts.clear();

    REGISTRARS.forEach(rig::startRegistrar);
    rig.run(3);
    assertSlice("c", 0.91, true);
  }

  @Test
  void aSiteOfOneMachineHasItsWholeLinkForTheBaseLayerWithoutRegistrars() {
    REGISTRARS.forEach(rig::crash);
    rig.start(ONE);
    rig.run(0.4);
    assertSlice("a", 1, false);
  }

  @Test
  void aNewMachineWaitsUntilTheRunningOneHasTheNewFile() {
    start(ONE);
    rig.start("b", TWO);
    rig.run(5);
    assertSlice("a", 1, true);
    assertSlice("b", 0, false);

    rig.edit(TWO, "a");
    for (int step = 0; step < 20; step++) {
      rig.run(0.025);
      assertThat(rig.share("a").leased()).isTrue();
    }
    assertSlice("b", 0.5, true);
  }

  @Test
  void aMachineWhoseOldFileGivesItTheWholeLinkSendsNothing() {
    start(TWO);
    rig.crash("a");
    rig.run(0.5);
    rig.start("a", ONE);
    rig.run(5);
    assertSlice("a", 0, false);
    assertSlice("b", 0.64, true);
  }

  @Test
  void aRemovedMachineThatStartsOnItsOldFileSendsNothing() {
    start(TWO);
    rig.crash("b");
    rig.edit(ONE, "a");
    rig.run(2);
    rig.cutOff("b", REGISTRARS);
    rig.start("b", TWO);
    rig.run(5);
    assertSlice("a", 1, true);
    assertSlice("b", 0, false);
  }

  @Test
  void aFloorFromBeforeTheSiteGrewIsKeptByKeepersThatNeverHeardItsMachine() {
    start(TWO);
    rig.cutOff("b", FOUR.machines().ids());
    rig.cutOff("b", REGISTRARS);
    rig.edit(FOUR, "a");
    List.of("c", "d").forEach(id -> rig.start(id, FOUR));
    rig.run(3);
    rig.start("a", FOUR);
    rig.run(4);
    assertSlice("b", 0.36, false);
    assertSlice("a", 0.64 / 3, true);
  }

  @Test
  void theLinkFallsWithTheFirstFileAndRisesWithTheLast() {
    start(TWO);
    LinkTerms half = file(LINK / 2, "a", "b");
    rig.edit(half, "b");
    rig.run(0.25);
    assertSlice("a", 0.25, true);

    rig.edit(half, "a");
    rig.edit(TWO, "b");
    rig.run(2);
    assertSlice("b", 0.25, true);
    rig.edit(TWO, "a");
    rig.run(0.25);
    assertSlice("b", 0.5, true);
  }

  @Test
  void aShareNamesTheSilentMachinesAndTheirFloors() {
    start(TWO);
    assertThat(rig.share("a").silentFloors()).isEmpty();
    rig.cutOff("b", List.of("a"));
    rig.run(0.4);
    assertThat(rig.share("a").silentFloors()).isEqualTo(Map.of("b", 0.36 * LINK));
  }

  @Test
  void aDeadMachineDoesNotHoldTheLinkDown() {
    start(file(LINK / 2, "a", "b"));
    rig.crash("b");
    rig.run(2);
    rig.edit(TWO, "a");
    rig.run(0.25);
    assertSlice("a", 0.64, true);
  }

  @Test
  void besideADeadMachineALoweredLinkStillCarriesTheBaseLayers() {
    viewers("a", 50, 1);
    start(TWO);
    rig.crash("b");
    rig.run(2);
    rig.edit(file(LINK / 4, "a", "b"), "a");
    for (int tick = 0; tick < 160; tick++) {
      rig.run(0.025);
      assertThat(rig.share("a").slice()).isGreaterThan(0.089 * LINK);
    }
    assertSlice("a", 0.09, false);

    rig.start("b", file(LINK / 4, "a", "b"));
    rig.run(4);
    assertThat(rig.share("a").leased()).isTrue();
    assertThat(rig.share("a").slice() + rig.share("b").slice())
        .isBetween(0.24 * LINK, 0.2501 * LINK);
  }

  @Test
  void aFileFromWhenItWasAloneGivesAMachineTheWholeLinkOnlyWithTheSeat() {
    start(TWO);
    rig.cutOff("b", List.of("a", "r1", "r2", "r3"));
    rig.run(2);
    rig.edit(file(LINK, "b"), "b");
    rig.run(2);
    assertSlice("b", 0.36, false);

    rig.crash("a");
    rig.cuts.clear();
    rig.run(4);
    rig.cutOff("b", REGISTRARS);
    rig.run(2);
    assertSlice("b", 1, false);
  }

  @Test
  void aSiteOfOneMachineFollowsItsLinkBothWays() {
    start(ONE);
    rig.edit(file(LINK / 4, "a"), "a");
    rig.run(0.025);
    assertSlice("a", 0.25, true);
    rig.edit(ONE, "a");
    rig.run(0.05);
    assertSlice("a", 1, true);
  }

  @Test
  void aSiteThatGrowsUnderANewIdHasOneKeeperInAPartition() {
    LinkTerms renamed = file("oslo", LINK, 100, List.of("a", "b"));
    start(ONE);
    rig.start("b", renamed);
    rig.run(4);
    assertSlice("b", 0, false);

    rig.edit(renamed, "a");
    rig.run(4);
    assertSlice("b", 0.5, true);
    rig.cutOff("a", List.of("b"));
    rig.run(5);

    assertThat(rig.share("a").leased()).isNotEqualTo(rig.share("b").leased());
  }

  @Test
  void aKeeperThatIsSplitOffLeavesTheSeatOfItsFormerSite() {
    start(file(LINK, "a", "b", "c"));

    rig.edit(file("bergen", LINK / 2, 100, List.of("a", "b")), "a", "b");
    rig.edit(file(LINK / 4, "c"), "c");
    rig.run(4);

    assertSlice("b", 0.25, true);
    assertSlice("c", 0.25, true);
  }

  @ParameterizedTest
  @CsvSource({"0.35, 0", "0.45, 0", "0.6, 0.025", "0.75, 0.2", "0.9, 0.2"})
  void aKeepersPauseHardlyInterruptsTheOthersGrants(double pauseS, double mostS) {
    start(TWO);
    for (int pause = 0; pause < 8; pause++) {
      rig.pause(pause % 2 == 0 ? "a" : "b", pauseS);
      double unleasedS = 0;
      for (int tick = 0; tick < 123; tick++) {
        rig.run(0.025);
        unleasedS += rig.share(pause % 2 == 0 ? "b" : "a").leased() ? 0 : 0.025;
      }
      assertThat(unleasedS).as("pause %d", pause).isLessThanOrEqualTo(mostS);
    }
  }

  @Test
  void aFloorCarriesItsPartOfALargeCapacity() {
    start(file("site", LINK, 250, FOUR.machines().ids()));

    rig.cutOff("d", FOUR.machines().ids());
    rig.run(3);

    assertSlice("d", 0.75 / 4, false);
  }

  @Test
  void aKeeperThatRestartsLeavesRoomForAFloorFromBeforeTheCapacityWasLowered() {
    start(file("site", LINK, 400, TWO.machines().ids()));
    rig.cutOff("b", List.of("a", "r1", "r2", "r3"));

    rig.start("a", TWO);
    rig.run(4);
    assertSlice("b", 0.5, false);
    assertSlice("a", 0.5, true);

    rig.cuts.clear();
    rig.edit(TWO, "b");
    rig.run(2);
    rig.crash("b");
    rig.run(3);
    assertSlice("a", 0.64, true);
  }

  @Test
  void alsoByWhatItsDataFolderSays() {
    start(file("site", LINK, 400, TWO.machines().ids()));
    rig.cutOff("b", List.of("a", "r1", "r2", "r3"));
    rig.edit(TWO, "a");
    rig.run(2);

    rig.keepsDisks = true;
    rig.start("a", TWO);
    rig.run(4);
    assertSlice("b", 0.5, false);
    assertSlice("a", 0.5, true);
  }

  @Test
  @KnownBug(journal = "old-disk-forgets-large-floor", failsWith = "all slices")
  void alsoOnADiskFromBeforeTheCapacityWasRaised() {
    LinkRig own = new LinkRig(1);
    own.start(file("site", LINK, 400, TWO.machines().ids()));
    own.run(2);
    own.cutOff("b", List.of("a", "r1", "r2", "r3"));

    own.startOnOldDisk("a", TWO, TWO.floorShare());
    own.run(4);
    assertThat(own.peak()).as("all slices").isLessThanOrEqualTo(LINK);
  }

  @Test
  void atTheUsualCapacityARestartBesideDeadMachinesCostsNothing() {
    LinkTerms four = file("site", LINK, 100, List.of("a", "b", "c", "d"));
    start(four);
    List.of("b", "c", "d").forEach(rig::crash);

    rig.keepsDisks = true;
    rig.start("a", four);
    rig.run(6);
    assertSlice("a", 0.64, true);
  }

  @Test
  void aLinkThatIsRaisedAndPutBackBesideADeadMachineCostsNothing() {
    LinkTerms narrow = file("site", LINK / 4, 100, TWO.machines().ids());
    start(narrow);
    rig.crash("b");
    rig.run(3);
    rig.edit(TWO, "a");
    rig.run(2);

    rig.edit(narrow, "a");
    rig.run(3);
    assertSlice("a", 0.64 / 4, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloorRisesWithTheCapacityOnlyOnceEveryMachineKnowsOfIt(boolean byRestart) {
    LinkTerms large = file("site", LINK, 400, TWO.machines().ids());
    start(TWO);
    rig.cutOff("b", List.of("a", "r1", "r2", "r3"));
    rig.run(2);
    if (byRestart) {
      rig.start("a", large);
    } else {
      rig.edit(large, "a");
    }
    rig.run(4);

    isolateOnly("a");
    assertSlice("b", 0.64, true);
    assertSlice("a", 0.36, false);

    rig.cuts.clear();
    rig.edit(large, "b");
    rig.run(2);
    isolateOnly("a");
    assertSlice("a", 0.5, false);
  }

  @Test
  void aKeeperLeavesRoomForAFloorThatASilentMachineMayHaveTakenOnItsWord() {
    LinkTerms large = file("site", LINK, 400, TWO.machines().ids());
    start(TWO);
    rig.cuts.add(List.of("a", "b"));
    rig.cutOff("b", REGISTRARS);
    rig.run(2);
    rig.edit(large, "a", "b");
    rig.run(1);
    rig.edit(TWO, "b");

    isolateOnly("a");
    assertSlice("a", 0.5, false);
    assertSlice("b", 0.5, true);
  }

  private void isolateOnly(String id) {
    rig.cuts.clear();
    rig.cutOff(id, TWO.machines().without(id));
    rig.cutOff(id, REGISTRARS);
    rig.run(4);
  }

  @Test
  void floorsFitBesideALargeOneFromBeforeTheSiteGrew() {
    start(file("site", LINK, 400, TWO.machines().ids()));
    LinkTerms grown = file("site", LINK, 400, FOUR.machines().ids());
    rig.cutOff("b", FOUR.machines().ids());
    rig.cutOff("b", REGISTRARS);
    rig.edit(grown, "a");
    List.of("c", "d").forEach(id -> rig.startNew(id, grown));
    rig.run(4);

    REGISTRARS.forEach(rig::crash);
    List.of("c", "d").forEach(id -> rig.cutOff(id, FOUR.machines().ids()));
    rig.run(4);

    assertSlice("b", 0.5, false);
    assertSlice("d", 0.5 / 3, false);
  }

  @Test
  void aNewMachineWaitsForOneThatIsCutOffAndMayStillHaveTheWholeLink() {
    start(ONE);
    rig.cutOff("a", REGISTRARS);

    rig.startNew("b", TWO);
    rig.run(6);
    assertSlice("a", 1, false);
    assertSlice("b", 0, false);

    rig.edit(TWO, "a");
    rig.run(4);
    assertSlice("b", 0.5, true);
  }

  @Test
  void aLinkWhoseFloorsCouldServeNobodyIsRefused() {
    assertThatThrownBy(() -> file(160_000, "a", "b", "c", "d"))
        .hasMessageContaining("at least 1.34");
  }

  @Test
  void aMachineThatIsCutOffAsSoonAsItKnowsOfASiblingLeavesItRoom() {
    LinkRig site = new LinkRig(5);
    site.start(LinkRig.file(LinkRig.LINK, "a"));
    site.run(4);
    LinkTerms grown = LinkRig.file(LinkRig.LINK, "a", "b");
    site.cutOff("a", List.of("r1", "r2", "r3", "b"));
    site.run(2);
    site.edit(grown, "a");
    site.start("b", grown);
    site.run(6);
    assertThat(site.share("b").leased()).isTrue();
    assertThat(site.share("a").slice()).isPositive();
    assertThat(site.peak()).isLessThanOrEqualTo(LinkRig.LINK);
  }
}
