package com.lumendome.edge.site;

import com.lumendome.media.Grid;
import com.lumendome.protocol.Playhead;

/** How long a viewer with nothing to play took from its dial to its first bid. */
final class Arrival {
  /** Four round trips of 110 ms, and two ticks. */
  private static final long SLOW_US = 500_000;

  /** A slow join stands for others that are still in their handshakes for this long. */
  private static final long RECENT_US = 1_000_000;

  private final Playhead atDial;
  private final long openedAtUs;
  private long slowFromUs;
  private long slowUntilUs;

  Arrival(Playhead atDial, long nowUs) {
    this.atDial = atDial;
    openedAtUs = nowUs;
    boolean empty = atDial.baseFrom() <= atDial.positionMs() / Grid.SEGMENT_MS;
    slowFromUs = nowUs + SLOW_US;
    slowUntilUs = empty && !atDial.paused() ? slowFromUs + RECENT_US : nowUs;
  }

  /** The wait before the start has run down by as long as the handshake took. */
  void firstBid(Playhead atWelcome, long nowUs) {
    long handshakeUs = (atDial.waitMs() - (long) atWelcome.waitMs()) * 1_000;
    boolean overdue = atWelcome.waitMs() == 0;
    boolean slow = overdue || handshakeUs + nowUs - openedAtUs >= SLOW_US;
    slowFromUs = nowUs;
    slowUntilUs = Math.min(slowUntilUs, slow ? nowUs + RECENT_US : nowUs);
  }

  boolean slow(long nowUs) {
    return nowUs >= slowFromUs && nowUs < slowUntilUs;
  }
}
