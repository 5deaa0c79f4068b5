package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.media.Grid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Orders one tick's base layer by earliest deadline: first what is due, then any read-ahead. */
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

  /**
   * A viewer this far below what is due has just come, or its link has faded. A whole segment may
   * then queue even on the slowest link, so that a link that is faster than its estimate is not
   * left idle.
   */
  private static final long BEHIND_US = 3_000_000;

  private static final long BEHIND_QUEUE_US = 800_000;

  /** Under two ticks, so that the next tick has room to start a sharp tile on a slow link. */
  private static final long READ_AHEAD_QUEUE_US = 45_000;

  /** A viewer that waits for the CPU is looked at again within this time. */
  private static final long MOST_PUT_OFF_US = 200_000;

  private static final int INDEX_BITS = 24;

  private final LinkBudget budget;
  private final BaseDemand demand;

  /** This tick's viewers that are owed a sign of life and have room, the emptiest first. */
  private List<MediaSession> idle = List.of();

  private long feedsAllUntilUs = Long.MIN_VALUE;

  public BaseSchedule(LinkBudget budget, BaseDemand demand) {
    this.budget = budget;
    this.demand = demand;
  }

  public void failoverUnderWay(long nowUs) {
    feedsAllUntilUs = nowUs + RESUME_US;
  }

  /**
   * Only viewers with next to nothing in hand may use the tick's last {@code keptBytes}.
   *
   * @param visited includes every viewer that has come to its {@link #dueInUs}
   */
  public void sendDue(List<MediaSession> visited, long keptBytes, boolean shortOfCpu, long nowUs) {
    List<MediaSession> due = new ArrayList<>();
    List<MediaSession> owed = new ArrayList<>();
    for (MediaSession stream : visited) {
      if (stream.baseWanted() > 0) {
        boolean unfed = nowUs < feedsAllUntilUs && stream.unfedUs() >= MAX_UNFED_US;
        if ((dueInUs(stream) <= 0 || unfed) && stream.mayDrawDueBase()) {
          due.add(stream);
        } else if (stream.session.outbox.idle(nowUs)) {
          owed.add(stream);
        }
      }
    }
    idle = bySlack(owed);
    double aheadUs = 0;
    for (MediaSession stream : bySlack(due)) {
      long mostBytes = budget.left() - (rankUs(stream) > EMPTY_US ? keptBytes : 0);
      if (mostBytes > 0) {
        sendDue(stream, mostBytes, shortOfCpu);
      } else if (shortOfCpu) {
        // To look at every viewer that waits, in every tick, would take the CPU that they wait for.
        long spareUs = Math.min(MOST_PUT_OFF_US, rankUs(stream) - EMPTY_US);
        stream.putOffUntil(nowUs + Math.min((long) aheadUs, spareUs));
        aheadUs += turnUs(stream);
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
        stream.base.send(2 * BEHIND_QUEUE_US, budget.left());
      }
    } else {
      stream.base.send(
          stream.baseSlackUs() < BEHIND_US ? BEHIND_QUEUE_US : DUE_QUEUE_US, mostBytes);
    }
  }

  /** Half of the time for which a segment holds the others up, so that nobody misses a turn. */
  private double turnUs(MediaSession stream) {
    double share = stream.session.place().baseBytesPerSecond / Math.max(1, demand.bytesPerSecond());
    return share * Grid.SEGMENT_US / 2;
  }

  /**
   * Sends whole segments where it can, so it may pass {@code maxBytes}, but never the tick. Viewers
   * that are owed a sign of life go first: that saves a flush, and delays none of their sharp
   * tiles.
   */
  public long readAhead(long maxBytes, long nowUs) {
    long before = budget.baseBytes();
    long until = before + maxBytes;
    for (int i = 0; i < idle.size() && mayGoOn(until); i++) {
      if (idle.get(i).session.outbox.idle(nowUs)) {
        readAhead(idle.get(i));
      }
    }
    List<MediaSession> all = mayGoOn(until) ? bySlack(demand.wanting()) : List.of();
    for (int i = 0; i < all.size() && mayGoOn(until); i++) {
      readAhead(all.get(i));
    }
    return budget.baseBytes() - before;
  }

  private boolean mayGoOn(long untilBaseBytes) {
    return budget.left() > 0 && budget.baseBytes() < untilBaseBytes;
  }

  private static void readAhead(MediaSession stream) {
    stream.session.visit();
    if (stream.mayReadAhead()) {
      stream.base.send(READ_AHEAD_QUEUE_US, Long.MAX_VALUE);
    }
  }

  /** Viewers fall due at different points of a second, so a scheduled showing makes no burst. */
  static long dueInUs(MediaSession stream) {
    long staggerUs = Math.floorMod(stream.session.hello.nonce(), Grid.SEGMENT_US);
    return stream.base.started()
        ? stream.baseSlackUs() - DUE_US - stream.session.path.reserveUs() - staggerUs
        : 0;
  }

  /** A newcomer's first piece goes at once: it proves the site and measures the link. */
  private static long rankUs(MediaSession stream) {
    return stream.base.started() ? stream.baseSlackUs() : 0;
  }

  private static List<MediaSession> bySlack(List<MediaSession> streams) {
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
