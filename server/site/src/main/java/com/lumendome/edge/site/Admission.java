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

  /** Long enough for the siblings to have told of their own last step. */
  private static final long SETTLE_EVERY_US = 250_000;

  private final Occupancy held;
  private final NeighborWatch watch;
  private final SiblingLoads siblings;
  private final Capacity figure;
  private final CpuGovernor cpu;
  private final double usualBaseRate;
  private Thresholds limits = Thresholds.of(MachineShare.NONE);

  /** It is cut off, so its viewers leave for a sibling that cannot tell it so. */
  private boolean parted;

  /** It has admitted viewers without ever having heard what a sibling holds, which may be alive. */
  private boolean unsettled;

  private long settleAtUs = Long.MIN_VALUE;

  /** In message bytes a second. It is infinite while the network has not lately been full. */
  private double measuredRate = Double.POSITIVE_INFINITY;

  Admission(
      SiteConfig config,
      Roster roster,
      NeighborWatch watch,
      SiblingLoads siblings,
      Capacity figure,
      CpuGovernor cpu,
      ShardRunner runner) {
    this.figure = figure;
    this.cpu = cpu;
    held = new Occupancy(roster, watch, runner);
    this.watch = watch;
    this.siblings = siblings;
    usualBaseRate = BaseRates.nominal(config.usualShow());
  }

  void resize(MachineShare share) {
    limits = Thresholds.of(share);
    held.resize(share.places());
  }

  /**
   * Call it at each tick.
   *
   * @param carriedBytesPerSecond what the network is found to carry, whatever the link is said to
   *     be
   */
  void review(boolean registrarsAnswer, double carriedBytesPerSecond, long nowUs) {
    parted = siblings.mayBeCutOff(registrarsAnswer);
    measuredRate = carriedBytesPerSecond;
    held.review(siblings.freePlaces(), nowUs);
    if (unsettled && !parted && nowUs >= settleAtUs) {
      settle(nowUs);
    }
  }

  /**
   * Gives back what the site could not carry after losing a machine. Siblings may be doing the
   * same, so each step gives back only this machine's part of that.
   */
  private void settle(long nowUs) {
    double excess = held.baseRate + siblings.baseRate() - limits.carriedByTheRest();
    unsettled = excess > 0 && held.viewers() > 0;
    settleAtUs = nowUs + SETTLE_EVERY_US;
    held.shed(held.baseRate - excess / siblings.machinesInTouch());
  }

  boolean isParted() {
    return parted;
  }

  /** Tells the siblings how full this machine is, with so many places kept for absent viewers. */
  void tellSiblings(int keptPlaces, double keptRate) {
    siblings.tell(limits.places() - held.own() - keptPlaces, Math.max(0, held.baseRate + keptRate));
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
    unsettled |= place != null && parted && siblings.anyWasNeverHeard();
    return place == null ? null : held.book(session, place, nowUs);
  }

  private @Nullable AdmissionState place(
      String viewer, Need need, double rate, boolean draining, long nowUs) {
    if (!draining && hasVacancies(1, rate)) {
      return new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs);
    }
    if (draining && (need != Need.LAST_RESORT || watch.servedByDrainingSite(viewer))) {
      return null;
    }
    List<String> lateSites = watch.lateSitesOf(viewer);
    Ground ground = held.groundOf(lateSites, !watch.roomForNewcomers());
    boolean admitted;
    // One whom a sibling has just had adds nothing to the site.
    if (lateSites.stream().anyMatch(siblings.ids()::contains)) {
      admitted =
          need == Need.NEWCOMER
              ? held.own() < limits.places() && fits(rate)
              : mayBeOfALostSibling(ground) && makeRoom(rate);
    } else if (need == Need.NEWCOMER || (need == Need.DISPLACED && !hasReserveFor(ground))) {
      admitted = false;
    } else if (ground == Ground.DISPLACED) {
      admitted = makeRoom(rate);
    } else {
      admitted =
          fitsBesideReserve(rate, rate)
              && (ground == Ground.STRANDED
                  || (held.unconfirmed < mostUnconfirmed()
                      && (need == Need.LAST_RESORT || !lateSites.isEmpty())));
    }
    return admitted ? new AdmissionState(ground, lateSites, rate, nowUs) : null;
  }

  /** Gives a viewer the place that was kept for it, unless a failover has taken the room. */
  boolean readmit(AdmissionState kept) {
    if (isOverworked() || !fits(kept.baseBytesPerSecond)) {
      return false;
    }
    held.book(kept);
    return true;
  }

  /** Null if its base layer would reach into the room for the site's own viewers or a failover. */
  @Nullable AdmissionState admitGuest(double rate, long nowUs) {
    return held.guestsBaseRate + rate <= baseRateForGuests()
        ? held.book(new AdmissionState(Ground.GUEST, List.of(), rate, nowUs))
        : null;
  }

  /** For one of the site's own viewers that steering moves. */
  @Nullable AdmissionState admitFromSibling(double rate, long nowUs) {
    return !isOverworked() && reserveLeft() > 0 && fits(rate)
        ? held.book(new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs))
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
    held.baseRate += more;
    place.baseBytesPerSecond = rate;
    return true;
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
        && held.unserved >= MANY_UNSERVED * held.viewers();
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
        && (hasVacancies(viewers, rate)
            || (fitsBesideReserve(rate, each(viewers, rate))
                && (!watch.roomForNewcomers() || held.unconfirmed + viewers <= mostUnconfirmed())));
  }

  /** How many guests fit in all. */
  int guestLimit() {
    double more = Math.floor((baseRateForGuests() - held.guestsBaseRate) / usualBaseRate);
    return (int) Math.clamp(held.guests + more, 0, limits.places());
  }

  /** How many more newcomers fit. Guests take no places. */
  int vacancies() {
    long free = limits.places() - held.own() - siblings.excessViewers();
    return Math.clamp(
        free, Integer.MIN_VALUE, parted || siblings.areUnknown() ? 0 : limits.places());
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
        held.baseRate
            - held.guestsBaseRate
            + Math.max(0, limits.places() - held.own()) * usualBaseRate;
    return Math.min(rateBesideSiblings(usualBaseRate), limits.baseRate() - reserveRate()) - own;
  }

  private boolean hasVacancies(int viewers, double rate) {
    return viewers <= vacancies() && fitsBesideSibling(rate, each(viewers, rate));
  }

  private boolean fits(double rate) {
    return held.baseRate + rate <= limits.baseRate();
  }

  private double each(int viewers, double rate) {
    return viewers == 0 ? usualBaseRate : rate / viewers;
  }

  private boolean fitsBesideSibling(double rate, double each) {
    return held.baseRate + rate <= rateBesideSiblings(each);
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
    held.makeRoom(limits.baseRate() - rate);
    return fits(rate);
  }
}
