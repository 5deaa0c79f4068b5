package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The viewers that have found no place here or anywhere else. Room that comes free is kept for the
 * one that has waited longest, which is <em>called</em> once it is enough. See
 * journal/waiting-line.md.
 */
final class WaitingLine {
  /** As many as the site holds standbys. Any more get a place only when nobody is called. */
  private static final int MAX = 16_384;

  /** A client that cannot be called asks again within 1.2 s. */
  private static final long KEPT_US = 1_300_000;

  /** A player at the show's end has this long to save its last trace chunk. */
  private static final long LAST_UPLOAD_US = 3_000_000;

  private static final long SWEEP_EVERY_US = 1_000_000;
  private static final long NOT_CALLED = Long.MAX_VALUE;

  private final Admission admission;
  private final NeighborWatch watch;
  private final Roster roster;

  /** By viewer, the longest waiting first. */
  private final SequencedMap<String, Waiter> line = new LinkedHashMap<>();

  private long calls;
  private int called;
  private double calledBaseRate;

  /** Somebody waits for whom there is no room yet, and all that comes free adds up for it. */
  private boolean blocked;

  private long sweepAtUs = Long.MIN_VALUE;

  private static final class Waiter {
    final Session refused;
    final double baseRate;

    /** Without a connection, it has given up after this. */
    long expectedByUs;

    /** The latest of the line's {@link #calls} that has found room for it. */
    long nextInCall = -1;

    long calledAtUs = NOT_CALLED;

    Waiter(Session refused, double baseRate, long askedAtUs) {
      this.refused = refused;
      this.baseRate = baseRate;
      expectedByUs = askedAtUs + Admission.RELOAD_US;
    }

    boolean isGone(long nowUs) {
      return refused.inUse().open() ? nowUs - KEPT_US > calledAtUs : nowUs > expectedByUs;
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

  /** For a viewer whose turn had come, or that has a place and lacks only this much more. */
  void joinFirst(Session refused, double baseRate, long nowUs) {
    if (line.containsKey(refused.viewer)) {
      join(refused, baseRate, nowUs);
    } else {
      line.putFirst(refused.viewer, new Waiter(refused, baseRate, nowUs));
    }
  }

  /** A connection is ending. If its viewer waits, its turn is kept a while. */
  void keepTurnOf(Session session, long nowUs) {
    Waiter waiter = line.get(session.viewer);
    if (waiter != null && waiter.refused.inUse().equals(session)) {
      waiter.expectedByUs = Math.max(waiter.expectedByUs, nowUs + Admission.RELOAD_US);
    }
  }

  boolean holds(String viewer) {
    return line.containsKey(viewer);
  }

  void leave(String viewer) {
    line.remove(viewer);
  }

  /** Whether this viewer would take no room that is kept for another. A failover never waits. */
  boolean letsPass(String viewer, double baseRate, long nowUs) {
    call(nowUs);
    Waiter own = line.get(viewer);
    return line.isEmpty()
        || (own != null && own.nextInCall == calls)
        || (!blocked && admission.hasPlaces(called + 1, calledBaseRate + baseRate))
        || admission.passesTheLine(viewer);
  }

  void tick(long nowUs) {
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
    calls++;
    called = 0;
    calledBaseRate = 0;
    blocked = false;
    for (Iterator<Waiter> waiters = line.values().iterator(); waiters.hasNext(); ) {
      Waiter next = waiters.next();
      if (next.isGone(nowUs)
          || !admission.couldEverHold(next.baseRate)
          || watch.servedByWellSite(next.refused.viewer)) {
        waiters.remove();
        continue;
      }
      if (!admission.hasPlaces(called + 1, calledBaseRate + next.baseRate)) {
        blocked = true;
        return;
      }
      called++;
      calledBaseRate += next.baseRate;
      next.nextInCall = calls;
      if (admission.isBehind()) {
        continue;
      }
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
