package com.lumendome.web;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What one site's viewers have reported in the last minute, whatever became of the site. */
final class LastMinute {
  private static final long SPAN_MS = 60_000;

  /** The longest turn of a large fleet. What a longer gap has added may be as old as the gap. */
  private static final long USUAL_GAP_MS = 10_000;

  private record Step(long atMs, ExperienceSums added) {}

  private final Deque<Step> steps = new ArrayDeque<>();

  /** Null until the first answer, whose sums may be of any age. */
  private @Nullable ExperienceSums sums;

  private long answeredMs;

  /**
   * @param latest the site's sums since it started; null while it is silent
   */
  void update(@Nullable ExperienceSums latest, boolean restarted, long nowMs) {
    sums = restarted ? ExperienceSums.NONE : sums;
    if (latest != null) {
      if (sums != null && !latest.equals(sums)) {
        steps.add(new Step(Math.min(nowMs, answeredMs + USUAL_GAP_MS), latest.minus(sums)));
      }
      sums = latest;
      answeredMs = nowMs;
    }
    steps.removeIf(step -> step.atMs() <= nowMs - SPAN_MS);
  }

  ExperienceSums total() {
    return steps.stream().map(Step::added).reduce(ExperienceSums.NONE, ExperienceSums::plus);
  }
}
