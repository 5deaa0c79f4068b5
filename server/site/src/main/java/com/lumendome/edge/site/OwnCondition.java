package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import java.util.Arrays;
import java.util.List;

/** Writes a site's {@link SiteReport} from what it hears of its viewers. */
final class OwnCondition {
  /** Even a paused player bids twice a second. */
  static final long UNHEARD_US = 600_000;

  /** A site that has lost all its viewers cannot see its link come back until another one does. */
  private static final long UNHEARD_FOR_US = 60_000_000;

  /** So many viewers do not have a dropout of their own at the same moment. */
  private static final int CROWD = 8;

  /** Longer than a crowd takes to leave a site that cannot hear it. */
  private static final long CROWD_LEAVES_US = 4_000_000;

  private final Roster roster;
  private final ShardRunner runner;
  private boolean naming;
  private int heardViewers;
  private long unheardUntilUs = Long.MIN_VALUE;
  private long crowdUntilUs = Long.MIN_VALUE;

  OwnCondition(Roster roster, ShardRunner runner) {
    this.runner = runner;
    this.roster = roster;
  }

  /**
   * Every second report names the viewers, which takes a walk over them and 8 bytes each.
   *
   * @param lateUs how long a bid may have waited for the site itself, which is no viewer's silence
   */
  SiteReport report(Offer offer, boolean draining, boolean cutOff, long lateUs, long nowUs) {
    naming = !naming;
    long[] heard = naming ? listen(UNHEARD_US + lateUs, nowUs) : new long[0];
    Condition condition = Condition.WELL;
    if (draining || cutOff) {
      condition = draining ? Condition.DRAINING : Condition.CUT_OFF;
    } else if (isUnheard(nowUs)) {
      condition = nowUs < crowdUntilUs ? Condition.LOST_ITS_CROWD : Condition.UNHEARD;
    }
    Offer open = draining || cutOff ? new Offer(Room.NOBODY, 0, offer.capacity()) : offer;
    return naming
        ? SiteReport.ofKeys(condition, open, heard)
        : SiteReport.brief(condition, open, heardViewers);
  }

  /** Makes the next report one that names the viewers. */
  void nameViewersNext() {
    naming = false;
  }

  /** Whether it has viewers, or had some lately, and hears none of them. */
  boolean isUnheard(long nowUs) {
    return nowUs < unheardUntilUs;
  }

  private long[] listen(long withinUs, long nowUs) {
    long[] heard =
        runner.inParts(roster.sessions(), part -> heardAmong(part, withinUs, nowUs)).stream()
            .flatMapToLong(Arrays::stream)
            .toArray();
    heardViewers = heard.length;
    if (roster.size() > 0) {
      unheardUntilUs = heardViewers == 0 ? nowUs + UNHEARD_FOR_US : nowUs;
    }
    if (heardViewers >= CROWD) {
      crowdUntilUs = nowUs + CROWD_LEAVES_US;
    }
    return heard;
  }

  private static long[] heardAmong(List<Session> sessions, long withinUs, long nowUs) {
    return sessions.stream()
        .filter(it -> it.clock.silentUs(nowUs) < withinUs)
        .mapToLong(it -> it.viewerKey)
        .toArray();
  }
}
