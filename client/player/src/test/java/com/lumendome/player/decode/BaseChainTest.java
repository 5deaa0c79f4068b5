package com.lumendome.player.decode;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.coding.BaseGops;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** GOPs of four seconds, at twelve frames a second in groups of six. */
class BaseChainTest {
  private static final int RATE = 12;

  private final BaseChain<Integer> chain = new BaseChain<>(new BaseGops(4, 0, 6), RATE);

  private List<Integer> framesAt(int due) {
    chain.follow(due, 20);
    List<Integer> frames = new ArrayList<>();
    for (DecodeSchedule.Turn<Integer> turn; (turn = chain.next(1)) != null; ) {
      frames.add(turn.clip() * RATE + turn.frame());
      assertThat(turn.late()).isEqualTo(frames.getLast() < due);
    }
    return frames;
  }

  private void arrive(int... segments) {
    IntStream.of(segments).forEach(segment -> chain.add(segment, segment));
  }

  @Test
  void inPlayEveryFrameIsDecodedOnceAndInTime() {
    arrive(0, 1, 2, 3, 4, 5);
    List<Integer> fed = new ArrayList<>();
    for (int due = 0; due < 6 * RATE; due++) {
      fed.addAll(framesAt(due));
      assertThat(fed).contains(due);
    }
    assertThat(fed).hasSize(6 * RATE).doesNotHaveDuplicates();
  }

  @Test
  void aSeekIntoAGopTakesOnlyTheReferencesOfItsPast() {
    arrive(4, 5, 6);
    assertThat(framesAt(75)).containsExactly(48, 53, 50, 59, 56, 65, 62, 71, 68, 77, 74, 75, 76);
  }

  @Test
  void aSegmentWaitsForTheOneBeforeIt() {
    arrive(5);
    assertThat(framesAt(60)).isEmpty();
    arrive(4);
    assertThat(framesAt(60)).startsWith(48).endsWith(60, 61);
  }

  @Test
  void aStepBackOrANewDecoderBeginsAtTheKeyFrameAgain() {
    arrive(4, 5, 6, 7);
    framesAt(95);
    assertThat(framesAt(60)).startsWith(48).endsWith(60, 61);
    chain.restart();
    assertThat(framesAt(60)).startsWith(48).endsWith(60, 61);
  }

  @Test
  void aMalformedFrameCostsTheRestOfItsGop() {
    arrive(0, 1, 2, 3, 4);
    framesAt(13);
    chain.skip();
    assertThat(framesAt(40)).isEmpty();
    assertThat(framesAt(48)).startsWith(48);
  }
}
