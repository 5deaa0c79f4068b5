package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Lease;
import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.edge.site.link.LinkShare;
import com.lumendome.edge.site.link.LinkSupply;
import com.lumendome.machine.Peers;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;

/**
 * One machine's share of its site's link. The machine that has the link's seat is the keeper, and
 * leases slices to all, itself too. Without a lease, a machine sends only the base layer, within
 * its floor. A site of one machine does the same, and its floor is the whole link.
 */
public final class LinkLease implements LinkSupply {
  /** A site of one machine gives the registrars so long to say that its file is out of date. */
  private static final long OBJECTION_US = 250_000;

  /** Machines that start together hear each other within this time, so that only one claims. */
  private static final long GREETING_US = 100_000;

  private final String self;
  private final long incarnation;
  private final Peers peers;
  private final long leaseUs;
  private final SeatKeeper seats;
  private final LinkSeat seat;
  private final Siblings siblings;
  private final SliceHolder holder;
  private final SliceLedger ledger;
  private final SliceTargets targets = new SliceTargets();
  private LinkTerms terms;
  private long startUs = Long.MAX_VALUE;
  private Predicate<String> mayLackThisFile = _ -> false;
  private boolean ousted;

  /** Whether it has had siblings since it last kept the link alone. */
  private volatile boolean shared;

  private long leasedAtUs;

  /** Takes the incarnation of the machine's site. */
  public LinkLease(
      String self, long incarnation, LinkTerms terms, SeatMap map, Peers peers, long nowUs) {
    this.self = self;
    // Registrars then answer its claim apart from the viewers' seats.
    this.incarnation = ~incarnation;
    this.terms = terms;
    this.peers = peers;
    leaseUs = map.leaseUs();
    leasedAtUs = nowUs;
    seats = new SeatKeeper(self, this.incarnation, map, peers, nowUs);
    seat = new LinkSeat(self, seats, leaseUs);
    siblings = new Siblings(self, terms, nowUs);
    holder = new SliceHolder(this.incarnation);
    ledger = new SliceLedger(this.incarnation);
  }

  /** Takes up an edit of the cluster file. */
  public void follow(LinkTerms edited) {
    terms = edited;
    siblings.follow(edited);
    // A new sibling may start once this machine has the edit, even if no keeper reaches this one.
    holder.presumeFloor(Math.min(holder.floor(), edited.floor()));
  }

  /**
   * Names the machines that may be running on a file from before this one was added. Their floors
   * may fill the link, so this one takes no floor by itself while one of them is silent.
   */
  public void waitFor(Predicate<String> machines) {
    mayLackThisFile = machines;
  }

  /** Says that an earlier life of this machine {@link #mayBeShared may have shared} the link. */
  public void presumeShared() {
    shared = true;
  }

  /**
   * If so, a file that gives it the whole link may be old, and only the registrars can tell. Any
   * thread may ask.
   */
  public boolean mayBeShared() {
    return shared;
  }

  /**
   * The most of the link that a sibling can have as its floor, by all files since this machine last
   * heard them all. Any thread may ask.
   */
  public double largestFloorShare() {
    return siblings.largestShare();
  }

  /** Takes the {@link #largestFloorShare} of an earlier life, before the first tick. */
  public void presumeLargestFloorShare(double share) {
    siblings.presumeLargestShare(share);
  }

  private List<String> silent() {
    List<String> silent = new ArrayList<>(terms.machines().without(self));
    silent.removeAll(siblings.heard().keySet());
    return silent;
  }

  /** Takes the share of the last tick. */
  public LinkStatus status(LinkShare share, long nowUs) {
    return new LinkStatus(
        terms.machines().site(),
        terms.machines().count(),
        share.slice() / terms.link(),
        share.leased(),
        hasFloor(),
        isKeeper(nowUs),
        silent());
  }

  private boolean hasFloor() {
    return holder.floor() > 0;
  }

  private boolean isKeeper(long nowUs) {
    return seat.leftUs(nowUs) > 0;
  }

