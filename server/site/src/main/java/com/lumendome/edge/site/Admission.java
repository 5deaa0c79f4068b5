package com.lumendome.edge.site;

import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.load.CpuGovernor;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiblingLoads;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.Hello.Need;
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

  /**
   * Overload stops while the unserved number half the capacity, whatever holds their base layer up.
   * It never stops for fewer than this, since a few poor links say nothing of the site.
   */
  private static final int MIN_UNSERVED = 100;

  /** Up to this share of the rate, what is left refills every buffer within seconds. */
  private static final double AMPLE_BASE_SHARE = 0.6;

  /** So many viewers do not run short at once for their own links. */
  private static final double MANY_UNSERVED = 0.25;

  /** A page that is reloaded is back within this time. */
  static final long RELOAD_US = 5_000_000;

  private final Roster roster;
  private final Occupancy held;
  private final NeighborWatch watch;
  private final SiblingLoads siblings;
  private final Capacity figure;
  private final CpuGovernor cpu;
  private final double usualBaseRate;
  private Thresholds limits = Thresholds.of(MachineShare.NONE);

  /** It is cut off, so its viewers leave for a sibling that cannot tell it so. */
  private boolean parted;

  private boolean resized;

  /** It has taken a sibling's viewer since it last told its siblings how full it is. */
  private boolean owesSiblingsWord;

  /** In message bytes a second. It is infinite while the network has not lately been full. */
  private double measuredRate = Double.POSITIVE_INFINITY;

  Admission(
      SiteConfig config,
      Roster roster,
      Occupancy held,
      NeighborWatch watch,
      SiblingLoads siblings,
      Capacity figure,
      CpuGovernor cpu) {
    this.figure = figure;
    this.cpu = cpu;
    this.roster = roster;
    this.held = held;
    this.watch = watch;
    this.siblings = siblings;
    usualBaseRate = BaseRates.nominal(config.usualShow());
  }

  void resize(MachineShare share) {
    limits = Thresholds.of(share);
    held.resize(share.places());
    resized = true;
  }

  /**
   * Call it at each tick. Returns whether it has sent viewers away, whom no report may name again.
   *
   * @param carriedBytesPerSecond what the network is found to carry, whatever the link is said to
   *     be
   */
  boolean review(boolean registrarsAnswer, double carriedBytesPerSecond, long nowUs) {
    parted = siblings.mayBeCutOff(registrarsAnswer);
    measuredRate = carriedBytesPerSecond;
    if (!held.review(roster, siblings.freePlaces(), nowUs)) {
      return false;
    }
    double excess =
        held.provisional.excess(
            held.bookedRate() + siblings.baseRate(),
            limits.carriedByTheRest(),
            resized || watch.failoverUnderWay());
    resized = false;
    return !parted && held.provisional.settle(roster, excess, siblings.machinesInTouch(), nowUs);
  }

  boolean isParted() {
    return parted;
  }

  /** What the base layers of all its places take, in message bytes a second. */
  double bookedRate() {
    return held.bookedRate();
  }

  /**
   * Tells the siblings how full this machine is. Of a viewer that has come from one of them, they
   * hear in the tick of its welcome, so before it can leave a place there to be given away.
   */
  void tellSiblings(boolean due) {
    if (due || owesSiblingsWord) {
      siblings.tell(limits.places() - held.takenPlaces(), held.bookedRate());
    }
    owesSiblingsWord = false;
  }

  /** Completes a report that names the viewers, for the siblings. Call it before that is sent. */
  void tellSiblingsOfTheUnheard(SiteReport report) {
    if (report.namesViewers() && !siblings.ids().isEmpty()) {
      siblings.tellUnheard(held.keysBeside(roster, report));
    }
  }

  /** A session that has a place is about to end, and its viewer may be back. */
  void keepPlaceOf(Session session, long nowUs) {
    if (session.equals(roster.of(session.viewer)) && session.place().ground != Ground.GUEST) {
      keep(session.viewer, session.place(), nowUs);
    }
  }

  /**
   * One that leaves a machine that is cut off is most likely at a sibling, and counts in the site.
   */
  void keep(String viewer, AdmissionState place, long nowUs) {
    held.kept.keep(viewer, place, nowUs, parted ? SiblingLoads.LAST_WORD_US : RELOAD_US);
  }

  @Nullable AdmissionState placeKeptFor(String viewer) {
    return held.kept.of(viewer);
  }

  /**
   * Whether its viewer may have a kept place back, as it may unless a failover has taken the room.
   */
  boolean readmits(AdmissionState kept) {
    return held.baseRate + kept.baseBytesPerSecond <= limits.utmostRate();
  }

  /**
   * The place to add to the roster; null if the viewer is refused. It may dismiss unconfirmed
   * viewers to make room.
   *
   * @param rate of the base layer of the viewer's show
   */
  @Nullable AdmissionState admit(
      String viewer, Need need, double rate, boolean draining, long nowUs) {
    if (isOverworked() || (isBehind() && hasAnotherSite(viewer, rate))) {
      return null;
    }
    AdmissionState place = byCount(viewer, need, rate, draining, nowUs);
    if (place != null && draining && place.ground != Ground.DISPLACED) {
      // Its siblings count on its taking nobody, and may be giving the same room away.
      place.provisionalUntilUs = nowUs + ProvisionalPlaces.GRACE_US;
    }
    return place == null ? null : ifItFits(place, nowUs);
  }

  /** Null if its base layer would reach into the room for the site's own viewers or a failover. */
  @Nullable AdmissionState admitGuest(double rate, long nowUs) {
    return held.guestsBaseRate + rate <= baseRateForGuests()
        ? ifItFits(new AdmissionState(Ground.GUEST, List.of(), rate, nowUs), nowUs)
        : null;
  }

  /** For one of the site's own viewers that steering moves. */
  @Nullable AdmissionState admitFromSibling(double rate, long nowUs) {
    AdmissionState place = new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs);
    place.brought = true;
    return !isOverworked() && reserveLeft() > 0 ? ifItFits(place, nowUs) : null;
  }

  /**
   * Books the difference between a session's place and its show's base layer: a guess is replaced,
   * or the viewer has turned to another show. False if that is too much, and the place is as it
   * was.
   */
  boolean reprice(Session session, double rate, long nowUs) {
    AdmissionState place = session.place();
    double more = rate - place.baseBytesPerSecond;
    if (more > 0 && !hasBytesFor(place, 0, more, rate, nowUs)) {
      return false;
    }
    held.reprice(place, rate);
    held.provisional.add(session);
    place.priced = true;
    return true;
  }

  /** Whether the viewer has lost its machine or only changes it, and so takes nobody's turn. */
  boolean passesTheLine(String viewer) {
    List<String> lateSites = watch.lateSitesOf(viewer);
    return watch.anyInTrouble(lateSites) || anyIsASibling(lateSites);
  }

  /** The ground on which the counts of viewers allow one more, or null. */
  private @Nullable AdmissionState byCount(
      String viewer, Need need, double rate, boolean draining, long nowUs) {
    if (!draining && hasVacancies(1, rate)) {
      return new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs);
    }
    if (draining && (need != Need.LAST_RESORT || watch.servedByDrainingSite(viewer))) {
      return null;
    }
    List<String> lateSites = watch.lateSitesOf(viewer);
    Ground ground = held.groundOf(lateSites, !watch.roomForNewcomers());
    AdmissionState place = new AdmissionState(ground, lateSites, rate, nowUs);
    place.brought = anyIsASibling(lateSites);
    boolean allowed;
    if (place.brought && need == Need.NEWCOMER) {
      allowed =
          held.takenPlaces() < limits.places()
              && (ground == Ground.DISPLACED
                  || held.bookedRate() + rate <= limits.survivableRate(rate));
    } else if (place.brought) {
      allowed = mayBeOfALostSibling(ground);
    } else if (need == Need.NEWCOMER || (need == Need.DISPLACED && !hasReserveFor(ground))) {
      allowed = false;
    } else {
      allowed =
          ground != Ground.UNCONFIRMED
              || (held.unconfirmed < mostUnconfirmed()
                  && (need == Need.LAST_RESORT || !lateSites.isEmpty()));
    }
    return allowed ? place : null;
  }

  private boolean anyIsASibling(List<String> machines) {
    return machines.stream().anyMatch(siblings.ids()::contains);
  }

  private @Nullable AdmissionState ifItFits(AdmissionState place, long nowUs) {
    if (!hasBytesFor(place, 1, place.baseBytesPerSecond, place.baseBytesPerSecond, nowUs)) {
      return null;
    }
    owesSiblingsWord |= place.brought;
    if (parted && siblings.anyWasNeverHeard()) {
      place.provisionalUntilUs = nowUs;
    }
    return place;
  }

  /**
   * The one test of every way in, and of every place that grows. The room for a failover opens only
   * to a viewer that is arriving from a machine in trouble. A crash shows later than its first
   * viewers come, and a broken path may never show, so one that brings its place from a sibling
   * gets that room provisionally.
   *
   * @param viewers 0 if the place is booked already
   */
  private boolean hasBytesFor(
      AdmissionState place, int viewers, double more, double each, long nowUs) {
    if (leavesRoomForAFailover(viewers, more, each)) {
      return true;
    }
    if (place.priced) {
      return false;
    }
    if (place.ground == Ground.DISPLACED) {
      held.makeRoom(roster, limits.baseRate() - more);
      return held.baseRate + more
          <= (place.brought ? limits.rateWithTheLast(each) : limits.baseRate());
    }
    if (place.brought && fits(held.kept.baseRate() + more)) {
      place.provisionalUntilUs = nowUs + ProvisionalPlaces.GRACE_US;
      return true;
    }
    return false;
  }

  /** Whether it takes nobody for now, however many places it has. */
  boolean isOverworked() {
    return cpu.full()
        || (held.own() >= limits.places() + limits.reserve()
            && held.unserved >= Math.max(MIN_UNSERVED, limits.places() / 2));
  }

  /**
   * Whether its base layers crowd its rate, and many of its viewers are running short. Those ask
   * other sites for second copies, and the others' viewers ask this one. To send those would keep
   * all of them short for good. See journal/overload-loops.md.
   */
  boolean isBehind() {
    return held.baseRate > AMPLE_BASE_SHARE / Thresholds.MAX_BASE_SHARE * carriedBaseRate()
        && held.unserved >= MANY_UNSERVED * held.viewers;
  }

  /** The measure may be low, so it turns away nobody who has nowhere else to go. */
  private boolean hasAnotherSite(String viewer, double rate) {
    return watch.servedByWellSite(viewer)
        || (held.baseRate + rate > measuredRate * Thresholds.MAX_BASE_SHARE
            && watch.placesForDisplaced());
  }

  private double carriedBaseRate() {
    return Math.min(limits.baseRate(), measuredRate * Thresholds.MAX_BASE_SHARE);
  }

  /** Whether so many viewers, with this base rate in all, would be admitted as a last resort. */
  boolean hasPlaces(int viewers, double rate) {
    return !isOverworked()
        && leavesRoomForAFailover(viewers, rate, rate / viewers)
        && (viewers <= vacancies()
            || !watch.roomForNewcomers()
            || held.unconfirmed + viewers <= mostUnconfirmed());
  }

  /** Whether the machine would take such a viewer if it were empty. */
  boolean couldEverHold(double rate) {
    return rate <= limits.survivableRate(rate);
  }

  /** How many guests fit in all. */
  int guestLimit() {
    double more = Math.floor((baseRateForGuests() - held.guestsBaseRate) / usualBaseRate);
    return (int) Math.clamp(held.guests + more, 0, limits.places());
  }

  /** How many more newcomers fit. Guests take no places. */
  int vacancies() {
    long free = limits.places() - held.takenPlaces() + siblings.placesLent(limits.places());
    return Math.clamp(
        free, Integer.MIN_VALUE, parted || siblings.areUnknown() ? 0 : Integer.MAX_VALUE);
  }

  /** How many more displaced viewers fit. A troubled sibling's need no places. */
  int room() {
    if (cpu.full()) {
      return 0;
    }
    int byRate = (int) Math.floor((carriedBaseRate() - held.baseRate) / usualBaseRate);
    return watch.anyInTrouble(siblings.ids()) ? byRate : Math.min(reserveLeft(), byRate);
  }

  boolean overloaded() {
    return held.own() - siblings.freePlaces() > limits.places() + limits.reserve()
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
      case NETWORK -> held.baseRate + rate <= figure.bytesPerSecond() * Thresholds.MAX_BASE_SHARE;
    };
  }

  /** Only viewers from a machine in trouble use it up. */
  private int reserveLeft() {
    return limits.places() + limits.reserve() - held.own() + held.stranded + held.unconfirmed;
  }

  /** A crash shows in the reports later than its first viewers come. */
  private boolean mayBeOfALostSibling(Ground ground) {
    int ofOneSibling = Math.ceilDiv(limits.places() + limits.reserve(), siblings.ids().size());
    return ground != Ground.UNCONFIRMED || held.unconfirmed < mostUnconfirmed() + ofOneSibling;
  }

  private boolean hasReserveFor(Ground ground) {
    return reserveLeft() > (ground == Ground.DISPLACED ? 0 : held.stranded + held.unconfirmed);
  }

  private long mostUnconfirmed() {
    double spare = limits.baseRate() / Thresholds.MAX_BASE_SHARE / usualBaseRate - limits.places();
    long plausible = Math.ceilDiv(watch.unprovenCapacity(), siblings.machinesInTouch());
    return Math.max(Math.max(1, (long) Math.ceil(spare * UNCONFIRMED_SHARE)), plausible);
  }

  private double baseRateForGuests() {
    double own =
        held.bookedRate()
            - held.guestsBaseRate
            + Math.max(0, limits.places() - held.takenPlaces()) * usualBaseRate;
    return Math.min(rateBesideSiblings(usualBaseRate), limits.baseRate() - reserveRate()) - own;
  }

  private boolean hasVacancies(int viewers, double rate) {
    return viewers <= vacancies() && leavesRoomForAFailover(viewers, rate, rate / viewers);
  }

  private boolean fits(double rate) {
    return held.baseRate + rate <= limits.baseRate();
  }

  /**
   * The last of the rate is kept for one failure: a sibling's, or another site's. The second never
   * keeps a viewer from one of the machine's own places.
   */
  private boolean leavesRoomForAFailover(int viewers, double more, double each) {
    double rate = held.bookedRate() + more;
    return rate <= rateBesideSiblings(each)
        && (viewers <= vacancies()
            || rate + (watch.anyOtherSite() ? reserveRate() : 0) <= limits.baseRate());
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
        siblings.anyIsAway() ? limits.rateBeside(siblings.rateOfThoseAway(), each) : survivable;
    return siblings.areUnknown() ? 0 : most - siblings.excessRate(survivable);
  }
}
