package com.lumendome.player.clock;

import com.lumendome.media.ClockOffset;

/** How far a site's or a showing's clock is ahead of the player's. */
public final class ClockLead {
  /** The one-way trips from a dial to its answer: two each for TCP, TLS and the request. */
  static final int DIAL_TRIPS = 6;

  /** The same from a bid to its echo. */
  static final int BID_TRIPS = 2;

  /**
   * A slow exchange may have lost all its time on the way there, so no more is allowed for the way
   * back than a viewer may be ahead of a showing.
   */
  private static final long LONGEST_TRIP_US = 100_000;

  private final ClockOffset bounds = new ClockOffset();

  /** Of the exchange that gave the upper bound. The lower one is always one trip off. */
  private int trips = DIAL_TRIPS;

  /** Takes the bounds of an exchange of so many one-way trips. */
  void liesBetween(long fromUs, long toUs, int itsTrips, long nowUs) {
    bounds.liesBetween(fromUs, toUs, nowUs);
    trips = bounds.mostUs() == toUs ? itsTrips : trips;
  }

  /** Takes the bounds of another clock, which this one is so far behind. */
  void trails(ClockLead other, long byUs, long nowUs) {
    liesBetween(other.bounds.leastUs() - byUs, other.bounds.mostUs() - byUs, other.trips, nowUs);
  }

  boolean isKnown() {
    return bounds.isKnown();
  }

  long likeliestUs() {
    return bounds.leastUs()
        + Math.min(LONGEST_TRIP_US, (bounds.mostUs() - bounds.leastUs()) / trips);
  }
}
