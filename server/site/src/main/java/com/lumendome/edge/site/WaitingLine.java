package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiblingLoads;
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

  /** A page that is reloaded is back within this time. */
  private static final long RELOAD_US = 5_000_000;

  /** A player at the show's end has this long to save its last trace chunk. */
  private static final long LAST_UPLOAD_US = 3_000_000;

  private static final long SWEEP_EVERY_US = 1_000_000;
  private static final long NOT_CALLED = Long.MAX_VALUE;

  private final Admission admission;
  private final NeighborWatch watch;
  private final Roster roster;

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

    /** Without a connection, it has given up after this. */
    long expectedByUs;

    /** A free place is kept for it, which it may take before it is called. */
    boolean isNext;

    long calledAtUs = NOT_CALLED;

    /** It had a place in the site, until its connection or its machine failed. */
    boolean hadPlace;

    /** It has left a machine that is cut off, most likely for a sibling, and counts in the site. */
    boolean isAway;

    Waiter(Session refused, double baseRate, long askedAtUs) {
      this.refused = refused;
      this.baseRate = baseRate;
      expectedByUs = askedAtUs + RELOAD_US;
    }

    boolean isGone(long nowUs) {
      return (refused.inUse().open() && !isAway)
          ? nowUs - KEPT_US > calledAtUs
          : nowUs > expectedByUs;
    }
  }

  WaitingLine(Admission admission, NeighborWatch watch, Roster roster) {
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

  /** A connection is ending. If that was unasked, its place or its turn is kept a while. */
  void keepPlaceOf(Session session, long nowUs) {
    Waiter waiter = line.get(session.viewer);
    if (waiter != null && waiter.refused.inUse().equals(session)) {
      waiter.expectedByUs = Math.max(waiter.expectedByUs, nowUs + RELOAD_US);
    } else if ((!line.isEmpty() || admission.isParted() || wouldRefuseItAgain())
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
    waiter.isAway = admission.isParted();
    if (waiter.isAway) {
      waiter.expectedByUs = nowUs + SiblingLoads.LAST_WORD_US;
    }
    line.putFirst(session.viewer, waiter);
    kept.add(waiter);
  }

  /** After a failover, the site holds more viewers than it would admit. */
  private boolean wouldRefuseItAgain() {
    return !admission.isOverworked() && !admission.hasPlaces(0, 0);
  }

  /** Tells the siblings how full this machine is, with the places that it keeps. */
  void tellSiblings() {
    kept.removeIf(waiter -> !isInLine(waiter));
    admission.tellSiblings(kept.size(), kept.stream().mapToDouble(it -> it.baseRate).sum());
  }

  boolean holds(String viewer) {
    return line.containsKey(viewer);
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

  /** Takes the rate of the show that the viewer asks for now. */
  @Nullable AdmissionState placeKeptFor(String viewer, double baseRate, long nowUs) {
    Waiter waiter = line.get(viewer);
    if (waiter == null || !waiter.hadPlace || waiter.isGone(nowUs)) {
      return null;
    }
    waiter.refused.place().baseBytesPerSecond = baseRate;
    return waiter.refused.place();
  }

  void leave(String viewer) {
    line.remove(viewer);
  }

  /** Whether this viewer would take no place that is kept for another. A failover never waits. */
  boolean letsPass(String viewer, double baseRate, long nowUs) {
    call(nowUs);
    Waiter own = line.get(viewer);
    return called == 0
        || (own != null && own.isNext)
        || admission.hasPlaces(called + 1, calledBaseRate + baseRate)
        || watch.anyInTrouble(watch.lateSitesOf(viewer));
  }

  void tick(long nowUs) {
    for (Waiter waiter : kept) {
      if (waiter.isGone(nowUs)) {
        line.remove(waiter.refused.viewer, waiter);
      }
    }
    kept.removeIf(waiter -> !isInLine(waiter));
    call(nowUs);
    if (nowUs >= sweepAtUs) {
      sweepAtUs = nowUs + SWEEP_EVERY_US;
      line.values().removeIf(waiter -> waiter.isGone(nowUs));
      line.values().forEach(waiter -> waiter.refused.inUse().sendOwedPass());
      if (line.size() > called) {
        roster.dismissFinished(line.size() - called, nowUs - LAST_UPLOAD_US);
      }
    }
  }

  /** Keeps the free places for the first in line, and calls them unless the site is behind. */
  private void call(long nowUs) {
    called = 0;
    calledBaseRate = 0;
    for (Iterator<Waiter> waiters = line.values().iterator(); waiters.hasNext(); ) {
      Waiter next = waiters.next();
      double rate = calledBaseRate + next.baseRate;
      if (!admission.hasPlaces(called + 1, rate)) {
        return;
      }
      if (next.isGone(nowUs) || watch.servedByWellSite(next.refused.viewer)) {
        waiters.remove();
        continue;
      }
      called++;
      calledBaseRate += next.baseRate;
      next.isNext = true;
      if (admission.isBehind()) {
        continue;
      }
      Session standby = next.refused.inUse();
      if (next.calledAtUs == NOT_CALLED
          && !next.isAway
          && standby.open()
          && next.refused.hello.can(Ability.QUEUE)) {
        standby.outbox.sendNow(new YourTurn());
      }
      next.calledAtUs = Math.min(next.calledAtUs, nowUs);
    }
  }
}
