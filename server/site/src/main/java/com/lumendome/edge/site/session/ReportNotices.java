package com.lumendome.edge.site.session;

import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.PartsWanted;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.ReportTaken;

/**
 * Asks one viewer for reports, and sends it the PSNRs with which it scores its own view. The
 * reports themselves are read outside the site, which only confirms them.
 */
public final class ReportNotices {
  /**
   * Tables take at most 1% of what a viewer gets, so a thin stream has fewer than one a segment.
   * journal/viewers-experience.md has what they cost without this.
   */
  private static final long MEDIA_BYTES_A_TABLE = 100L * Psnrs.ENTRIES;

  /** A viewer that is kept waiting for its welcome is asked for a report this often. */
  static final long WAITING_US = 2_000_000;

  private final MediaSession stream;
  private final boolean wanted;
  private boolean asked;

  /** The last segment whose PSNRs have been sent. */
  private int sent = Integer.MIN_VALUE / 2;

  private long dueAtMediaBytes;

  ReportNotices(MediaSession stream) {
    this.stream = stream;
    wanted = stream.session.hello.can(Ability.REPORT);
  }

  /** Call it at each tick at which the show is not here. No site would hear of this stall else. */
  public static void askWhileWaiting(Session session, long nowUs) {
    if (session.hello.can(Ability.WAIT) && nowUs >= session.reportWantedAtUs) {
      session.reportWantedAtUs = nowUs + WAITING_US;
      session.outbox.sendNow(new ReportTaken(0));
      session.sendOwedPass();
    }
  }

  /** A viewer that has not been welcomed gets no bursts. */
  public static void confirm(Session session, int number, long nowUs) {
    if (session.stream() == null && session.hello.can(Ability.WAIT)) {
      session.reportedAtUs = nowUs;
      session.outbox.sendNow(new ReportTaken(number));
    } else {
      session.outbox.addNotice(new ReportTaken(number));
    }
  }

  /** Adds to the next burst. A connection that only fetches base layer is told nothing. */
  public void add(long nowUs) {
    Session session = stream.session;
    if (!wanted || session.bid() == null) {
      return;
    }
    if (!asked) {
      asked = true;
      if (session.hello.can(Ability.PARTS)) {
        session
            .timeOfRecordsMs()
            .ifPresent(nowMs -> session.outbox.addNotice(new PartsWanted(nowMs)));
      }
      session.outbox.addNotice(new ReportTaken(0));
    }
    int playing = session.clock.segment(nowUs);
    int segment = sent == playing ? playing + 1 : playing;
    boolean due = sent != playing + 1 && session.outbox.mediaBytes() >= dueAtMediaBytes;
    // The base layer goes first, and its index is then at hand.
    if (due && segment < Math.min(stream.segments, stream.base.next())) {
      SegmentIndex index = stream.show.index(segment);
      if (index != null) {
        sent = segment;
        dueAtMediaBytes = session.outbox.mediaBytes() + MEDIA_BYTES_A_TABLE;
        session.outbox.addNotice(new Psnrs(segment, index.coarsePsnrs()));
      }
    }
  }
}
