package com.lumendome.edge.site;

import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.load.CpuGovernor;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiblingLoads;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whom a machine takes: each need that a viewer states has one of the {@link Thresholds}. A need
 * that the neighbors' reports do not bear out gets little more than the base layer. See
 * journal/admission-by-thresholds.md.
 */
final class Admission {

  /**
   * No site can see that one viewer's path to another is broken, so some are taken on their word.
   * Their base layer may take this share of what a full site has for sharp tiles.
   */
  private static final double UNCONFIRMED_SHARE = 0.175;

  /** A broken path is rare, so the first few of those get sharp tiles too. */
  private static final double UNCONFIRMED_SHARP_SHARE = 0.05;

  /** Twice as long as a player stays away from a home that has room. */
  private static final long GROUND_OUTLASTS_US = 30_000_000;

  /** A site keeps 3.5 s of base layer ahead of a viewer, so one with less than this is unserved. */
  private static final long UNSERVED_US = 2_000_000;

  /**
   * Overload stops while the unserved number half the capacity, whatever holds their base layer up.
   * It never stops for fewer than this, since a few poor links say nothing of the site.
   */
  private static final int MIN_UNSERVED = 100;

  /** Up to this share of the rate, what is left refills every buffer within seconds. */
  private static final double AMPLE_BASE_SHARE = 0.6;

  /** So many viewers do not run short at once for their own links. */
  private static final double MANY_UNSERVED = 0.25;

  /** A displaced viewer's old seat takes several times as long to lapse. */
  private static final long REVIEW_EVERY_US = 250_000;

  /** To count more viewers takes over a millisecond, and somebody leaves them in most ticks. */
  private static final int MOST_RECOUNTED = 5_000;

  /** So a few of their places may stay booked until the next review. */
  private static final int UNCOUNTED_ONE_IN = 200;

  private final Roster roster;
  private final NeighborWatch watch;
  private final SiblingLoads siblings;
  private final Capacity figure;
  private final CpuGovernor cpu;
  private final ShardRunner runner;
  private final double usualBaseRate;
  private Thresholds limits = Thresholds.of(MachineShare.NONE);

  /** It is cut off, so its viewers leave for a sibling that cannot tell it so. */
  private boolean parted;

  /** In message bytes a second. It is infinite while the network has not lately been full. */
  private double measuredRate = Double.POSITIVE_INFINITY;

  private int counted;
  private int stranded;
  private int unconfirmed;
  private int guests;
  private int unserved;
  private double guestsBaseRate;
  private double baseRate;
  private long reviewAtUs = Long.MIN_VALUE;

  /** Counts residents. The others' grounds depend on each other, so they are only listed. */
  private record Count(
      int residents, double residentsBaseRate, int unserved, List<Session> others) {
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

  Admission(
      SiteConfig config,
      Roster roster,
      NeighborWatch watch,
      SiblingLoads siblings,
      Capacity figure,
      CpuGovernor cpu,
      ShardRunner runner) {
    this.runner = runner;
    this.figure = figure;
    this.cpu = cpu;
    this.roster = roster;
    this.watch = watch;
    this.siblings = siblings;
    usualBaseRate = BaseRates.nominal(config.usualShow());
  }

  void resize(MachineShare share) {
    limits = Thresholds.of(share);
  }

  /** Call it at each tick. */
  void reachesRegistrars(boolean reaches) {
    parted = !reaches && siblings.anyIsSilent();
  }

  /** Takes what the network is found to carry, whatever the link is said to be. */
  void measured(double bytesPerSecond) {
    measuredRate = bytesPerSecond;
  }

  boolean isParted() {
    return parted;
  }

  /** Tells the siblings how full this machine is, with so many places kept for absent viewers. */
  void tellSiblings(int keptPlaces, double keptRate) {
    siblings.tell(limits.places() - own() - keptPlaces, Math.max(0, baseRate + keptRate));
  }

  /**
   * Null if the viewer is refused. It may dismiss unconfirmed viewers to make room.
   *
   * @param rate of the base layer of the viewer's show
   */
  @Nullable AdmissionState admit(
      Session session, Need need, double rate, boolean draining, long nowUs) {
    if (isOverworked() || (isBehind() && hasAnotherSite(session.viewer, rate))) {
      return null;
    }
    AdmissionState place = place(session.viewer, need, rate, draining, nowUs);
    unserved += place != null && isUnserved(session, place, nowUs) ? 1 : 0;
    return place;
  }

  private @Nullable AdmissionState place(
      String viewer, Need need, double rate, boolean draining, long nowUs) {
    if (!draining && hasVacancies(1, rate)) {
      return book(new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs));
    }
    if (draining && (need != Need.LAST_RESORT || watch.servedByDrainingSite(viewer))) {
      return null;
    }
    List<String> lateSites = watch.lateSitesOf(viewer);
    Ground ground = groundOf(lateSites, !watch.roomForNewcomers());
    boolean admitted;
    if (lateSites.stream().anyMatch(siblings.ids()::contains)) {
      // It adds nothing to the site. A crash shows in the reports later than its first viewers
      // come.
      admitted = need == Need.NEWCOMER ? own() < limits.places() && fits(rate) : makeRoom(rate);
    } else if (need == Need.NEWCOMER || (need == Need.DISPLACED && !hasReserveFor(ground))) {
      admitted = false;
    } else if (ground == Ground.DISPLACED) {
      admitted = makeRoom(rate);
    } else {
      admitted =
          fitsBesideReserve(rate, rate)
              && (ground == Ground.STRANDED
                  || (unconfirmed < mostUnconfirmed()
                      && (need == Need.LAST_RESORT || !lateSites.isEmpty())));
    }
    return admitted ? book(new AdmissionState(ground, lateSites, rate, nowUs)) : null;
  }

