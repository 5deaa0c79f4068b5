package com.lumendome.edge.site;

import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Places that a machine gave without knowing whether the site has room: to a viewer whose place at
 * a sibling should come free, while it drains, or while it had never heard a sibling. The siblings'
 * loads then show whether the site has grown, and if so, these viewers go.
 */
final class ProvisionalPlaces {
  /** A sibling gives up the place of a viewer that it no longer hears after 4 s, and says so. */
  static final long GRACE_US = 5_000_000;

  /** In a grace's first second, the siblings' loads may not yet show what they have done since. */
  private static final long SETTLES_EARLY_US = GRACE_US - 1_000_000;

  private static final Goodbye GIVEN_AWAY =
      Goodbye.of(Reason.FULL, "the site's other machines had given this place away");

  /** The oldest first. */
  private final SequencedSet<Session> sessions = new LinkedHashSet<>();

  /**
   * What a failover or a smaller share has left the site with, which may be more than it admits.
   */
  private double borneRate;

  int size() {
    return sessions.size();
  }

  /** It passes over a session whose place is firm. */
  void add(Session session) {
    if (session.place().provisionalUntilUs != AdmissionState.FIRM) {
      sessions.add(session);
    }
  }

  void remove(Session session) {
    sessions.remove(session);
  }

  /**
   * By how much the site's base layers are too many.
   *
   * @param carriedRate what fits once the site has lost a machine
   * @param excused whether it holds what it holds for a reason that no provisional place answers
   *     for
   */
  double excess(double siteRate, double carriedRate, boolean excused) {
    borneRate = excused ? siteRate : Math.min(borneRate, siteRate);
    // A sibling tells its load as a float.
    return siteRate - Math.max(carriedRate, borneRate) * (1 + 1e-6);
  }

  /**
   * Makes the places firm if the site holds no excess. Otherwise dismisses those whose grace is
   * over, the newest first, and returns whether there were any. Siblings may be doing the same, so
   * each step gives back only this machine's part.
   */
  boolean settle(Roster roster, double excess, int machines, long nowUs) {
    double owed = excess;
    for (Session session : List.copyOf(sessions)) {
      AdmissionState place = session.place();
      if (excess <= 0 && nowUs >= place.provisionalUntilUs - SETTLES_EARLY_US) {
        place.provisionalUntilUs = AdmissionState.FIRM;
        sessions.remove(session);
      } else if (nowUs < place.provisionalUntilUs) {
        owed -= place.baseBytesPerSecond; // A sibling may still count it too.
      }
    }
    owed /= machines;
    int before = sessions.size();
    for (Session session : List.copyOf(sessions.reversed())) {
      if (owed > 0 && nowUs >= session.place().provisionalUntilUs) {
        owed -= session.place().baseBytesPerSecond;
        roster.dismiss(session, GIVEN_AWAY);
      }
    }
    return sessions.size() < before;
  }
}
