package com.lumendome.edge.viewings.archive;

import com.lumendome.media.Grid;
import com.lumendome.protocol.Experience;

/**
 * A stretch of a viewing that no site has counted yet.
 *
 * @param startupMs 0 unless the viewing started in it
 * @param scoredMs for which the quality is known, stalls included
 * @param dbMs the quality, summed over that time
 */
public record Stretch(
    int startupMs,
    long playedMs,
    long stalls,
    long stalledMs,
    long moves,
    long scoredMs,
    double dbMs) {
  public static final Stretch NOTHING = estimated(0, 0, 0);

  /** No honest player stalls or moves more often, over a stretch. */
  private static final int MS_AN_EVENT = 100;

  /** What a report adds to what has been counted. Nothing that a player says can take any away. */
  public static Stretch between(Experience counted, Experience total, boolean mayStart) {
    long playedMs = Math.max(0, total.playedMs() - counted.playedMs());
    long stalledMs = Math.max(0, total.stalledMs() - counted.stalledMs());
    long scoredMs = Math.clamp(total.scoredMs() - counted.scoredMs(), 0, playedMs + 1_000);
    long quality =
        Math.clamp(total.quality() - counted.quality(), 0, scoredMs * Experience.MAX_CENTI_DB);
    long mostEvents = 1 + (playedMs + stalledMs) / MS_AN_EVENT;
    return new Stretch(
        mayStart && counted.startupMs() == 0 ? total.startupMs() : 0,
        playedMs,
        Math.clamp(total.stalls() - counted.stalls(), 0, mostEvents),
        stalledMs,
        Math.clamp(total.moves() - counted.moves(), 0, mostEvents),
        scoredMs + stalledMs,
        quality / 100.0 + stalledMs * Grid.UNSHOWN_DB);
  }

  /** What the site can tell of a player that does not report. */
  public static Stretch estimated(long playedMs, long stalls, long stalledMs) {
    return new Stretch(0, playedMs, stalls, stalledMs, 0, 0, 0);
  }

  /** How much of a viewer's time it claims. An event with no time of its own is not free. */
  public long costMs() {
    long events = Integer.signum(startupMs) + stalls + moves;
    long timeMs = Math.max(Math.max(playedMs + stalledMs, scoredMs), startupMs);
    return Math.max(timeMs, events * MS_AN_EVENT);
  }

  public Stretch times(double share) {
    return new Stretch(
        (int) (startupMs * share),
        (long) (playedMs * share),
        Math.round(stalls * share),
        (long) (stalledMs * share),
        Math.round(moves * share),
        (long) (scoredMs * share),
        dbMs * share);
  }
}
