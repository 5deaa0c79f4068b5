package com.lumendome.edge.cache.machine.source;

/**
 * Whether a store is too slow for sharp tiles while an origin is not. A cache may bring at once the
 * base layers that it holds, and take seconds for all else, so base layers cannot tell.
 */
public final class SlowStoreWatch {
  /** A crowd's tiles are asked for three seconds ahead, and others' later. */
  public static final long TRIAL_AFTER_MS = 2_000;

  /**
   * Far enough apart to ask for different packs, since the cache keeps each that it has fetched.
   */
  private static final long PROBE_EVERY_MS = 4_000;

  private static final int PROMPT_IN_A_ROW = 3;

  private static final long SUSPECT_MS = 10_000;

  private long suspectUntilMs;
  private int promptOwed;
  private long probedAtMs;

  public boolean lags() {
    return promptOwed > 0;
  }

  /** An origin has promptly brought what the store had kept waiting. */
  public void outrun(long nowMs) {
    promptOwed = PROMPT_IN_A_ROW;
    probedAtMs = nowMs;
  }

  /** One slow answer may be chance, so a trial waits for the second. */
  public boolean wasLateLately(long nowMs) {
    return nowMs < suspectUntilMs;
  }

  public void came(boolean prompt, long nowMs) {
    suspectUntilMs = prompt ? suspectUntilMs : nowMs + SUSPECT_MS;
    if (lags()) {
      promptOwed = prompt ? promptOwed - 1 : PROMPT_IN_A_ROW;
    }
  }

  /** Whether to send it a copy of a fetch, to learn if it is fast again. */
  public boolean takeProbe(long nowMs) {
    boolean due = nowMs - probedAtMs >= PROBE_EVERY_MS;
    if (due) {
      probedAtMs = nowMs;
    }
    return due;
  }
}
