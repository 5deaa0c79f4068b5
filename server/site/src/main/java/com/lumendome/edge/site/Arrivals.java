package com.lumendome.edge.site;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.Paces;
import com.lumendome.edge.site.session.ReportNotices;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.site.session.Standbys;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.edge.steering.Residence;
import com.lumendome.edge.steering.Steering;
import com.lumendome.media.VideoFormat;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Welcome;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a session from its hello to its first media, or refuses it. */
final class Arrivals {
  /** Such a player would take the manifest for a site's fault, and try other sites for ever. */
  private static final Goodbye PLAYER_TOO_OLD =
      Goodbye.of(
          Reason.BAD_MESSAGE,
          "this show needs a player of version 0.7 or later; update the application");

  private final SiteConfig config;
  private final Site.Ports ports;
  private final Roster roster;
  private final Admission admission;
  private final WaitingLine line;
  private final BaseRates baseRates;
  private final Steering steering;
  private final Standbys standbys;
  private final SiteLists siteLists;
  private final Paces paces;
  private long refused;

  Arrivals(
      SiteConfig config,
      Site.Ports ports,
      Roster roster,
      Admission admission,
      WaitingLine line,
      BaseRates baseRates,
      Steering steering,
      Standbys standbys,
      SiteLists siteLists,
      Paces paces) {
    this.config = config;
    this.ports = ports;
    this.roster = roster;
    this.admission = admission;
    this.line = line;
    this.baseRates = baseRates;
    this.steering = steering;
    this.standbys = standbys;
    this.siteLists = siteLists;
    this.paces = paces;
  }

  long refused() {
    return refused;
  }

  /** The viewer wants to play here. Of two sessions of one viewer, one ends. */
  void start(Session session, boolean draining, long nowUs) {
    Hello hello = session.hello;
    Session other = roster.of(session.viewer);
    if (other != null && other.outranks(hello, nowUs)) {
      roster.dismiss(session, Roster.displaced(other.hello.counter(), other.isWatched(nowUs)));
    } else if (other != null) {
      roster.displace(other, session, nowUs);
      session.reside(other.residence());
      enter(session, other.place(), nowUs);
    } else {
      admit(session, draining, nowUs);
    }
  }

  /** Call it at each tick, until the show is here and the session has its stream. */
  void welcome(Session session, long nowUs) {
    TileSource.Show show = ports.library().show(session.show);
    if (show != null) {
      VideoFormat video = show.catalog().manifest().video();
      if (video != null && !video.features().isEmpty() && !session.hello.can(Ability.VIDEO3)) {
        roster.dismiss(session, PLAYER_TOO_OLD);
        return;
      }
      if (!books(session, nowUs)) {
        return;
      }
      session.outbox.sendNow(
          new Welcome(config.id(), config.incarnation(), show.catalog().manifest()));
      roster.startStream(session, show, nowUs);
    } else if (ports.library().unknown(session.show)) {
      if (!session.fallBack()) {
        if (session.place().priced) {
          admission.keepPlaceOf(session, nowUs); // It turns back to the camera that it had.
        }
        roster.dismiss(session, Roster.unknownShow(session));
      }
    } else {
      ports.library().prepare(session.show, session.playhead().baseFrom());
      paces.keepInTouch(session, nowUs);
      // From a near origin the show comes within a tick, and padding would only be in its way.
      if (session.hello.need() != Hello.Need.NEWCOMER
          || session.clock.silentUs(nowUs) > LinkBudget.TICK_US) {
        paces.openWindow(session);
      }
      ReportNotices.askWhileWaiting(session, nowUs);
    }
  }

  /** Turns a session back into a standby, on the same connection. */
  void rest(Session session, long nowUs) {
    roster.rest(session);
    Set<Ability> abilities = EnumSet.of(Ability.STANDBY);
    Stream.of(Ability.HEDGE, Ability.UPLOAD).filter(session.hello::can).forEach(abilities::add);
    standbys.add(session.followedBy(session.hello.with(abilities), nowUs), nowUs);
  }

  /** A session is ending, and not because the site or its viewer is done with it. */
  void keepPlaceOf(Session session, long nowUs) {
    line.keepTurnOf(session, nowUs);
    if (!hasStoppedWatching(session)) {
      admission.keepPlaceOf(session, nowUs);
    }
  }

