package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The ledger of a machine's places: how many viewers it holds on each {@link Ground}, whose places
 * it keeps, and what their base layers take. See journal/one-ledger-of-places.md.
 */
final class Occupancy implements Roster.Ledger {
  /** A broken path is rare, so the first few unconfirmed viewers get sharp tiles too. */
  private static final double UNCONFIRMED_SHARP_SHARE = 0.05;

  /** Twice as long as a player stays away from a home that has room. */
  private static final long GROUND_OUTLASTS_US = 30_000_000;

  /** A site keeps 3.5 s of base layer ahead of a viewer, so one with less than this is unserved. */
  private static final long UNSERVED_US = 2_000_000;

  /** A displaced viewer's old seat takes several times as long to lapse. */
  private static final long REVIEW_EVERY_US = 250_000;

  final KeptPlaces kept = new KeptPlaces();
  final ProvisionalPlaces provisional = new ProvisionalPlaces();
  private final NeighborWatch watch;
  private final ShardRunner runner;
  private int places;
  private long reviewAtUs = Long.MIN_VALUE;

  int viewers;
  int stranded;
  int unconfirmed;
  int guests;
  int unserved;
  double guestsBaseRate;

  /** Of the viewers that are connected. */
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
          place.unserved = isUnserved(session, place, nowUs);
          unserved += place.unserved ? 1 : 0;
          rate += place.baseBytesPerSecond;
        } else {
          others.add(session);
        }
      }
      return new Count(sessions.size() - others.size(), rate, unserved, others);
    }
  }

  Occupancy(NeighborWatch watch, ShardRunner runner) {
    this.watch = watch;
    this.runner = runner;
  }

  void resize(int latestPlaces) {
    places = latestPlaces;
  }

  /** The connected viewers that are not guests. */
  int own() {
    return viewers - guests;
  }

  /** Those, and the places that are kept. Only a failover may take a kept place. */
  int takenPlaces() {
    return own() + kept.size();
  }

  /** The base layers of all places, the kept ones too. */
  double bookedRate() {
    return Math.max(0, baseRate + kept.baseRate());
  }

  /** The keys of the viewers that have places, and that this report does not name. */
  long[] keysBeside(Roster roster, SiteReport report) {
    LongStream unheard =
        report.heardViewers == viewers
            ? LongStream.empty()
            : roster.sessions().stream()
                .mapToLong(it -> it.viewerKey)
                .filter(it -> !report.lists(it));
    return LongStream.concat(unheard, kept.viewerKeys()).toArray();
  }

  /** For a viewer past the capacity, whom those machines had just before. */
  Ground groundOf(List<String> lateSites, boolean nowhereElse) {
    if (watch.anyInTrouble(lateSites)) {
      return Ground.DISPLACED;
    }
    return nowhereElse ? Ground.STRANDED : Ground.UNCONFIRMED;
  }

  @Override
  public void book(Session session, long nowUs) {
    AdmissionState place = session.place();
    kept.remove(session.viewer);
    provisional.add(session);
    place.unserved = isUnserved(session, place, nowUs);
    count(place, 1);
    if (!place.priced) {
      grade(place);
    }
  }

  @Override
  public void release(Session session) {
    provisional.remove(session);
    count(session.place(), -1);
  }

  /** Gives a booked place another rate. */
  void reprice(AdmissionState place, double rate) {
    count(place, -1);
    place.baseBytesPerSecond = rate;
    count(place, 1);
  }

  private void count(AdmissionState place, int sign) {
    viewers += sign;
    baseRate += sign * place.baseBytesPerSecond;
    unserved += place.unserved ? sign : 0;
    stranded += place.ground == Ground.STRANDED ? sign : 0;
    unconfirmed += place.ground == Ground.UNCONFIRMED ? sign : 0;
    guests += place.ground == Ground.GUEST ? sign : 0;
    guestsBaseRate += place.ground == Ground.GUEST ? sign * place.baseBytesPerSecond : 0;
  }

  private void grade(AdmissionState place) {
    place.baseOnly =
        place.ground == Ground.UNCONFIRMED
            && unconfirmed > Math.ceil(places * UNCONFIRMED_SHARP_SHARE);
  }

  /** Dismisses unconfirmed viewers, the newest first, while base layers take more than this. */
  void makeRoom(Roster roster, double mostBaseRate) {
    if (unconfirmed == 0 || baseRate <= mostBaseRate) {
      return;
    }
    for (Session session : roster.sessions().reversed()) {
      if (baseRate > mostBaseRate && session.place().ground == Ground.UNCONFIRMED) {
        roster.dismiss(session, Goodbye.of(Reason.FULL, "a failover needs this viewer's place"));
      }
    }
  }

  /**
   * If it is time, moves each place to its best ground, and adds all up anew, so that rounding does
   * not mount. Returns whether it was.
   *
   * @param freeAtSiblings while the site as a whole has places, no viewer is past its capacity
   */
  boolean review(Roster roster, long freeAtSiblings, long nowUs) {
    kept.expire(nowUs);
    if (nowUs < reviewAtUs) {
      return false;
    }
    reviewAtUs = nowUs + REVIEW_EVERY_US;
    kept.dropThoseElsewhere(watch, nowUs);
    boolean nowhereElse = !watch.roomForNewcomers();
    List<Count> counts = runner.inParts(roster.sessions(), part -> Count.of(part, nowUs));
    viewers = counts.stream().mapToInt(Count::residents).sum();
    stranded = 0;
    unconfirmed = 0;
    guests = 0;
    unserved = counts.stream().mapToInt(Count::unserved).sum();
    guestsBaseRate = 0;
    baseRate = counts.stream().mapToDouble(Count::baseRate).sum();
    long vacancies = places + freeAtSiblings - viewers;
    long elsewhere = watch.ownPartOfSteadyPlaces();
    for (Count count : counts) {
      for (Session session : count.others) {
        AdmissionState place = session.place();
        if (place.ground != Ground.GUEST) {
          move(
              place,
              vacancies-- > 0 ? Ground.RESIDENT : groundOf(place.lateSites, nowhereElse),
              nowUs);
        }
        place.hasPlaceElsewhere = place.ground == Ground.STRANDED && elsewhere-- > 0;
        place.unserved = isUnserved(session, place, nowUs);
        count(place, 1);
        grade(place);
      }
    }
    return true;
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
