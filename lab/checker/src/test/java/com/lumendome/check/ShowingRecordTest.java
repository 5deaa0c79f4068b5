package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann attends a showing that starts at 2 s. That lets her catch up, and excuses nothing else. */
class ShowingRecordTest extends GoodRecord {
  private static final String LATE_START =
      """
      start 0s 2s 0.75s
      showing 0s 1.25s
      dial 0s 0 s1
      welcome 0.06s 0 s1 a1
      LINE
      base 2.1s 0 0
      play 2.12s 0 0.02s base(0)
      leave 2.5s
      """;

  @BeforeEach
  void attend() {
    viewer("start 0s 2s 0s", "start 0s 2s 0s\nshowing 0s 2s");
    assertHeld("order", 0);
  }

  @Test
  void rejectsAPlayheadThatGoesBack() {
    viewer("play 6s 4 4s base(4)", "play 6s 1 1s base(1)");
    assertBroken("order", "played segment 1");
  }

  @Test
  void rejectsAViewerThatStartsBeforeTheShowing() {
    viewer("showing 0s 2s", "showing 0s 2.1s");
    assertHeld("order", 0);
    viewer("showing 0s 2.1s", "showing 0s 2.101s");
    assertBroken("order", "to reach segment 0");
  }

  @Test
  void aLateStartFromWhereThePlayerWentBackToIsAStall() {
    startsLateAndShortOfItsPlace("place 1s 0s");
    assertThat(tally("order").violations()).isZero();
    assertBroken("base_deadline", "waited 0.850 s for segment 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bid 1s 0 1", "place 1s 0.03s", "place 1.351s 0s"})
  void rejectsSuchAStartUnlessThePlayerWentThatFarBackInTime(String line) {
    startsLateAndShortOfItsPlace(line);
    assertBroken("order", "at position 0.020 s when 0.750 s was next");
  }

  @Test
  void aPlaceLetsNothingBePlayedTwice() {
    viewer("showing 0s 2s", "showing 0s 2s\nplace 1s 0s");
    viewer("play 6s 4 4s base(4)", "play 6s 1 1s base(1)");
    assertBroken("order", "played segment 1");
    viewer("play 4s 2", "place 4s 2s\nplay 4s 2");
    assertThatThrownBy(this::check).hasMessageContaining("'place' comes once");
  }

  private void startsLateAndShortOfItsPlace(String line) {
    viewerEnds("start 0s", LATE_START.replace("LINE", line));
  }

  @Test
  void rejectsALobbyThatLastsPastTheStart() {
    viewer("start 0s 2s 0s", "start 0s 2.5s 0s");
    viewerEnds("play 2s", "play 2.5s 0 0s base(0)\nleave 2.9s\n");
    assertBroken("base_deadline", "waited 0.500 s for segment 0");
  }

  @Test
  void rejectsAHurryIntoASegmentThatHasNotCome() {
    viewer("showing 0s 2s", "showing 0s 1s");
    viewer("base 3.9s 1 4", "base 5.9s 1 4");
    viewer("play 6s 4 4s base(4)\nleave 6.9s", "play 5.8s 4 4s base(4)\nleave 6.5s");
    assertBroken("order", "segment 4, which it did not have");
  }

  @Test
  void refusesASecondStartThatWouldAllowAJump() {
    viewer("play 6s 4", "showing 5.5s 1s\nplay 5.85s 4");
    assertThatThrownBy(this::check).hasMessageContaining("'showing' comes once");
  }

  @Test
  void rejectsATileOfTheSegmentThatItJumpedOver() {
    viewerEnds("play 5s", "play 6.3s 4 4.3s base(4)\nshow 6.3s 4 30 3 tile(3,30,3)\nleave 6.9s\n");
    assertBroken("tile_bytes", "not the origin's");
  }

  @Test
  void rejectsAViewerThatNeverResumes() {
    viewerEnds("dial 3.6s", "play 4s 2 2s base(2)\nleave 6.9s\n");
    assertBroken("resume", "had not resumed");
    assertBroken("base_deadline", "waited 1.900 s for segment 3");
  }
}
