package com.lumendome.edge.site.session;

import com.lumendome.protocol.Playhead;

/** Notices when one viewer's base layer is overdue, whether or not it is ever sent. */
final class MissWatch {
  /** The first segment after a seek is due this much later. */
  private static final long AFTER_SEEK_US = 2_000_000;

  private long firstDueUs;
  private int epoch;
  private int missed = -1;

  /** One that comes with no wait has stalled, or holds a buffer, by another site's doing. */
  MissWatch(Playhead atDial, long nowUs) {
    epoch = atDial.epoch();
    firstDueUs = atDial.waitMs() > 0 ? nowUs : nowUs + AFTER_SEEK_US;
  }

  /** True once for each segment that is still unsent at its deadline. */
  boolean missed(Session session, long nowUs) {
    if (session.playhead().epoch() != epoch) {
      epoch = session.playhead().epoch();
      firstDueUs = nowUs + AFTER_SEEK_US;
      missed = -1;
    }
    MediaSession stream = session.stream();
    int unsent = stream == null ? session.playhead().baseFrom() : stream.base.next();
    int next = Math.max(unsent, session.playhead().segment()); // A lead-in is one wait with it.
    boolean needed = stream == null ? !session.clock.paused() : stream.needsBase();
    if (next == missed
        || !needed
        || nowUs < firstDueUs
        || session.clock.slackUs(next, nowUs) >= 0) {
      return false;
    }
    missed = next;
    return true;
  }
}
