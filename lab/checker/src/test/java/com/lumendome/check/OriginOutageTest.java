package com.lumendome.check;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann, who has been at s2 since 3.71 s, waits for segment 5 from 7 s to 8 s. */
class OriginOutageTest extends GoodRecord {

  @BeforeEach
  void stall() {
    viewer("leave 6.9s", "base 8s 1 5\nplay 8s 5 5s base(5)\nleave 8.5s");
    fault("1000s crash o1");
  }

  /** A site copies the show's nine segments in 0.45 s. */
  @Test
  void excusesASiteThatHadNoTimeToCopyTheShow() {
    fault("1004.15s crash o2");
    assertHeld("base_deadline", 1);
  }

  @Test
  void rejectsASiteThatHadTheTime() {
    fault("1004.16s crash o2");
    assertBroken("base_deadline", "needed no origin");
  }

  @Test
  void rejectsASiteThatHadSentTheSegmentToAnother() {
    fault("1001s crash o2");
    bobGets(5);
    assertBroken("base_deadline", "needed no origin");
  }

  @Test
  void aSiteCopiesNothingBehindAnothersPlayhead() {
    fault("1003s crash o2");
    bobGets(7);
    assertHeld("base_deadline", 1);
  }

  private void bobGets(int segment) {
    change("run.txt", "players 1", "players 2");
    files.put(
        "other.viewers",
        """
        @ bob
        player bob SHOW 50 20 other
        clock 0s 1000s
        start 0s 2s %1$ds
        dial 0s 0 s2
        welcome 0.06s 0 s2 b2
        base 0.9s 0 %1$d
        leave 1s
        """
            .formatted(segment));
  }
}
