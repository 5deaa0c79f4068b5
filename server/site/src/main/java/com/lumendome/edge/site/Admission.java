package com.lumendome.edge.site;

import static com.lumendome.edge.site.link.LinkShare.MAX_BASE_SHARE;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.edge.site.link.LinkShare;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.load.CpuGovernor;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.session.AdmissionState;
import com.lumendome.edge.site.session.AdmissionState.Ground;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whom a site takes. Past its capacity, the need that a viewer states counts only as far as the
 * neighbors' own reports bear it out. See journal/viewers-claims.md.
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

  /** A displaced viewer's old seat takes several times as long to lapse. */
  private static final long REVIEW_EVERY_US = 250_000;

  /** To count more viewers takes over a millisecond, and somebody leaves them in most ticks. */
  private static final int MOST_RECOUNTED = 5_000;

  /** So a few of their places may stay booked until the next review. */
  private static final int UNCOUNTED_ONE_IN = 200;

  /** By then a machine has the reports that its siblings sent after it admitted a viewer. */
  private static final long CONTEST_US = 2 * LinkBudget.TICK_US;

  private final String self;
  private final Roster roster;
  private final NeighborWatch watch;
  private final Capacity figure;
  private final CpuGovernor cpu;
  private final ShardRunner runner;
  private final double usualBaseRate;
  private final RecentGrowth growth = new RecentGrowth();
  private int capacity;
  private int reserve;
  private int maxUnconfirmed;
  private double maxBaseRate;

  /** A site's machines admit against its one capacity, so the others' viewers count here too. */
  private int elsewhere;

  private SiblingPlaces.Count atSiblings = SiblingPlaces.Count.NONE;

  /** It has no lease, so a silent sibling may have one, and be giving all the free room away. */
  private boolean parted;

  /** The part of {@link #maxBaseRate} that silent siblings may be using. A failover may take it. */
  private double unheardBaseRate;

  private int machines;

  private int residents;
  private int displaced;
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
      Capacity figure,
      CpuGovernor cpu,
      ShardRunner runner) {
    self = config.id();
    this.runner = runner;
    this.figure = figure;
    this.cpu = cpu;
    this.roster = roster;
    this.watch = watch;
    usualBaseRate = BaseRates.nominal(config.usualShow());
    resize(LinkShare.whole(config.wireBytesPerSecond(), config.capacity()), atSiblings);
  }

  /** Call it at each tick. */
  void resize(LinkShare share, SiblingPlaces.Count places) {
    growth.tick(roster.size() - guests, baseRate);
    double link = share.link() * LinkBudget.PAYLOAD_SHARE;
    capacity = share.capacity();
    machines = share.machines();
    elsewhere = share.elsewhere().viewers();
    reserve = (int) Math.round(capacity * SiteSpec.FAILOVER_RESERVE);
    maxBaseRate = link * MAX_BASE_SHARE - share.elsewhere().baseBytesPerSecond();
    atSiblings = places;
    parted = !share.leased() && !share.silentFloors().isEmpty();
    double beyondSlice = maxBaseRate - share.slice() * LinkBudget.PAYLOAD_SHARE * MAX_BASE_SHARE;
    unheardBaseRate = Math.max(places.beyondFloors(), parted ? beyondSlice : 0);
    double spare = link / usualBaseRate - capacity;
    maxUnconfirmed = Math.max(1, (int) Math.ceil(spare * UNCONFIRMED_SHARE / machines));
  }

  /**
   * Viewers who are about to leave for a sibling of 0.6.0 must not take up their own room there.
   */
  LinkDemand demandAt(double price, boolean losingThem, Stream<Session> keptFor) {
    DoubleSummaryStatistics keptRates =
        keptFor.mapToDouble(it -> it.place().baseBytesPerSecond).summaryStatistics();
    return new LinkDemand(
        losingThem ? 0 : Math.max(0, roster.size() - guests) + (int) keptRates.getCount(),
        Math.max(0, baseRate) + keptRates.getSum(),
        price);
  }

  /**
   * Null if the viewer is refused. It may dismiss unconfirmed viewers to make room.
   *
   * @param rate of the base layer of the viewer's show
   */
  @Nullable AdmissionState admit(
      Session session, Need need, double rate, boolean draining, long nowUs) {
    if (isOverworked()) {
      return null;
    }
    AdmissionState place = place(session.viewer, need, rate, draining, nowUs);
    unserved += place != null && isUnserved(session, place, nowUs) ? 1 : 0;
    return place;
  }

  /**
   * Gives a viewer the place that the site holds for it, on its old ground. It needs no vacancy,
   * but only room beside the base layers in use, which a failover or a silent machine may have
   * taken.
   *
   * @param moves whether it leaves an idle connection at a sibling, as others may with it. To
   *     anybody else those are no room, since their viewers may play on
   */
  boolean readmit(AdmissionState held, boolean moves) {
    double rate = held.baseBytesPerSecond;
    double theirs = Math.min(siblingsTurns(rate), atSiblings.unheard().baseRate());
    double unused = (moves ? atSiblings.idle() : atSiblings.kept()).baseRate();
    if (isOverworked() || !fits(rate + theirs - unused)) {
      return false;
    }
    book(held);
    return true;
  }

  /** Where there is no room, a failover makes its own. */
  boolean siblingsMayHaveTakenRoom(double rate) {
    return fits(rate) && !fits(rate + siblingsTurns(rate));
  }

  private double siblingsTurns(double rate) {
    return siblingsTurns(growth.ofBaseRate(baseRate), rate);
  }

  /**
   * What the siblings may have taken before this machine's next turn. The machines deal the free
   * room out by their ids, so together they take no more than there is, even before they hear of
   * each other's viewers.
   */
  private double siblingsTurns(double ownGrowth, double each) {
    return machines == 1 ? 0 : (machines - 1) * ownGrowth + watch.siblingsBefore(self) * each;
  }

  /** Whether it takes nobody for now, however many places it has. */
  boolean isOverworked() {
    return cpu.full()
        || (others() >= capacity + reserve && unserved >= Math.max(MIN_UNSERVED, capacity / 2));
  }

  /** Whether so many viewers, with this base rate in all, would be admitted as a last resort. */
  boolean hasPlaces(int viewers, double rate) {
    return !isOverworked()
        && (hasVacancies(viewers, rate)
            || (fitsBesideReserve(rate)
                && (!watch.roomForNewcomers() || unconfirmed + viewers <= mostUnconfirmed())));
  }

  /** Whether viewers may be waiting at another machine of the site. */
  boolean isFullWithSiblings() {
    return machines > 1 && !hasPlaces(1, usualBaseRate);
  }

  private long mostUnconfirmed() {
    return Math.max(maxUnconfirmed, watch.unprovenCapacity() - atSiblings.unconfirmed());
  }

  private @Nullable AdmissionState place(
      String viewer, Need need, double rate, boolean draining, long nowUs) {
    if (!draining && hasVacancies(1, rate) && !(parted && need == Need.NEWCOMER)) {
      AdmissionState place = new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs);
      if (need == Need.NEWCOMER
          && ownRoom() <= siblingsTurns(growth.ofViewers(roster.size() - guests), 1)) {
        place.contestUntil(nowUs + CONTEST_US);
      }
      return book(place);
    }
    if (need == Need.NEWCOMER
        || (draining && (need == Need.DISPLACED || watch.servedByDrainingSite(viewer)))) {
      return null;
    }
    List<String> lateSites = watch.lateSitesOf(viewer);
    Ground ground = groundOf(lateSites, !watch.roomForNewcomers());
    boolean lastResort = need == Need.LAST_RESORT;
    boolean inReserve = others() < capacity + reserve;
    boolean admitted =
        switch (ground) {
          case RESIDENT, DISPLACED -> (lastResort || room() > 0) && makeRoom(rate);
          case GUEST -> false;
          case STRANDED -> (lastResort || inReserve) && fitsBesideReserve(rate);
          // A crash shows in the reports a little later than its first viewers come.
          case UNCONFIRMED ->
              (lastResort || (inReserve && !lateSites.isEmpty()))
                  && unconfirmed < mostUnconfirmed()
                  && fitsBesideReserve(rate);
        };
    return admitted ? book(new AdmissionState(ground, lateSites, rate, nowUs)) : null;
  }

  /** Null if its base layer would reach into the room for the site's own viewers or a failover. */
  @Nullable AdmissionState admitGuest(double rate, long nowUs) {
    return guestsBaseRate + rate <= baseRateForGuests()
        ? book(new AdmissionState(Ground.GUEST, List.of(), rate, nowUs))
        : null;
  }

  /** For one of the site's own viewers that steering moves. For a moment it is counted twice. */
  @Nullable AdmissionState admitFromSibling(double rate, long nowUs) {
    return !isOverworked() && !overloaded() && fits(rate)
        ? book(new AdmissionState(Ground.RESIDENT, List.of(), rate, nowUs))
        : null;
  }

  /** How many guests fit in all. */
  int guestLimit() {
    double more = Math.floor((baseRateForGuests() - guestsBaseRate) / usualBaseRate);
    return (int) Math.clamp(guests + more, 0, Math.ceilDiv(capacity, machines));
  }

  /** How many more newcomers fit. Guests count against none of the site's limits. */
  int ownRoom() {
    return capacity - others() - atSiblings.unheard().viewers();
  }

  /**
   * Call it before a welcome, with a better figure for the base layer. False if that does not fit,
   * or a sibling has given the place away.
   */
  boolean confirm(AdmissionState place, double rate) {
    double more = rate - place.baseBytesPerSecond;
    if ((more > 0 && !fits(more)) || (!place.isFirm() && ownRoom() < 0)) {
      return false;
    }
    place.makeFirm();
    baseRate += more;
    place.baseBytesPerSecond = rate;
    return true;
  }

  /**
   * Counts the places anew if somebody has left, or it is time, and moves each to its best ground.
   */
  void review(long nowUs) {
    int uncounted =
        Math.abs(residents + displaced + stranded + unconfirmed + guests - roster.size());
    int tolerated = roster.size() > MOST_RECOUNTED ? roster.size() / UNCOUNTED_ONE_IN : 0;
    if (nowUs < reviewAtUs && uncounted <= tolerated) {
      return;
    }
    reviewAtUs = nowUs + REVIEW_EVERY_US;
    boolean nowhereElse = !watch.roomForNewcomers();
    List<Count> counts = runner.inParts(roster.sessions(), part -> Count.of(part, nowUs));
    residents = counts.stream().mapToInt(Count::residents).sum();
    displaced = 0;
    stranded = 0;
    unconfirmed = 0;
    guests = 0;
    unserved = counts.stream().mapToInt(Count::unserved).sum();
    guestsBaseRate = 0;
    baseRate = counts.stream().mapToDouble(Count::residentsBaseRate).sum();
    int vacancies = capacity - elsewhere - residents;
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

  /** How many more displaced viewers fit before overload. No other kind uses this room up. */
  int room() {
    if (cpu.full()) {
      return 0;
    }
    int byCount =
        capacity + reserve - elsewhere - residents - displaced + atSiblings.idle().viewers();
    double free = maxBaseRate - baseRate + atSiblings.idle().baseRate();
    return (int) Math.min(byCount, Math.floor(free / usualBaseRate));
  }

  boolean overloaded() {
    return others() - atSiblings.idle().viewers() > capacity + reserve;
  }

  Offer offer() {
    return new Offer(
        roomOffered(), Math.ceilDiv(room(), machines), Math.ceilDiv(capacity, machines));
  }

  private Room roomOffered() {
    if (cpu.full() || !fits(usualBaseRate)) {
      return Room.NOBODY;
    }
    return ownRoom() > 0 && spares(usualBaseRate) ? Room.NEWCOMERS : Room.DISPLACED;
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
    baseRate += place.baseBytesPerSecond;
    residents += place.ground == Ground.RESIDENT ? 1 : 0;
    displaced += place.ground == Ground.DISPLACED ? 1 : 0;
    stranded += place.ground == Ground.STRANDED ? 1 : 0;
    unconfirmed += place.ground == Ground.UNCONFIRMED ? 1 : 0;
    guests += place.ground == Ground.GUEST ? 1 : 0;
    guestsBaseRate += place.ground == Ground.GUEST ? place.baseBytesPerSecond : 0;
    place.baseOnly =
        place.ground == Ground.UNCONFIRMED
            && unconfirmed > Math.ceil(capacity * UNCONFIRMED_SHARP_SHARE / machines);
    return place;
  }

  /** The viewers that are not guests. It is low by those that left since the last review. */
  private int others() {
    return elsewhere + roster.size() - guests;
  }

  private double baseRateForGuests() {
    double own = baseRate - guestsBaseRate + Math.max(0, capacity - others()) * usualBaseRate;
    return maxBaseRate - own - reserve * usualBaseRate;
  }

  /**
   * Whether the site can afford one more newcomer at present. One that is short of CPU may be
   * turning its own away, and two such sites must not send them to each other.
   */
  private boolean spares(double rate) {
    return switch (figure.limit()) {
      case LINK, SOURCES -> true;
      case CPU -> false;
      case NETWORK -> baseRate + rate <= figure.bytesPerSecond() * MAX_BASE_SHARE;
    };
  }

  private boolean hasVacancies(int viewers, double rate) {
    return viewers <= ownRoom() && fits(rate + unheardBaseRate);
  }

  private boolean fits(double rate) {
    return baseRate + rate <= maxBaseRate;
  }

  /** The last of the link is kept for a failover, if there is a site that could fail. */
  private boolean fitsBesideReserve(double rate) {
    return fits(rate + unheardBaseRate + (watch.any() ? reserve * usualBaseRate : 0));
  }

  private boolean makeRoom(double rate) {
    if (!fits(rate) && unconfirmed > 0) {
      for (Session session : roster.sessions().reversed()) {
        if (!fits(rate) && session.place().ground == Ground.UNCONFIRMED) {
          unconfirmed--;
          baseRate -= session.place().baseBytesPerSecond;
          roster.dismiss(session, Goodbye.of(Reason.FULL, "a failover needs this viewer's place"));
        }
      }
    }
    return fits(rate);
  }
}
