package com.lumendome.transport.pacing;

/** How much a fetch matters, the most first. A base layer rises as its deadline draws near. */
public enum FetchClass {
  /** A viewer will soon stall without it. It waits for nothing. */
  BASE_DUE,
  /** It belongs in a viewer's buffer, which must outlast a failover. */
  BASE_AHEAD,
  SHARP,
  /** Base layers for later, crowds' spare levels and warming: whatever nobody would miss now. */
  BACKGROUND;

  /** Any longer, and a newcomer's second segment would share a narrow path with its first. */
  public static final long DUE_MS = 1_000;

  /** A site sends a base layer up to 4.5 s before it is played, and a fetch takes some time. */
  public static final long AHEAD_MS = 5_500;

  /** Of a base layer that is played after so long. */
  public static FetchClass ofBase(long slackMs) {
    return slackMs <= DUE_MS ? BASE_DUE : BASE_AHEAD;
  }

  /** Whether it may be kept waiting, so that no base layer must share its connection. */
  public boolean isBulk() {
    return this == SHARP || this == BACKGROUND;
  }
}
