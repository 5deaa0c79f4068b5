package com.lumendome.edge.site;

/**
 * How many segments of base layer a viewer may still draw. The base layer is free, so without this
 * a viewer that seeks or reconnects without end would take the link from the others.
 */
final class BaseAllowance {
  private static final double FULL_SEGMENTS = 40;

  /** Twice what playing needs, so an honest viewer's buffer always recovers. */
  private static final double SEGMENTS_PER_SECOND = 2;

  private final TokenBucket segments;

  BaseAllowance(long nowUs) {
    segments = new TokenBucket(SEGMENTS_PER_SECOND, FULL_SEGMENTS, nowUs);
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
