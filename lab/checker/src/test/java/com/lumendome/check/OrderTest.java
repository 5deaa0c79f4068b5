package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderTest extends GoodRecord {

  @Test
  void rejectsASkippedSegment() {
    viewer("play 4s 2 2s base(2)\n", "");
    assertBroken("order", "played segment 3");
  }

  @Test
  void rejectsARepeatedSegment() {
    viewer("play 5s 3 3s base(3)", "play 5s 2 2s base(2)");
    assertBroken("order", "played segment 2");
  }

  @Test
  void rejectsAStartElsewhere() {
    viewer("start 0s 2s 0s", "start 0s 2s 5s");
    assertBroken("order", "when 5.000 s was next");
  }

  @Test
  void rejectsASegmentCutShort() {
    viewer("play 6s 4", "play 5.5s 4");
    assertBroken("order", "skipped 0.500 s");
  }

  @Test
  void aViewerOfAShowingMayCatchUpButItsStallCounts() {
    viewerEnds("play 5s", "play 6.3s 4 4.3s base(4)\nleave 6.9s\n");
    assertBroken("order", "played segment 4");

    viewer("start 0s 2s 0s", "start 0s 2s 0s\nshowing 0s 2s");
    assertThat(tally("order").violations()).isZero();
    assertBroken("base_deadline", "waited 1.300 s for segment 3");
  }

  @Test
  void aViewerOfAShowingMayNotPassIt() {
    viewer("start 0s 2s 0s", "start 0s 2s 0s\nshowing 0s 2s");
    viewer("play 6s 4", "play 5.9s 4");
    assertHeld("order", 0);

    viewer("play 5.9s 4", "play 5.899s 4");
    assertBroken("order", "to reach segment 4");

    viewerEnds("play 5s", "play 5.3s 4 4.3s base(4)\nleave 5.9s\n");
    assertBroken("order", "played segment 4");
  }

  @Test
  void acceptsTheLastOfSeveralSeeks() {
    viewerEnds(
        "play 6s",
        "seek 5.6s 7s\nseek 5.601s 1.5s\nplay 5.8s 1 1.5s base(1)\nplay 6.3s 2 2s base(2)\nleave 6.9s\n");
    assertHeld("order", 0);
  }

  @Test
  void rejectsAnEarlierSeeksPosition() {
    viewerEnds("play 6s", "seek 5.6s 1.5s\nseek 5.601s 7s\nplay 5.8s 1 1.5s base(1)\nleave 6s\n");
    assertBroken("order", "when 7.000 s was next");
  }

  @Test
  void acceptsALateFirstFrameInTheNextSegment() {
    viewerEnds("play 2s", "play 2.3s 1 1.2s base(1)\nleave 2.9s\n");
    viewer("start 0s 2s 0s", "start 0s 2s 0.9s");
    assertHeld("order", 0);
  }

  @Test
  void rejectsAFirstFrameThatIsAheadOfThePlayhead() {
    viewer("play 2s 0 0s", "play 2s 0 0.5s");
    assertBroken("order", "skipped 0.500 s to reach segment 0");
  }

  @Test
  void acceptsAFirstFrameJustPastASegmentsEnd() {
    viewerEnds("play 6s", "seek 5.6s 0.99s\nplay 5.8s 1 1.01s base(1)\nleave 6s\n");
    assertHeld("order", 0);
  }

  @Test
  void rejectsAFirstFramePastASegmentThatNeverCame() {
    viewerEnds("play 6s", "base 5.7s 1 7\nseek 5.6s 6.1s\nplay 6.5s 7 7s base(7)\nleave 6.9s\n");
    assertBroken("order", "passed over segment 6");
  }

  @Test
  void rejectsAPlayheadThatMovedDuringAPause() {
    viewerEnds("play 6s", "pause 5.1s\nunpause 6s\nplay 6s 4 4s base(4)\nleave 6.9s\n");
    assertBroken("order", "skipped 0.900 s");
  }

  @Test
  void acceptsAPauseThatEndsBeforeTheScheduledStart() {
    viewer("play 2s 0", "pause 0.5s\nunpause 1.5s\nplay 2s 0");
    assertHeld("order", 0);
  }

  @Test
  void acceptsFramesThatAreEachALittleEarly() {
    viewerEnds("play 5s", "play 4.96s 3 3s base(3)\nplay 5.96s 4 4s base(4)\nleave 6.9s\n");
    assertHeld("order", 0);
  }

  @Test
  void rejectsAPlayheadThatGainsALittleInEachSegment() {
    viewerEnds("play 5s", "play 4.96s 3 3s base(3)\nplay 5.92s 4 4s base(4)\nleave 6.9s\n");
    assertBroken("order", "skipped 0.080 s");
  }
}
