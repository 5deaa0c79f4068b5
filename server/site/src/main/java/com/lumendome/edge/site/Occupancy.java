package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** How many viewers a machine holds on each {@link Ground}, and what their base layers take. */
final class Occupancy {
  /** A broken path is rare, so the first few unconfirmed viewers get sharp tiles too. */
  private static final double UNCONFIRMED_SHARP_SHARE = 0.05;

  /** Twice as long as a player stays away from a home that has room. */
  private static final long GROUND_OUTLASTS_US = 30_000_000;

  /** A site keeps 3.5 s of base layer ahead of a viewer, so one with less than this is unserved. */
  private static final long UNSERVED_US = 2_000_000;

  /** A displaced viewer's old seat takes several times as long to lapse. */
  private static final long REVIEW_EVERY_US = 250_000;

  /** To count more viewers takes over a millisecond, and somebody leaves them in most ticks. */
  private static final int MOST_RECOUNTED = 5_000;

  /** So a few of their places may stay booked until the next review. */
  private static final int UNCOUNTED_ONE_IN = 200;

  private final Roster roster;
  private final NeighborWatch watch;
  private final ShardRunner runner;
  private int places;
  private int counted;
  private long reviewAtUs = Long.MIN_VALUE;

  int stranded;
  int unconfirmed;
  int guests;
  int unserved;
  double guestsBaseRate;
  double baseRate;

  /** Counts residents. The others' grounds depend on each other, so they are only listed. */
  private record Count(int residents, double baseRate, int unserved, List<Session> others) {
    static Count of(List<Session> sessions, long nowUs) {
      List<Session> others = new ArrayList<>();
      double rate = 0;
      int unserved = 0;
      for (Session session : sessions) {
        AdmissionState place = session.place();
        if (place.ground == Ground.RESIDENT) {
          unserved += isUnserved(session, place, nowUs) ? 1 : 0;
          rate += place.baseBytesPerSecond;
        } else {
          others.add(session);
        }
      }
      return new Count(sessions.size() - others.size(), rate, unserved, others);
    }
  }

  Occupancy(Roster roster, NeighborWatch watch, ShardRunner runner) {
    this.roster = roster;
    this.watch = watch;
    this.runner = runner;
  }

  void resize(int latestPlaces) {
    places = latestPlaces;
  }

  int viewers() {
    return roster.size();
  }

  /** The viewers that are not guests. It is low by the guests that left since the last review. */
  int own() {
    return roster.size() - guests;
  }

  /** For a viewer past the capacity, whom those machines had just before. */
  Ground groundOf(List<String> lateSites, boolean nowhereElse) {
    if (watch.anyInTrouble(lateSites)) {
      return Ground.DISPLACED;
    }
    return nowhereElse ? Ground.STRANDED : Ground.UNCONFIRMED;
  }

  AdmissionState book(AdmissionState place) {
    counted++;
    baseRate += place.baseBytesPerSecond;
    stranded += place.ground == Ground.STRANDED ? 1 : 0;
    unconfirmed += place.ground == Ground.UNCONFIRMED ? 1 : 0;
    guests += place.ground == Ground.GUEST ? 1 : 0;
    guestsBaseRate += place.ground == Ground.GUEST ? place.baseBytesPerSecond : 0;
    place.baseOnly =
        place.ground == Ground.UNCONFIRMED
            && unconfirmed > Math.ceil(places * UNCONFIRMED_SHARP_SHARE);
    return place;
  }

  /** The same for a viewer who may be short of base layer. */
  AdmissionState book(Session session, AdmissionState place, long nowUs) {
    unserved += isUnserved(session, place, nowUs) ? 1 : 0;
    return book(place);
  }

  /** Dismisses unconfirmed viewers, the newest first, while base layers take more than this. */
  void makeRoom(double mostBaseRate) {
    if (unconfirmed > 0) {
      dismiss(Ground.UNCONFIRMED::equals, mostBaseRate, "a failover needs this viewer's place");
    }
  }

  /** The same for viewers on any ground. They try other sites, and then wait in line. */
  void shed(double mostBaseRate) {
    dismiss(_ -> true, mostBaseRate, "the site's other machines had given this place away");
  }

  private void dismiss(Predicate<Ground> whom, double mostBaseRate, String cause) {
    if (baseRate <= mostBaseRate) {
      return;
    }
    for (Session session : roster.sessions().reversed()) {
      Ground ground = session.place().ground;
      if (baseRate > mostBaseRate && whom.test(ground)) {
        counted--;
        unconfirmed -= ground == Ground.UNCONFIRMED ? 1 : 0;
        baseRate -= session.place().baseBytesPerSecond;
        roster.dismiss(session, Goodbye.of(Reason.FULL, cause));
      }
    }
  }

  /**
   * Counts the places anew if somebody has left, or it is time, and moves each to its best ground.
   *
   * @param freeAtSiblings while the site as a whole has places, no viewer is past its capacity
   */
  void review(long freeAtSiblings, long nowUs) {
    int tolerated = roster.size() > MOST_RECOUNTED ? roster.size() / UNCOUNTED_ONE_IN : 0;
    if (nowUs < reviewAtUs && Math.abs(counted - roster.size()) <= tolerated) {
      return;
    }
    reviewAtUs = nowUs + REVIEW_EVERY_US;
    boolean nowhereElse = !watch.roomForNewcomers();
    List<Count> counts = runner.inParts(roster.sessions(), part -> Count.of(part, nowUs));
    counted = counts.stream().mapToInt(Count::residents).sum();
    stranded = 0;
    unconfirmed = 0;
    guests = 0;
    unserved = counts.stream().mapToInt(Count::unserved).sum();
    guestsBaseRate = 0;
    baseRate = counts.stream().mapToDouble(Count::baseRate).sum();
    long vacancies = places + freeAtSiblings - counted;
    for (Count count : counts) {
      for (Session session : count.others) {
        AdmissionState place = session.place();
        if (place.ground != Ground.GUEST) {
          move(
              place,
              vacancies-- > 0 ? Ground.RESIDENT : groundOf(place.lateSites, nowhereElse),
              nowUs);
        }
        book(session, place, nowUs);
      }
    }
  }

  /**
   * A viewer that nothing vouches for could stop a failover by not reading, so it does not count.
   */
  private static boolean isUnserved(Session session, AdmissionState place, long nowUs) {
    MediaSession stream = session.stream();
    int next = stream == null ? session.playhead().baseFrom() : stream.base.next();
    return place.ground != Ground.UNCONFIRMED
        && (stream == null || stream.needsBase())
        && session.clock.slackUs(next, nowUs) < UNSERVED_US;
  }

  private static void move(AdmissionState place, Ground ground, long nowUs) {
    if (ground != Ground.UNCONFIRMED
        || (place.ground != ground && nowUs - place.confirmedAtUs > GROUND_OUTLASTS_US)) {
      place.ground = ground;
      place.confirmedAtUs = nowUs;
    }
  }
}
