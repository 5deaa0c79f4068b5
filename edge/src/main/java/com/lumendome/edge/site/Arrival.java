package com.lumendome.edge.site;

import com.lumendome.media.Grid;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;

/** Whether a viewer with nothing to play was kept waiting between its dial and its first bid. */
final class Arrival {
  /** A quarter of the usual wait before the start. */
  private static final long SLOW_US = 500_000;

  private static final int HANDSHAKE_ROUND_TRIPS = 3;

  /** What a handshake may take beyond its round trips: four ticks. */
  private static final long QUEUED_US = 100_000;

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

  /** A viewer that is merely far away is no sign of anything. */
  void firstBid(Bid bid, long nowUs) {
    // The wait before the start has run down by as long as the handshake took.
    long handshakeUs = (atDial.waitMs() - (long) bid.playhead().waitMs()) * 1_000;
    long roundTripUs = nowUs - openedAtUs;
    boolean queued = handshakeUs - HANDSHAKE_ROUND_TRIPS * roundTripUs >= QUEUED_US;
    // A player that is behind draws out every round trip alike, but then bids for nothing.
    boolean behind = bid.windows().isEmpty();
    boolean slow = handshakeUs + roundTripUs >= SLOW_US && (queued || behind);
    slowFromUs = nowUs;
    slowUntilUs = Math.min(slowUntilUs, slow ? nowUs + RECENT_US : nowUs);
  }

  boolean slow(long nowUs) {
    return nowUs >= slowFromUs && nowUs < slowUntilUs;
  }
}
