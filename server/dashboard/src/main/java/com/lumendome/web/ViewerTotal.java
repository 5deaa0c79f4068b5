package com.lumendome.web;

import java.util.ArrayList;
import java.util.List;

/**
 * The fleet's viewers, each counted once. Sites do not answer at one instant, so in one round a
 * viewer that moves may play at neither of two sites, or at both.
 */
final class ViewerTotal {
  /** A move has succeeded or failed by then: a site keeps a place for no longer. */
  private static final long MOVE_MS = 3_000;

  private final List<Integer> rounds = new ArrayList<>();
  private long allPlayedAtMs;

  /**
   * Takes one round's sums.
   *
   * @param trying connections that have yet to play, of which one viewer may have several
   */
  void update(int playing, int trying, long nowMs) {
    int missing = Math.max(0, count() - playing);
    allPlayedAtMs = missing == 0 ? nowMs : allPlayedAtMs;
    int moving = nowMs - allPlayedAtMs <= MOVE_MS ? Math.min(missing, trying) : 0;
    rounds.add(playing + moving);
    if (rounds.size() > 3) {
      rounds.removeFirst();
    }
  }

  /** The median of three rounds, which leaves out one that fell in the midst of a move. */
  int count() {
    return rounds.stream().sorted().skip(rounds.size() / 2).findFirst().orElse(0);
  }
}
