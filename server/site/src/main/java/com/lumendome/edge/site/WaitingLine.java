package com.lumendome.edge.site;

import com.lumendome.edge.site.PlaceList.Use;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The viewers that have found no place here or anywhere else. A place that comes free is kept for
 * the one that has waited longest, which is <em>called</em>. See journal/waiting-line.md.
 */
final class WaitingLine {
  /** As many as the site holds standbys. Any more get a place only when nobody is called. */
  private static final int MAX = 16_384;

  /** A client that cannot be called asks again within 1.2 s. */
  private static final long KEPT_US = 1_300_000;

  /** A viewer with no connection has given up after so long. */
  private static final long GONE_US = 2_000_000;

  /** A page that is reloaded is back within this time. */
  private static final long RELOAD_US = 5_000_000;

  /** A player at the show's end has this long to save its last trace chunk. */
  private static final long LAST_UPLOAD_US = 3_000_000;

  private static final long SWEEP_EVERY_US = 1_000_000;
  private static final long NOT_CALLED = Long.MAX_VALUE;

  private final Admission admission;
  private final NeighborWatch watch;
  private final Roster roster;
  private final SiblingPlaces siblings;

  /** By viewer, the longest waiting first. */
  private final SequencedMap<String, Waiter> line = new LinkedHashMap<>();

  /** Those in line that had a place, and some that have left it since. */
  private final List<Waiter> kept = new ArrayList<>();

  private int called;
  private double calledBaseRate;
  private long sweepAtUs = Long.MIN_VALUE;

  private static final class Waiter {
    final Session refused;
    final double baseRate;
    final long askedAtUs;
    long calledAtUs = NOT_CALLED;

    /** It had a place in the site, until its connection or its machine failed. */
    boolean hadPlace;

    Waiter(Session refused, double baseRate, long askedAtUs) {
      this.refused = refused;
      this.baseRate = baseRate;
      this.askedAtUs = askedAtUs;
    }

    boolean isGone(long nowUs) {
      if (hadPlace && !refused.inUse().open()) {
        return nowUs - askedAtUs > RELOAD_US;
      }
      return nowUs - KEPT_US > calledAtUs
          || (!refused.inUse().open() && nowUs - askedAtUs > GONE_US);
    }
  }

  WaitingLine(Admission admission, NeighborWatch watch, Roster roster, SiblingPlaces siblings) {
    this.siblings = siblings;
    this.roster = roster;
    this.admission = admission;
    this.watch = watch;
  }

  /** A viewer that is in line already keeps its position. */
  void join(Session refused, double baseRate, long nowUs) {
    if (line.size() < MAX || line.containsKey(refused.viewer)) {
      line.put(refused.viewer, new Waiter(refused, baseRate, nowUs));
    }
  }

  /** A connection is ending. If that was unasked, a place that it could lose is kept a while. */
  void keepPlaceOf(Session session, long nowUs) {
    if ((!line.isEmpty() || admission.isFullWithSiblings() || wouldRefuseItAgain())
        && session.equals(roster.of(session.viewer))
        && session.place().ground != Ground.GUEST
        && !Roster.isSent(session)
        && !hasStoppedWatching(session)) {
      keep(session, nowUs);
    }
  }

  /** Puts a viewer that has a place, and cannot use it now, ahead of all who have none. */
  void keep(Session session, long nowUs) {
    Waiter waiter = new Waiter(session, session.place().baseBytesPerSecond, nowUs);
    waiter.hadPlace = true;
    line.putFirst(session.viewer, waiter);
    kept.add(waiter);
  }

  /** After a failover, the site holds more viewers than it would admit. */
  private boolean wouldRefuseItAgain() {
    return !admission.isOverworked() && !admission.hasPlaces(0, 0);
  }

  /**
   * The ended sessions whose places this machine holds, and its siblings must not give away. Those
   * that a silent sibling still holds are counted there.
   */
  Stream<Session> keptFor() {
    return kept.stream()
        .filter(this::isInLine)
        .map(it -> it.refused)
        .filter(it -> !siblings.isAtSilentSibling(it.viewerKey));
  }

  private boolean isInLine(Waiter waiter) {
    return waiter.equals(line.get(waiter.refused.viewer));
  }

  /** A player that has reached the end, or is leaving, stands still and bids for nothing. */
  private static boolean hasStoppedWatching(Session session) {
    return session.bid() != null
        && session.playhead().paused()
        && session.bid().windows().isEmpty();
  }

  @Nullable AdmissionState placeKeptFor(String viewer, long nowUs) {
    Waiter waiter = line.get(viewer);
    return waiter != null && waiter.hadPlace && !waiter.isGone(nowUs)
        ? waiter.refused.place()
        : null;
  }

  void leave(String viewer) {
    line.remove(viewer);
  }

  /** Whether this viewer would take no place that is kept for another. A failover never waits. */
  boolean letsPass(String viewer, double baseRate, long nowUs) {
    call(nowUs);
    Waiter own = line.get(viewer);
    return called == 0
        || (own != null && own.calledAtUs != NOT_CALLED)
        || admission.hasPlaces(called + 1, calledBaseRate + baseRate)
        || watch.anyInTrouble(watch.lateSitesOf(viewer));
  }

  void tick(long nowUs) {
    for (Waiter waiter : kept) {
      if (waiter.isGone(nowUs)
          || siblings.isAtHeardSibling(waiter.refused.viewerKey, Use.BIDDING)) {
        line.remove(waiter.refused.viewer, waiter);
      }
    }
    kept.removeIf(waiter -> !isInLine(waiter));
    call(nowUs);
    if (nowUs >= sweepAtUs) {
      sweepAtUs = nowUs + SWEEP_EVERY_US;
      line.values().removeIf(waiter -> waiter.isGone(nowUs));
      if (line.size() > called) {
        roster.dismissFinished(line.size() - called, nowUs - LAST_UPLOAD_US);
      }
    }
  }

  /** Calls as many as there are places for. */
  private void call(long nowUs) {
    called = 0;
    calledBaseRate = 0;
    for (Iterator<Waiter> waiters = line.values().iterator(); waiters.hasNext(); ) {
      Waiter next = waiters.next();
      double rate = calledBaseRate + next.baseRate;
      if (!admission.hasPlaces(called + 1, rate)
          || (!next.hadPlace && admission.siblingsMayHaveTakenRoom(rate))) {
        return;
      }
      if (next.isGone(nowUs) || watch.servedByWellSite(next.refused.viewer)) {
        waiters.remove();
        continue;
      }
      called++;
      calledBaseRate += next.baseRate;
      Session standby = next.refused.inUse();
      if (next.calledAtUs == NOT_CALLED
          && standby.open()
          && next.refused.hello.can(Ability.QUEUE)) {
        standby.outbox.sendNow(new YourTurn());
      }
      next.calledAtUs = Math.min(next.calledAtUs, nowUs);
    }
  }
}