  /** Gives a viewer the place that was kept for it, unless a failover has taken the room. */
  boolean readmit(AdmissionState held) {
    if (isOverworked() || !fits(held.baseBytesPerSecond)) {
      return false;
    }
    book(held);
    return true;
  }

  /** Null if its base layer would reach into the room for the site's own viewers or a failover. */
  @Nullable AdmissionState admitGuest(double rate, long nowUs) {
    return guestsBaseRate + rate <= baseRateForGuests()
        ? book(new AdmissionState(Ground.GUEST, List.of(), rate, nowUs))
        : null;
  }

  /** For one of the site's own viewers that steering moves. */
  @Nullable AdmissionState admitFromSibling(double rate, long nowUs) {
    return !isOverworked() && reserveLeft() > 0 && fits(rate)
        ? book(new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs))
        : null;
  }

  /**
   * Call it before a welcome, with a better figure for the base layer. False if that is too much.
   */
  boolean confirm(AdmissionState place, double rate) {
    double more = rate - place.baseBytesPerSecond;
    boolean isNew = place.lateSites.isEmpty();
    if (more > 0 && !(isNew ? fitsBesideSibling(more, rate) : fits(more))) {
      return false;
    }
    baseRate += more;
    place.baseBytesPerSecond = rate;
    return true;
  }

  /** Whether it takes nobody for now, however many places it has. */
  boolean isOverworked() {
    return cpu.full()
        || (own() >= limits.places() + limits.reserve()
            && unserved >= Math.max(MIN_UNSERVED, limits.places() / 2));
  }

  /**
   * Whether its base layers crowd its rate, and many of its viewers are running short. Those ask
   * other sites for second copies, and the others' viewers ask this one. To send those would keep
   * all of them short for good. See journal/overload-loops.md.
   */
  boolean isBehind() {
    return baseRate > AMPLE_BASE_SHARE / Thresholds.MAX_BASE_SHARE * carriedBaseRate()
        && unserved >= MANY_UNSERVED * roster.size();
  }

  /** The measure may be low, so it turns away nobody who has nowhere else to go. */
  private boolean hasAnotherSite(String viewer, double rate) {
    return watch.servedByWellSite(viewer)
        || (baseRate + rate > measuredRate * Thresholds.MAX_BASE_SHARE
            && watch.placesForDisplaced());
  }

  private double carriedBaseRate() {
    return Math.min(limits.baseRate(), measuredRate * Thresholds.MAX_BASE_SHARE);
  }

  /** Whether so many viewers, with this base rate in all, would be admitted as a last resort. */
  boolean hasPlaces(int viewers, double rate) {
    return !isOverworked()
        && (hasVacancies(viewers, rate)
            || (fitsBesideReserve(rate, each(viewers, rate))
                && (!watch.roomForNewcomers() || unconfirmed + viewers <= mostUnconfirmed())));
  }

  /** How many guests fit in all. */
  int guestLimit() {
    double more = Math.floor((baseRateForGuests() - guestsBaseRate) / usualBaseRate);
    return (int) Math.clamp(guests + more, 0, limits.places());
  }

  /** How many more newcomers fit. Guests take no places. */
  int vacancies() {
    long free = limits.places() - own() - siblings.excessViewers();
    return Math.clamp(
        free, Integer.MIN_VALUE, parted || siblings.areUnknown() ? 0 : limits.places());
  }

  /** How many more displaced viewers fit. A troubled sibling's need no places. */
  int room() {
    if (cpu.full()) {
      return 0;
    }
    int byRate = (int) Math.floor((carriedBaseRate() - baseRate) / usualBaseRate);
    return watch.anyInTrouble(siblings.ids()) ? byRate : Math.min(reserveLeft(), byRate);
  }

  boolean overloaded() {
    return own() - siblings.freePlaces() > limits.places() + limits.reserve()
        && !watch.anyInTrouble(siblings.ids());
  }

  Offer offer() {
    return new Offer(roomOffered(), room(), limits.places());
  }

  private Room roomOffered() {
    if (cpu.full() || !fits(usualBaseRate)) {
      return Room.NOBODY;
    }
    return hasVacancies(1, usualBaseRate) && spares(usualBaseRate)
        ? Room.NEWCOMERS
        : Room.DISPLACED;
  }

  /**
   * Whether the site can afford one more newcomer at present. One that is short of CPU may be
   * turning its own away, and two such sites must not send them to each other.
   */
  private boolean spares(double rate) {
    return switch (figure.limit()) {
      case LINK, SOURCES -> true;
      case CPU -> false;
      case NETWORK -> baseRate + rate <= figure.bytesPerSecond() * Thresholds.MAX_BASE_SHARE;
    };
  }

  /**
   * Counts the places anew if somebody has left, or it is time, and moves each to its best ground.
   */
  void review(long nowUs) {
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
    baseRate = counts.stream().mapToDouble(Count::residentsBaseRate).sum();
    long vacancies = limits.places() + siblings.freePlaces() - counted;
    for (Count count : counts) {
      for (Session session : count.others) {
        AdmissionState place = session.place();
        if (place.ground != Ground.GUEST) {
          move(
              place,
              vacancies-- > 0 ? Ground.RESIDENT : groundOf(place.lateSites, nowhereElse),
              nowUs);
        }
        book(place);
        unserved += isUnserved(session, place, nowUs) ? 1 : 0;
      }
    }
  }

  private Ground groundOf(List<String> lateSites, boolean nowhereElse) {
    if (watch.anyInTrouble(lateSites)) {
      return Ground.DISPLACED;
    }
    return nowhereElse ? Ground.STRANDED : Ground.UNCONFIRMED;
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

  private AdmissionState book(AdmissionState place) {
    counted++;
    baseRate += place.baseBytesPerSecond;
    stranded += place.ground == Ground.STRANDED ? 1 : 0;
    unconfirmed += place.ground == Ground.UNCONFIRMED ? 1 : 0;
    guests += place.ground == Ground.GUEST ? 1 : 0;
    guestsBaseRate += place.ground == Ground.GUEST ? place.baseBytesPerSecond : 0;
    place.baseOnly =
        place.ground == Ground.UNCONFIRMED
            && unconfirmed > Math.ceil(limits.places() * UNCONFIRMED_SHARP_SHARE);
    return place;
  }

  /** The viewers that are not guests. It is low by those that left since the last review. */
  private int own() {
    return roster.size() - guests;
  }

  /** Only viewers from a machine in trouble use it up. */
  private int reserveLeft() {
    return limits.places() + limits.reserve() - own() + stranded + unconfirmed;
  }

  private boolean hasReserveFor(Ground ground) {
    return reserveLeft() > (ground == Ground.DISPLACED ? 0 : stranded + unconfirmed);
  }

  private long mostUnconfirmed() {
    double spare = limits.baseRate() / Thresholds.MAX_BASE_SHARE / usualBaseRate - limits.places();
    long plausible = Math.ceilDiv(watch.unprovenCapacity(), siblings.machinesInTouch());
    return Math.max(Math.max(1, (long) Math.ceil(spare * UNCONFIRMED_SHARE)), plausible);
  }

  private double baseRateForGuests() {
    double own = baseRate - guestsBaseRate + Math.max(0, limits.places() - own()) * usualBaseRate;
    return Math.min(rateBesideSiblings(usualBaseRate), limits.baseRate() - reserveRate()) - own;
  }

  private boolean hasVacancies(int viewers, double rate) {
    return viewers <= vacancies() && fitsBesideSibling(rate, each(viewers, rate));
  }

  private boolean fits(double rate) {
    return baseRate + rate <= limits.baseRate();
  }

  private double each(int viewers, double rate) {
    return viewers == 0 ? usualBaseRate : rate / viewers;
  }

  private boolean fitsBesideSibling(double rate, double each) {
    return baseRate + rate <= rateBesideSiblings(each);
  }

  /** The last of the rate is kept for one failure: a sibling's, or another site's. */
  private boolean fitsBesideReserve(double rate, double each) {
    return fitsBesideSibling(rate, each) && fits(rate + (watch.anyOtherSite() ? reserveRate() : 0));
  }

  private double reserveRate() {
    return limits.reserve() * usualBaseRate;
  }

  /**
   * Leaves room for a lost sibling's viewers, and counts what the siblings hold past their part.
   */
  private double rateBesideSiblings(double each) {
    double survivable = limits.survivableRate(each);
    double most =
        siblings.anyIsSilent() ? limits.rateBeside(siblings.rateOfTheSilent(), each) : survivable;
    return siblings.areUnknown() ? 0 : most - siblings.excessRate(survivable);
  }

  private boolean makeRoom(double rate) {
    if (!fits(rate) && unconfirmed > 0) {
      for (Session session : roster.sessions().reversed()) {
        if (!fits(rate) && session.place().ground == Ground.UNCONFIRMED) {
          counted--;
          unconfirmed--;
          baseRate -= session.place().baseBytesPerSecond;
          roster.dismiss(session, Goodbye.of(Reason.FULL, "a failover needs this viewer's place"));
        }
      }
    }
    return fits(rate);
  }
}