  /** A player that has reached the end, or is leaving, stands still and bids for nothing. */
  private static boolean hasStoppedWatching(Session session) {
    return session.bid() != null
        && session.playhead().paused()
        && session.bid().windows().isEmpty();
  }

  private void admit(Session session, boolean draining, long nowUs) {
    String viewer = session.viewer;
    double rate = baseRates.of(session.show);
    AdmissionState kept = admission.placeKeptFor(viewer);
    AdmissionState place = kept != null && !draining && admission.readmits(kept) ? kept : null;
    // A page that has been reloaded comes as a newcomer.
    Need need = line.holds(viewer) && !draining ? Need.LAST_RESORT : session.hello.need();
    if (place == null && line.letsPass(viewer, rate, nowUs)) {
      place =
          session.hello.can(Ability.INVITED)
              ? admitInvited(session, rate, draining, nowUs)
              : admission.admit(viewer, need, rate, draining, nowUs);
    }
    if (place != null) {
      place.waited = line.holds(viewer);
      if (enter(session, place, nowUs)) {
        ports.log().admitted(viewer, admission.overloaded(), roster.size(), nowUs);
      }
      return;
    }
    refuse(session, nowUs);
    // To call all whom a shortage of CPU has kept out would bring that back at once.
    if (draining || admission.isOverworked()) {
      return;
    }
    if (kept != null) {
      admission.keep(viewer, kept, nowUs);
      line.joinFirst(session, Math.max(0, rate - kept.baseBytesPerSecond), nowUs);
    } else if (need == Need.LAST_RESORT) {
      line.join(session, rate, nowUs);
    }
  }

  /** The one way onto the roster. False if the place is too small for a show that is here. */
  private boolean enter(Session session, AdmissionState place, long nowUs) {
    roster.add(session, place, nowUs);
    if (ports.library().show(session.show) != null && !books(session, nowUs)) {
      return false;
    }
    line.leave(session.viewer);
    return true;
  }

  /**
   * Books the base layer of the session's show, or refuses it. A viewer that had a place for
   * another show keeps that, and is first in line for the difference.
   */
  private boolean books(Session session, long nowUs) {
    AdmissionState place = session.place();
    double rate = baseRates.of(session.show);
    if (admission.reprice(session, rate, nowUs)) {
      return true;
    }
    if (place.priced) {
      admission.keepPlaceOf(session, nowUs);
    }
    refuse(session, nowUs);
    if (admission.placeKeptFor(session.viewer) != null) {
      line.joinFirst(session, rate - place.baseBytesPerSecond, nowUs);
    } else if (place.waited && !place.priced) {
      line.joinFirst(session, rate, nowUs);
    }
    return false;
  }

  private @Nullable AdmissionState admitInvited(
      Session session, double rate, boolean draining, long nowUs) {
    Residence kept = draining ? null : steering.arrive(session.viewer, nowUs);
    if (kept == null) {
      return null;
    }
    session.reside(kept);
    if (kept.isForeign()) {
      return admission.admitGuest(rate, nowUs);
    }
    return kept.isFromSibling()
        ? admission.admitFromSibling(rate, nowUs)
        : admission.admit(session.viewer, Need.NEWCOMER, rate, false, nowUs);
  }

  /** A client that can hedge keeps its connection, so that its next try costs no handshake. */
  private void refuse(Session session, long nowUs) {
    refused++;
    Goodbye full = Goodbye.of(Reason.FULL, "site " + config.id() + " has no room");
    Hello hello = session.hello;
    List<SiteMessage> burst =
        new ArrayList<>(
            hello.need() == Need.NEWCOMER
                    && !hello.can(Ability.INVITED)
                    && admission.vacancies() <= 0
                ? siteLists.messagesWithSiblingsFull(hello)
                : siteLists.messagesFor(hello));
    if (session.hedges) {
      burst.add(full);
      session.outbox.sendNow(burst.toArray(SiteMessage[]::new));
      rest(session, nowUs);
    } else {
      session.outbox.sendNow(burst.toArray(SiteMessage[]::new));
      roster.dismiss(session, full);
    }
  }
}
