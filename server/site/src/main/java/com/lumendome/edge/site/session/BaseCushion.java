package com.lumendome.edge.site.session;

import com.lumendome.media.Grid;

/**
 * How much more base layer than at its start a viewer is due, so that it outlasts a fall of its own
 * link. It grows slowly, since a whole audience that filled up at once would lose its sharp tiles.
 * See journal/base-cushion.md.
 */
final class BaseCushion {

  /** Of a buffer, what is always due and the auction's store of link time take so many. */
  static final int OTHER_SEGMENTS = 10;

  /** Until then a rush or a failover is still filling those. */
  private static final long GROWS_AFTER_US = 30_000_000;

  /** Of each second played. At a full site that takes 2.6% of the link, for 55 s. */
  private static final double GROWTH = 0.1;

  /** Promise 3 counts on 9 s in all. */
  private static final long MOST_US = 9_000_000 - BaseSchedule.DUE_US;

  private final int bufferSegments;
  private long playedUs;
  private long us;

  BaseCushion(int bufferSegments) {
    this.bufferSegments = bufferSegments;
  }

  long us() {
    return us;
  }

  /** How many segments the site keeps filled. */
  int depth() {
    return Math.min(bufferSegments, OTHER_SEGMENTS + (int) Math.ceilDiv(us, Grid.SEGMENT_US));
  }

  /** A viewer who comes from another site brings what it has. */
  void begin(int heldSegments) {
    set((heldSegments - OTHER_SEGMENTS) * Grid.SEGMENT_US);
  }

  /**
   * A buffer that has run down, as in an overload or at a seek, grows again from what it holds.
   *
   * @param passedUs of play since the last call, while the site could fill the buffer
   */
  void follow(long passedUs, long slackUs) {
    playedUs += passedUs;
    long grownUs = us + (playedUs > GROWS_AFTER_US ? (long) (GROWTH * passedUs) : 0);
    set(Math.min(grownUs, slackUs - BaseSchedule.DUE_US + Grid.SEGMENT_US));
  }

  private void set(long wantedUs) {
    long roomUs = Math.max(0, bufferSegments - OTHER_SEGMENTS) * Grid.SEGMENT_US;
    us = Math.clamp(wantedUs, 0, Math.min(MOST_US, roomUs));
  }
}
