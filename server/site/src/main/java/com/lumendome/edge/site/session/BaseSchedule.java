package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkSlice;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Sends the base layer that is due, by earliest deadline over all of a site's shards. */
public final class BaseSchedule {
  /** A viewer always holds at least this much, which rides out the slowest failover. */
  static final long DUE_US = 3_500_000;

  /**
   * A viewer that had a lost site as its second source must be served again within 3 s. So for that
   * long after a loss, every viewer with room gets a segment this often, however much it holds.
   */
  private static final long MAX_UNFED_US = 2_000_000;

  private static final long RESUME_US = 3_000_000;

  /** What is due may queue this long on a viewer's link, which keeps the slowest link busy. */
  private static final long DUE_QUEUE_US = 100_000;

  /** With so little in hand, a viewer's base layer is sent even if that holds up other bursts. */
  private static final long EMPTY_US = 2_000_000;

  /** A little less, so that a viewer that is only kept at that level does not count. */
  private static final long DRY_US = 1_900_000;

  /**
   * A viewer this far below what is due has just come, or its link has faded. A whole segment may
   * then queue even on the slowest link, so that a link that is faster than its estimate is not
   * left idle.
   */
  private static final long BEHIND_US = 3_000_000;

  private static final long BEHIND_QUEUE_US = 800_000;

  /** A viewer that waits for the CPU is looked at again within this time. */
  private static final long MOST_PUT_OFF_US = 200_000;

  /** With room for so many usual segments, a shard's slice does not end within a viewer's turn. */
  private static final int AMPLE_SEGMENTS = 2;

  private static final int INDEX_BITS = 24;

  private final LinkBudget budget;
  private final Predicate<String> hasLostASite;
  private long feedsAllUntilUs = Long.MIN_VALUE;

  /** {@code hasLostASite} takes a viewer, and any shard may ask it. */
  public BaseSchedule(LinkBudget budget, Predicate<String> hasLostASite) {
    this.hasLostASite = hasLostASite;
    this.budget = budget;
  }

  public void failoverUnderWay(long nowUs) {
    feedsAllUntilUs = nowUs + RESUME_US;
  }

  /** Without a queue on its path, it would gain nothing if the others got less. */
  public static boolean runsDryInAQueue(MediaSession stream) {
    return stream.baseSlackUs() < DRY_US && stream.session.path.queues();
  }

  /** Any shard may ask. */
  public boolean isDue(MediaSession stream, long nowUs) {
    return stream.baseWanted() > 0
        && (dueInUs(stream) <= 0 || isUnfed(stream, nowUs))
        && stream.mayDrawDueBase();
  }

  /**
   * Crowded sources go by deadlines, and would keep a full buffer's next segment waiting for over 3
   * s. To hurry it for all viewers would put them before those who are about to stall.
   */
  public void hurryFetchAfterLoss(MediaSession stream, long nowUs) {
    if (isUnfed(stream, nowUs) && stream.lacksBaseAtSite() && hasLostASite.test(stream.viewer())) {
      stream.fetchBaseAtOnce();
    }
  }

  private boolean isUnfed(MediaSession stream, long nowUs) {
    return nowUs < feedsAllUntilUs && stream.unfedUs() >= MAX_UNFED_US;
  }

  /**
   * For one shard, while the tick is divided. It serves the most urgent, with about so many bytes
   * at most, and leaves the others in the list.
   */
  public void sendDueInShard(
      List<MediaSession> due, LinkSlice slice, long mostBytes, boolean shortOfCpu) {
    List<MediaSession> inTurn = bySlack(due);
    due.clear();
    long untilBytes = slice.baseBytes() + mostBytes;
    for (MediaSession stream : inTurn) {
      double ampleBytes = AMPLE_SEGMENTS * stream.session.place().baseBytesPerSecond;
      if (due.isEmpty() && slice.baseBytes() + ampleBytes <= untilBytes) {
        sendDue(stream, slice.left(), shortOfCpu);
      } else {
        due.add(stream);
      }
    }
  }

  /**
   * Only viewers with next to nothing in hand may use the tick's last {@code keptBytes}.
   *
   * @param siteRate how fast all the site's viewers use up base layer
   */
  public void sendDue(
      List<MediaSession> due, double siteRate, long keptBytes, boolean shortOfCpu, long nowUs) {
    double aheadUs = 0;
    for (MediaSession stream : bySlack(due)) {
      long mostBytes = budget.left() - (rankUs(stream) > EMPTY_US ? keptBytes : 0);
      if (mostBytes > 0) {
        sendDue(stream, mostBytes, shortOfCpu);
      } else if (shortOfCpu) {
        // To look at every viewer that waits, in every tick, would take the CPU that they wait for.
        long spareUs = Math.min(MOST_PUT_OFF_US, rankUs(stream) - EMPTY_US);
        stream.putOffUntil(nowUs + Math.min((long) aheadUs, spareUs));
        aheadUs += turnUs(stream, siteRate);
      }
    }
  }

  /**
   * A site that is short of CPU reads a newcomer's hello and its first link report late, so the
   * start may be overdue. The second segment then goes with the first, and does not wait its turn
   * with the writers anew.
   */
  private void sendDue(MediaSession stream, long mostBytes, boolean shortOfCpu) {
    if (shortOfCpu && stream.lacksNextSegment()) {
      if (stream.base.send(2 * BEHIND_QUEUE_US, mostBytes)
          && stream.lacksNextSegment()
          && stream.mayDrawDueBase()) {
        stream.base.send(2 * BEHIND_QUEUE_US, Long.MAX_VALUE);
      }
    } else {
      long usualUs = stream.session.path.shortened(DUE_QUEUE_US);
      stream.base.send(stream.baseSlackUs() < BEHIND_US ? BEHIND_QUEUE_US : usualUs, mostBytes);
    }
  }

  /** Half of the time for which a segment holds the others up, so that nobody misses a turn. */
  private static double turnUs(MediaSession stream, double siteRate) {
    double share = stream.meanBaseBytesPerSecond() / Math.max(1, siteRate);
    return share * Grid.SEGMENT_US / 2;
  }

  /** Viewers fall due at different points of a second, so a scheduled showing makes no burst. */
  static long dueInUs(MediaSession stream) {
    long staggerUs = Math.floorMod(stream.session.hello.nonce(), Grid.SEGMENT_US);
    long reserveUs = Math.max(stream.cushion.us(), stream.session.path.reserveUs());
    return stream.base.started() ? stream.baseSlackUs() - DUE_US - reserveUs - staggerUs : 0;
  }

  /** A newcomer's first piece goes at once: it proves the site and measures the link. */
  private static long rankUs(MediaSession stream) {
    return stream.base.started() ? stream.baseSlackUs() : 0;
  }

  static List<MediaSession> bySlack(List<MediaSession> streams) {
    long[] keys = new long[streams.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = ((rankUs(streams.get(i)) / 1_000) << INDEX_BITS) | i;
    }
    Arrays.sort(keys);
    List<MediaSession> sorted = new ArrayList<>(keys.length);
    for (long key : keys) {
      sorted.add(streams.get((int) (key & ((1 << INDEX_BITS) - 1))));
    }
    return sorted;
  }
}
