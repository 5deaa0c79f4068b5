package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.protocol.Playhead;
import org.jspecify.annotations.Nullable;

/**
 * How many segments of base layer a viewer may still draw. The base layer is free, so without this
 * a viewer that seeks or reconnects without end would take the link from the others.
 */
final class BaseAllowance {
  private static final double FULL_SEGMENTS = 40;

  /** Twice what playing needs, so an honest viewer's buffer always recovers. */
  private static final double SEGMENTS_PER_SECOND = 2;

  /** A player that has lost a connection keeps its buffer, so only a reload is this quick. */
  private static final long RESTART_US = 5_000_000;

  /** So that even one that restarts without end waits only a second for its first segment. */
  private static final double MAX_OVERDRAFT = 2;

  private final TokenBucket segments;
  private long connectedAtUs = Long.MIN_VALUE / 2;
  private @Nullable Digest lastShow;

  BaseAllowance(long nowUs) {
    segments = new TokenBucket(SEGMENTS_PER_SECOND, FULL_SEGMENTS, nowUs);
  }

  /**
   * A new connection that throws away what the last one was just sent empties the allowance. One
   * for another camera must do so, and costs what a seek does.
   */
  void connected(Digest show, Playhead playhead, long nowUs) {
    boolean empty = playhead.baseFrom() <= playhead.positionMs() / Grid.SEGMENT_MS;
    segments.refill(nowUs);
    if (empty
        && show.equals(lastShow)
        && nowUs - connectedAtUs < RESTART_US
        && segments.left() < FULL_SEGMENTS) {
      double left = segments.left();
      spend(Math.min(Math.max(left, MAX_OVERDRAFT), Math.max(0, left + MAX_OVERDRAFT)));
    }
    connectedAtUs = nowUs;
    lastShow = show;
  }

  void spend(double spent) {
    segments.spend(spent);
  }

  boolean allowsDue(long nowUs) {
    segments.refill(nowUs);
    return segments.left() > 0;
  }

  /** Half is kept for what is due after the next seek. */
  boolean allowsReadAhead(long nowUs) {
    segments.refill(nowUs);
    return segments.left() > FULL_SEGMENTS / 2;
  }
}
