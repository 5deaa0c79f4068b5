package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaseDeadlineTest extends GoodRecord {

  /** Segment 5 is due at 7 s, and comes at {@code atS}. */
  private void stallUntil(double atS) {
    viewer(
        "leave 6.9s",
        "base %ss 1 5\nplay %ss 5 5s base(5)\nleave %ss".formatted(atS, atS, atS + 0.5));
  }

  @Test
  void aViewerOfAShowingMayStartNoLaterThanAnyOther() {
    viewerEnds("play 2s", "play 2.05s 0 0s base(0)\nleave 2.9s\n");
    viewer("start 0s 2s 0s", "start 0s 2s 0s\nshowing 0s 2s");
    assertHeld("base_deadline", 0);

    viewer("play 2.05s", "play 2.051s");
    assertBroken("base_deadline", "for segment 0");
  }

  @Test
  void aShowingsFirstBaseLayerIsDueAtItsStart() {
    viewerEnds("base 0.1s 0 0", "base 2.001s 0 0\nplay 2.01s 0 0s base(0)\nleave 2.9s\n");
    viewer("start 0s 2s 0s", "start 0s 2s 0s\nshowing 0s 2s");
    assertBroken("base_deadline", "came 0.001 s late");
  }

  @Test
  void aLatecomersFirstFrameMayFallInTheNextSegment() {
    viewerEnds("play 2s", "play 2.12s 1 1.09s base(1)\nleave 2.9s\n");
    viewer("start 0s 2s 0s", "start 0s 2s 0.97s\nshowing 0s 1.03s");
    assertHeld("base_deadline", 0);
  }

  @ParameterizedTest
  @CsvSource({"base-gop=2, true", "base-gop=4, false", "base-gop=4 base-loop=2, true"})
  void aBaseLayerIsThereOnlyWithTheEarlierOnesOfItsGop(String features, boolean held) {
    show = new TinyShow(9, "\0video3 h264 30 none 1 1 1 " + features);
    viewerEnds("play 2s", "play 2s 2 2s base(2)\nleave 2.9s\n");
    viewer("start 0s 2s 0s", "start 0s 2s 2s");
    viewer("base 0.2s 0 1\n", "");

    assertThat(tally("base_deadline").violations()).isEqualTo(held ? 0 : 1);
  }

  @Test
  void acceptsABaseLayerOnTheDot() {
    stallUntil(7);
    assertHeld("base_deadline", 0);
  }

  @Test
  void rejectsOneAMillisecondLate() {
    stallUntil(7.001);
    assertBroken("base_deadline", "came 0.001 s late");
  }

  /** Six base layers are 7.578 Mbit, which three quarters of 1.46 Mbps carry from 0.06 to 7 s. */
  @ParameterizedTest
  @CsvSource({"1.45, false", "1.46, true"})
  void aLinkWithATraceAllowsWhatThreeQuartersOfItsRateCarry(double mbps, boolean allowed) {
    stallUntil(8);
    viewer("base 8.0s", "rate 0s %s\nrate 7s 50\nbase 8.0s".formatted(mbps));
    assertThat(tally("base_deadline").violations()).isEqualTo(allowed ? 1 : 0);
    assertThat(tally("base_deadline").excused()).isEqualTo(allowed ? 0 : 1);
  }

  @Test
  void aDropoutExcusesNothingThatCouldHaveComeBeforeIt() {
    stallUntil(8);
    viewer("base 8.0s", "rate 0s 50\nrate 4s 0\nrate 8s 50\nbase 8.0s");
    assertBroken("base_deadline", "came 1.000 s late");
  }

  @Test
  void countsAStallOnceSinceItHoldsThePlayhead() {
    stallUntil(8);
    viewer("leave 8.5s", "base 8.9s 1 6\nplay 9s 6 6s base(6)\nleave 9.5s");
    assertThat(tally("base_deadline").violations()).isOne();
  }

  @Test
  void rejectsAStallThatLastsUntilTheViewerLeaves() {
    viewer("leave 6.9s", "leave 8s");
    assertBroken("base_deadline", "never came");
  }

  @Test
  void rejectsAPlayerThatNeverStarts() {
    viewerEnds("welcome 0.06s", "leave 9s\n");
    assertBroken("base_deadline", "waited 7.000 s for segment 0");
  }

  @Test
  void rejectsAPlayheadHeldForNoReason() {
    viewer("play 6s", "play 6.2s");
    assertBroken("base_deadline", "was there");
  }

  @Test
  void rejectsASeekThatTakesOverTwoSeconds() {
    viewer("leave 6.9s", "seek 6.5s 8s\nbase 8.6s 1 8\nplay 8.6s 8 8s base(8)\nleave 9s");
    assertBroken("base_deadline", "segment 8");
  }

  @Test
  void nothingIsDueAfterTheShowsEnd() {
    viewer("leave 6.9s", "seek 6.5s 8s\nbase 8s 1 8\nplay 8s 8 8s base(8)\nleave 20s");
    assertHeld("base_deadline", 0);
  }

  @ParameterizedTest
  @CsvSource({"11, 0", "11.1, 1"})
  void aPausePutsTheDeadlineOffByItsLength(double arrivalS, int violations) {
    stallUntil(arrivalS);
    viewer("base(4)\n", "base(4)\npause 6.5s\nunpause 10.5s\n");
    assertThat(tally("base_deadline").violations()).isEqualTo(violations);
  }

  @Test
  void aPauseDoesNotHideAStall() {
    viewer("leave 6.9s", "pause 7.5s\nleave 8s");
    assertBroken("base_deadline", "waited 0.500 s");
  }

  @ParameterizedTest
  @CsvSource({"1.59, 0", "1.6, 1"})
  void excusesOnlyALinkTooSlowForTheBaseLayer(String linkMbps, int violations) {
    stallUntil(8);
    viewer("SHOW 50", "SHOW " + linkMbps);
    Tally tally = tally("base_deadline");
    assertThat(tally.violations()).isEqualTo(violations);
    assertThat(tally.excused()).isEqualTo(1 - violations);
  }

  @Test
  void theSummarySaysWhichStallsWereExcusedAndWhy() {
    stallUntil(8);
    viewer("SHOW 50", "SHOW 1.59");
    assertThat(check().summary())
        .contains("base_deadline: 1 excused, because the viewer's own link was too slow")
        .endsWith(
            "No promise was broken, but viewers stalled for 1.00 s in all, which was excused.\n");
  }

  @Test
  void excusesALinkThatWentDown() {
    stallUntil(9);
    viewer("saved", "link 5s 0\nlink 8s 50\nsaved");
    assertHeld("base_deadline", 1);
  }

  @ParameterizedTest
  @CsvSource({"10.9, 0", "11.1, 1"})
  void excusesAStallWithNoSiteLeftAndThreeSecondsMore(double untilS, int violations) {
    stallUntil(untilS);
    fault("1005s isolate s2 1008s all");
    assertThat(tally("base_deadline").violations()).isEqualTo(violations);
  }

  @Test
  void doesNotExcuseAStallWhileANeighborIsUp() {
    stallUntil(8);
    fault("1005s crash s2");
    change("run.txt", "site s1 10 s2", "site s3 10\nsite s1 10 s2 s3");
    assertBroken("base_deadline", "segment 5");
  }

  @Test
  void norWhileASiteIsUpOfWhichTheViewerWasNeverTold() {
    stallUntil(8);
    fault("1005s crash s2");
    change("run.txt", "site s1", "site far 10\nsite s1");
    assertBroken("base_deadline", "segment 5");

    change("run.txt", "origins", "real_size far\norigins");
    assertHeld("base_deadline", 1);
  }

  @Test
  void doesNotExcuseAStallThatBeganBeforeTheOutage() {
    stallUntil(9);
    fault("1007.5s pause s2 1008s");
    assertBroken("base_deadline", "segment 5");
  }

  @Test
  void excusesTheLossOfBothOriginsButNotOfOne() {
    stallUntil(8);
    fault("1001s crash o1");
    assertBroken("base_deadline", "segment 5");
    fault("1002s pause o2 1006s");
    assertHeld("base_deadline", 1);
  }
}
