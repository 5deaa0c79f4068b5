package com.lumendome.seats;

import java.util.Arrays;

/** The yeses of one group's members, and the unbroken span in which a majority of them holds. */
final class Majority {
  private final long[] yesUntilUs;
  private long sinceUs = Long.MAX_VALUE;
  private long untilUs = Long.MIN_VALUE;

  Majority(int members) {
    yesUntilUs = new long[members];
    Arrays.fill(yesUntilUs, Long.MIN_VALUE);
  }

  /** Counts a member's yes from now until the given time. Late and repeated ones change nothing. */
  void yes(int member, long yesUs, long nowUs) {
    if (yesUs <= yesUntilUs[member]) {
      return;
    }
    yesUntilUs[member] = yesUs;
    long endUs = untilUs;
    for (long candidateUs : yesUntilUs) {
      if (candidateUs > endUs && holdingAt(candidateUs) > yesUntilUs.length / 2) {
        endUs = candidateUs;
      }
    }
    if (endUs > untilUs) {
      if (untilUs < nowUs) {
        sinceUs = nowUs;
      }
      untilUs = endUs;
    }
  }

  private int holdingAt(long atUs) {
    int holding = 0;
    for (long yesUs : yesUntilUs) {
      if (yesUs >= atUs) {
        holding++;
      }
    }
    return holding;
  }

  boolean covers(long fromUs, long toUs) {
    return fromUs >= sinceUs && toUs <= untilUs;
  }

  boolean lapsed(long nowUs) {
    return untilUs < nowUs;
  }
}
