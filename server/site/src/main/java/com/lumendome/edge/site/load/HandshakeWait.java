package com.lumendome.edge.site.load;

/**
 * How far behind a site's handshakes are. They share the CPU with sharp tiles, and a newcomer's
 * base layer comes first. Only callers with a valid ticket count, and only their time in the
 * kernel's queue, which no caller can draw out. See
 * journal/bugs/newcomers-wait-behind-sharp-tiles.md.
 */
public final class HandshakeWait {
  /** A few callers who come at once wait this long for each other. */
  private static final long USUAL_WAIT_US = 50_000;

  /** With no word of a wait for this long, the queue has gone. */
  private static final long NEWS_US = 150_000;

  /** Those who waited for a site that was only paused are all served within this time. */
  private static final long PASSING_US = 200_000;

  private long waitedUs;
  private long firstAtUs;
  private long lastAtUs = Long.MIN_VALUE / 2;

  public void waited(long queuedUs, long nowUs) {
    if (queuedUs > USUAL_WAIT_US) {
      firstAtUs = nowUs - lastAtUs > NEWS_US ? nowUs : firstAtUs;
      lastAtUs = nowUs;
      waitedUs = queuedUs;
    }
  }

  /** How much longer than usual callers wait, or 0 unless that has lasted. */
  public long lateUs(long nowUs) {
    boolean lasts = nowUs - lastAtUs <= NEWS_US && lastAtUs - firstAtUs >= PASSING_US;
    return lasts ? waitedUs - USUAL_WAIT_US : 0;
  }
}