  @Override
  public boolean takes(String from, byte[] message, long nowUs) {
    if (!SliceCodec.handles(message)) {
      seats.receive(from, message, nowUs);
      return false;
    }
    switch (SliceCodec.decode(message)) {
      case Report report -> {
        if (siblings.take(from, report)) {
          ledger.note(from, report);
        }
      }
      case Lease lease -> holder.offer(lease, nowUs);
      case null -> {}
    }
    return true;
  }

  @Override
  public LinkShare shareFor(long fromUs, long untilUs, LinkDemand demand, long nowUs) {
    startUs = Math.min(startUs, nowUs);
    siblings.tick(nowUs);
    holder.startTick(fromUs, terms.floor());
    seat.setEligible(hasFloor() || silent().stream().noneMatch(mayLackThisFile));
    shared = !terms.alone() || (shared && !isKeeper(nowUs));
    if (terms.alone()) {
      presumeWholeLink(nowUs);
    }
    Map<String, Report> heard = siblings.heard();
    // Only what is known is reported: a guess would go round the others for ever.
    Map<String, Double> known = siblings.floors(holder.floor());
    Map<String, Double> floors = siblings.withRoomForTheUnheard(known);
    // What an earlier life of this machine has lent is still in use until then.
    if (terms.alone() || nowUs - startUs >= SliceHolder.LENDING_US) {
      if (terms.alone() || nowUs - startUs >= SliceHolder.LENDING_US + GREETING_US) {
        seat.contend(terms.machines(), heard, hasFloor(), nowUs);
      }
      Map<String, Report> all = new TreeMap<>(heard);
      all.put(self, report(demand, known, nowUs));
      keep(all, floors, nowUs);
    }
    seats.tick(nowUs);
    boolean leased = holder.mayGrant(untilUs);
    leasedAtUs = leased ? nowUs : leasedAtUs;
    Map<String, Double> silentFloors = new TreeMap<>(floors);
    silentFloors.keySet().retainAll(silent());
    return new LinkShare(
        Math.min(terms.link(), holder.rate(fromUs, untilUs)),
        leased,
        hasFloor() ? sharedRate(heard, floors, nowUs - leasedAtUs <= leaseUs) : 0,
        terms.capacity(),
        1 + heard.size(),
        new LinkDemand(
            heard.values().stream().mapToInt(it -> it.demand().viewers()).sum(),
            heard.values().stream().mapToDouble(it -> it.demand().baseBytesPerSecond()).sum(),
            0),
        silentFloors);
  }

  private void presumeWholeLink(long nowUs) {
    ousted = seat.isOutrankedBySharers() || (ousted && !isKeeper(nowUs));
    if (seats.firstGroupAnswers(nowUs) || nowUs - startUs >= OBJECTION_US) {
      holder.presumeFloor(ousted ? 0 : shared ? holder.floor() : terms.link());
    }
  }

  private Report report(LinkDemand demand, Map<String, Double> floors, long nowUs) {
    Map<String, Double> listed = new TreeMap<>(floors);
    listed.keySet().retainAll(terms.machines().ids());
    Report own =
        new Report(
            incarnation,
            nowUs,
            holder.holding(nowUs),
            seat.candidacy(nowUs),
            demand,
            terms.link(),
            listed,
            terms.floorShare());
    if (!terms.alone()) {
      byte[] bytes = SliceCodec.encode(own);
      terms.machines().without(self).forEach(id -> peers.send(id, bytes));
    }
    ledger.note(self, own);
    return own;
  }

