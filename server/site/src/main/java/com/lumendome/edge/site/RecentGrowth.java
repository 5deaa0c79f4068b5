package com.lumendome.edge.site;

import com.lumendome.edge.site.link.LinkDemand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * By how much a machine's crowd has grown since the last report that its siblings surely have. In a
 * rush each of theirs has grown as much, unheard, so a machine takes only its part of the free
 * room.
 */
final class RecentGrowth {
  /** A report waits for a tick at each end, and may be a little late. */
  private static final int TICKS = 4;

  private final Deque<LinkDemand> reported = new ArrayDeque<>(List.of(LinkDemand.NONE));

  void tick(int viewers, double baseRate) {
    reported.addLast(new LinkDemand(viewers, baseRate, 0));
    if (reported.size() > TICKS) {
      reported.removeFirst();
    }
  }

  int ofViewers(int now) {
    return Math.max(0, now - reported.getFirst().viewers());
  }

  double ofBaseRate(double now) {
    return Math.max(0, now - reported.getFirst().baseBytesPerSecond());
  }
}
