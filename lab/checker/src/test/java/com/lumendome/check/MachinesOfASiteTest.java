package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Here s1 and s2 share one link, which carries 29,381 bytes in 25 ms. From 1001.9 s on the run
 * clock, s1 has promised 28,500 of those for one tick.
 */
class MachinesOfASiteTest extends GoodRecord {
  @BeforeEach
  void shareTheLink() {
    change("run.txt", "origins", "machines oslo s1 s2\norigins");
    change("s1.site", "tick", "clock 51.9s 1001.9s\ntick");
    change("s2.site", "tick", "clock 74.5s 1004.5s\ntick");
  }

  private void secondAllots(String tick) {
    change("s2.site", "clock", "clock 71.92s 1001.92s\ntick " + tick + "\nclock");
  }

  @Test
  void acceptsALinkThatTheyJustFillTogether() {
    secondAllots("71.91s 71.935s 881");
    assertHeld("link_capacity", 0);
  }

  @Test
  void rejectsOneByteMore() {
    secondAllots("71.91s 71.935s 882");
    assertBroken("link_capacity", "the machines of oslo had promised");
  }

  @Test
  void countsBytesForOtherSites() {
    secondAllots("71.91s 71.935s 881 1");
    assertBroken("link_capacity", "the machines of oslo had promised");
  }

  @Test
  void acceptsARateThatRisesAfterTheOtherHasFallen() {
    secondAllots("71.926s 71.951s 29000");
    assertHeld("link_capacity", 0);
  }

  @Test
  void rejectsARateThatRisesAMillisecondEarly() {
    secondAllots("71.924s 71.949s 29000");
    assertBroken("link_capacity", "the machines of oslo had promised");
  }

  @Test
  void leavesUndecidedWhatTheClocksCannotTell() {
    secondAllots("71.925s 71.95s 29000");
    assertThat(tally("link_capacity").violations()).isZero();
    assertThat(tally("link_capacity").undecided()).isPositive();
  }

  @Test
  void addsUpTwoLivesOfOneMachine() {
    files.put("again.site", "site s1 c3\nclock 5s 1001.91s\ntick 5s 5.025s 882\nend\n");
    assertBroken("link_capacity", "the machines of oslo had promised");
  }

  @Test
  void refusesALogThatCannotBePlacedInTime() {
    change("s2.site", "clock 74.5s 1004.5s\n", "");
    assertThatThrownBy(this::check).hasMessageContaining("s2/b2 shares its link");
  }

  @Test
  void refusesMachinesWithDifferentLinks() {
    change("run.txt", "site s2 10", "site s2 20");
    assertThatThrownBy(this::check).hasMessageContaining("differ in their link");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "site s1 a1\n"})
  void leavesUndecidedTheGrantsOfAKilledMachineThatLoggedNoClock(String log) {
    files.put("s1.site", log);
    secondAllots("71.91s 71.935s 20000");
    assertThat(check().proven()).isFalse();
    assertThat(tally("link_capacity").examples()).singleElement().asString().contains("s1/a1");
  }

  @Test
  void addsUpTheGrantsOfAKilledMachinesLostTail() {
    files.put("s1.site", "site s1 a1\nclock 51.9s 1001.9s\n");
    secondAllots("71.91s 71.935s 20000");
    assertBroken("link_capacity", "the machines of oslo had promised");
  }

  @Test
  void leavesUndecidedWhatOnlyOneOfTwoContraryClockLinesAllows() {
    change("s1.site", "clock 51.9s 1001.9s", "clock 51.9s 1001.4s\nclock 52s 1002s");
    secondAllots("71.91s 71.935s 20000");
    assertThat(tally("link_capacity").undecided()).isPositive();
  }

  @Test
  void refusesAMachineThatRanAndLeftNoLog() {
    change("run.txt", "machines oslo s1 s2", "site s3 10\nmachines oslo s1 s2 s3");
    assertThatThrownBy(this::check).hasMessageContaining("no *.site file holds a log of s3");
  }

  @Test
  void refusesAFaultThatNamesTheSiteAndNoMachine() {
    fault("1004s crash oslo");
    assertThatThrownBy(this::check).hasMessageContaining("each machine of oslo");
  }

  @Test
  void rejectsGrantsToOneViewerFromTwoOfThem() {
    viewer(
        "bid 4.5s",
        "bid 4.5s 0 2\nbeat 4.53s 0 54.52s 2 54.51s\ngrant 4.53s 0 9 54.5s 54.525s 1\nbid 4.5s");
    assertBroken("one_site", "ann held grants from");
  }

  @Test
  void rejectsALateResumeAndAStallWhileTheOtherMachineIsUp() {
    viewerEnds("dial 3.6s", "play 4s 2 2s base(2)\nleave 6.9s\n");
    assertBroken("resume", "had not resumed");
    assertBroken("base_deadline", "for segment 3");
  }
}
