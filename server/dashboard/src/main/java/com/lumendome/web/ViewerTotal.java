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

  /** A viewer counts at two sites for less than this: a site drops one that is unheard for 4 s. */
  private static final long TWICE_MS = 5_000;

  private final List<Integer> rounds = new ArrayList<>();
  private final List<Total> totals = new ArrayList<>();
  private long allPlayedAtMs;

  /**
   * One round's outcome.
   *
   * @param median of three rounds, which leaves out one that fell in the midst of a move
   * @param shown no more than has lasted for as long as a viewer can count twice, or was shown then
   */
  private record Total(long atMs, int median, int shown) {}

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
    int median = rounds.stream().sorted().toList().get(rounds.size() / 2);
    totals.removeIf(total -> total.atMs < nowMs - TWICE_MS);
    int lasting = totals.stream().mapToInt(Total::median).reduce(median, Math::min);
    int most = totals.stream().mapToInt(Total::shown).reduce(lasting, Math::max);
    totals.add(new Total(nowMs, median, Math.min(median, most)));
  }

  int count() {
    return totals.isEmpty() ? 0 : totals.getLast().shown;
  }
}
