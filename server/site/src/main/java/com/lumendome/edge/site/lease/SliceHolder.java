package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Holding;
import com.lumendome.edge.site.lease.SliceMessage.Lease;
import com.lumendome.seats.SeatMap;
import java.util.ArrayDeque;

/** One machine's side of the leases: the rate that it may use in each tick. */
final class SliceHolder {
  /**
   * A machine that takes a rate below its floor, or any from a keeper with no seat, keeps to it for
   * so long. It is longer than a lease, so that the keeper has time to lease the rest to others.
   */
  static final long LENDING_US = SeatMap.MAX_LEASE_US + 300_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** After a pause only the newest can still be alive. */
  private static final int MAX_WAITING = 16;

  private record Arrival(Lease lease, long atUs) {}

  private final long incarnation;
  private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
  private Lease held = new Lease(0, 0, 0, LONG_AGO, 0, 0, 0, false);
  private double floor;
  private long lendsUntilUs = LONG_AGO;

  SliceHolder(long incarnation) {
    this.incarnation = incarnation;
  }

  void offer(Lease lease, long nowUs) {
    if (lease.holder() == incarnation) {
      if (waiting.size() == MAX_WAITING) {
        waiting.remove();
      }
      waiting.add(new Arrival(lease, nowUs));
    }
  }

  /** Takes the leases that had come when the tick began. Every earlier tick has ended by then. */
  void startTick(long fromUs, double mostFloor) {
    while (!waiting.isEmpty() && waiting.element().atUs <= fromUs) {
      Lease lease = waiting.remove().lease;
      boolean newer = lease.echoUs() > held.echoUs();
      // A floor that is lent to one keeper must not be counted on by another.
      if (newer && (lease.keeper() == held.keeper() || fromUs >= lendsUntilUs)) {
        held = lease;
        floor = Math.min(lease.floor(), mostFloor);
        lendsUntilUs = lease.rate() < floor || !lease.seated() ? fromUs + LENDING_US : LONG_AGO;
      }
    }
  }

  double rate(long fromUs, long untilUs) {
    if (lastsUntil(untilUs)) {
      return held.rate();
    }
    return fromUs < lendsUntilUs ? Math.min(held.rate(), floor) : floor;
  }

  boolean mayGrant(long untilUs) {
    return held.seated() && lastsUntil(untilUs);
  }

  double floor() {
    return floor;
  }

  /** For a floor that follows from the machine's own file, and not from a keeper's lease. */
  void presumeFloor(double rate) {
    floor = rate;
  }

  Holding holding(long nowUs) {
    return new Holding(held.echoUs(), held.keeper(), held.issuedUs(), nowUs < lendsUntilUs, floor);
  }

  private boolean lastsUntil(long untilUs) {
    return untilUs <= held.echoUs() + SeatMap.trusted(held.lifeUs());
  }
}