  /** Leases slices to the machines that are in touch, if this one is the keeper. */
  private void keep(Map<String, Report> all, Map<String, Double> floors, long nowUs) {
    ledger.forgetEnded(nowUs);
    boolean seated = isKeeper(nowUs);
    if (!seated && !poolsFloors(all)) {
      return;
    }
    long lifeUs = seated ? seat.leftUs(nowUs) : leaseUs;
    // While every machine obeys this one alone, it does not matter who has the seat.
    boolean unrivalled =
        seated || floors.keySet().stream().allMatch(id -> ledger.isBound(id, nowUs + lifeUs));
    double room = roomForAFloor(siblings.link(), all.keySet(), floors);
    double formerRoom = roomForAFloor(siblings.linkOfTheSilent(), all.keySet(), floors);
    // The floors fit the link that a silent machine knows. If a lower one has no room for the base
    // layers beside that machine's floor, the others go on as if they had no seat.
    boolean cramped = room < Math.min(siblings.floor(), formerRoom) && outgrow(all, room);
    boolean granting = seated && !cramped;
    ToDoubleBiFunction<String, Report> floorOf =
        (id, it) ->
            Math.min(
                siblings.mostFloor(id, it.holding().floor()),
                Math.max(cramped ? formerRoom : room, seated ? 0 : it.holding().floor()));
    double total = unrivalled && !cramped ? siblings.link() : pool(all, floors, floorOf);
    double spare = total - ledger.usedBeside(all.keySet(), floors, nowUs, nowUs + lifeUs);
    Map<String, LinkDemand> demands = new TreeMap<>();
    all.forEach((id, report) -> demands.put(id, report.demand()));
    Map<String, Double> wanted =
        targets.divide(Math.max(0, spare), siblings.floor() * terms.idleShare(), demands);
    all.forEach(
        (id, report) -> {
          if (!ledger.hasAnswered(id, report)) {
            double free = total - ledger.usedBeside(List.of(id), floors, nowUs, nowUs + lifeUs);
            double rate = Math.clamp(free, 0, wanted.getOrDefault(id, 0.0));
            issue(
                id,
                new Lease(
                    incarnation,
                    report.incarnation(),
                    nowUs,
                    report.sentUs(),
                    lifeUs,
                    rate,
                    floorOf.applyAsDouble(id, report),
                    granting),
                nowUs);
          }
        });
  }

  /**
   * A silent machine may have a larger floor from before an edit, and all must fit the link. Only a
   * seated keeper takes a floor away for that.
   */
  private static double roomForAFloor(
      double link, Set<String> inTouch, Map<String, Double> floors) {
    double silent =
        floors.entrySet().stream()
            .filter(it -> !inTouch.contains(it.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    return Math.max(0, link - silent) / inTouch.size();
  }

  /** Whether the base layers of these machines need more than this rate for each. */
  private static boolean outgrow(Map<String, Report> all, double rate) {
    return all.values().stream().mapToDouble(it -> it.demand().baseBytesPerSecond()).sum()
        > all.size() * rate * LinkBudget.PAYLOAD_SHARE;
  }

  private void issue(String machine, Lease lease, long nowUs) {
    ledger.issued(machine, lease);
    if (machine.equals(self)) {
      holder.offer(lease, nowUs);
    } else {
      peers.send(machine, SliceCodec.encode(lease));
    }
  }

  /**
   * Where none of them reaches the registrars, the first machine shares their floors out by demand.
   * If it has none itself, its file may be old, so it must hear every machine that the file lists.
   */
  private boolean poolsFloors(Map<String, Report> all) {
    return !terms.alone()
        && (hasFloor() || all.size() == terms.machines().count())
        && all.entrySet().stream()
            .noneMatch(
                it ->
                    it.getValue().candidacy().reachesRegistrars()
                        || it.getValue().candidacy().keeperRank() > 0
                        || seat.goesFirst(it, hasFloor()));
  }

  /** A lender adds the floor that it really has, which is what any other keeper sets aside. */
  private static double pool(
      Map<String, Report> all,
      Map<String, Double> floors,
      ToDoubleBiFunction<String, Report> floorOf) {
    double sum = 0;
    for (Map.Entry<String, Double> floor : floors.entrySet()) {
      Report report = all.get(floor.getKey());
      if (report == null) {
        sum += floor.getValue();
      } else {
        sum +=
            report.holding().lends()
                ? report.holding().floor()
                : floorOf.applyAsDouble(floor.getKey(), report);
      }
    }
    return sum;
  }

  /**
   * What the machines that are in touch have together: all but the others' floors, or their own.
   */
  private double sharedRate(Map<String, Report> heard, Map<String, Double> floors, boolean leased) {
    double inTouch = 0;
    double silent = 0;
    for (Map.Entry<String, Double> floor : floors.entrySet()) {
      if (floor.getKey().equals(self) || heard.containsKey(floor.getKey())) {
        inTouch += floor.getValue();
      } else {
        silent += floor.getValue();
      }
    }
    return leased ? Math.max(0, siblings.link() - silent) : Math.min(siblings.link(), inTouch);
  }
}
