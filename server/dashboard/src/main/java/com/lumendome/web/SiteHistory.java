package com.lumendome.web;

import java.util.ArrayList;
import java.util.List;

/** The last minute of one site. */
final class SiteHistory {
  static final long PERIOD_MS = 500;

  private static final long SPAN_MS = 60_000;

  /** A head counts as turning by where it was this long before. */
  private static final long TURN_MS = 1_500;

  private final List<Sample> samples = new ArrayList<>();
  private long answeredMs;

  /** {@code site} has the figures of each machine of its site that answers, its own too. */
  void add(long nowMs, Reading reading, List<Figures> site, long baseMisses) {
    Figures figures = reading.figures();
    Sample.Point point =
        figures == null ? null : Sample.Point.of(figures, Herd.gaze(figures, site), baseMisses);
    if (point != null) {
      answeredMs = nowMs - reading.ageMs();
    } else {
      // The last answer stood in until the site counted as silent. Its viewers had left by then.
      samples.replaceAll(old -> old.atMs() > answeredMs ? new Sample(old.atMs(), null, 0, 0) : old);
    }
    Herd.Turn turn = Herd.Turn.NONE;
    if (point != null && !samples.isEmpty()) {
      // Between the rare answers of a large fleet's site, a crowd may have turned slowly.
      Sample earlier = at(nowMs - TURN_MS);
      Sample.Point before = earlier.atMs() >= nowMs - 2 * TURN_MS ? earlier.point() : null;
      turn = before == null ? turn : Herd.between(before, point);
    }
    samples.add(new Sample(nowMs, point, turn.rightDeg(), turn.upDeg()));
    samples.removeIf(sample -> sample.atMs() < nowMs - SPAN_MS);
  }

  List<Sample> samples() {
    return List.copyOf(samples);
  }

  Herd.Turn turn() {
    return samples.isEmpty()
        ? Herd.Turn.NONE
        : new Herd.Turn(samples.getLast().turnDeg(), samples.getLast().riseDeg());
  }

  /** The last sample up to that time, or else the first. */
  private Sample at(long atMs) {
    return samples.reversed().stream()
        .filter(sample -> sample.atMs() <= atMs)
        .findFirst()
        .orElse(samples.getFirst());
  }
}
