package com.lumendome.edge.cache.machine.source;

/** How long a site that has had no room is left alone. Each refusal delays what was asked for. */
public final class RefusalBackoff {
  private static final long FIRST_MS = 500;
  private static final long LONGEST_MS = 16_000;

  private long pauseMs = FIRST_MS;
  private long untilMs;

  public boolean holds(long nowMs) {
    return nowMs < untilMs;
  }

  /** Whether the site has gone on refusing for about a quarter of a minute. */
  public boolean isLasting() {
    return pauseMs == LONGEST_MS;
  }

  /** The pause doubles if the site refuses again soon after the last one. */
  public void refused(long nowMs) {
    keptWaiting(nowMs, nowMs);
  }

  /** Leaves the site alone for the longest pause at once. */
  public void giveUp(long nowMs) {
    pauseMs = LONGEST_MS;
    untilMs = nowMs + pauseMs;
  }

  /** A wait that was in vain counts as a refusal at its start. */
  public void keptWaiting(long sinceMs, long nowMs) {
    if (!holds(nowMs)) {
      pauseMs =
          sinceMs - untilMs < FIRST_MS + pauseMs ? Math.min(LONGEST_MS, 2 * pauseMs) : FIRST_MS;
      untilMs = nowMs + pauseMs;
    }
  }
}
