package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Candidacy;
import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.node.config.SiteMachines;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One machine's claim to the link's seat, whose holder is the keeper. Who claims when decides only
 * how soon there is a keeper: the registrars see to it that there are never two.
 *
 * <p>The seat is held under the site's id and under that of each of its machines. So two files that
 * have any of those in common never give two keepers, whatever else they say.
 */
final class LinkSeat {
  /**
   * A machine that has no floor yet claims with rank 0, so it cannot unseat one that still has the
   * link to itself. That one in turn cannot unseat machines that share the link already.
   */
  private static final long ALONE = 1;

  private static final long SHARING = 2;

  /**
   * A keeper is outranked once it has been silent for this part of a lease. Its seat may lapse at
   * three quarters, so a shorter pause costs nothing, and a crash is followed no later.
   */
  private static final double PATIENCE = 0.7;

  /**
   * When the registrars return, every machine has said so within this time. Only one must claim.
   */
  private static final long RETURN_US = 200_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final String self;
  private final SeatKeeper seats;
  private final long leaseUs;
  private final Map<String, Seat> claims = new TreeMap<>();
  private final Set<String> names = new TreeSet<>();
  private boolean eligible = true;
  private boolean deferring;
  private long rank;
  private long keeperRank;
  private long lastKeeperRank = SHARING;
  private long unreachedAtUs = LONG_AGO;
  private long defersUntilUs = LONG_AGO;
  private long insistsUntilUs = LONG_AGO;

  /** It outlasts an edit that adds a name, so that the others leave it time to claim that too. */
  private long seatedUntilUs = LONG_AGO;

  LinkSeat(String self, SeatKeeper seats, long leaseUs) {
    this.self = self;
    this.seats = seats;
    this.leaseUs = leaseUs;
  }

  /** One that is not eligible claims nothing, and keeps no other from claiming. */
  void setEligible(boolean eligible) {
    this.eligible = eligible;
  }

  /** Claims the seat or gives the claim up, as the other machines' reports demand. */
  void contend(SiteMachines machines, Map<String, Report> heard, boolean hasFloor, long nowUs) {
    keeperRank = 0;
    unreachedAtUs = seats.firstGroupAnswers(nowUs) ? unreachedAtUs : nowUs;
    boolean early = nowUs - unreachedAtUs < RETURN_US;
    boolean vacant = true;
    for (Map.Entry<String, Report> other : heard.entrySet()) {
      Candidacy theirs = other.getValue().candidacy();
      keeperRank = Math.max(keeperRank, theirs.seated() ? theirs.keeperRank() : 0);
      vacant &=
          theirs.keeperRank() == 0
              && !((early || theirs.reachesRegistrars()) && goesFirst(other, hasFloor));
    }
    lastKeeperRank = Math.max(lastKeeperRank, keeperRank);
    seatedUntilUs = Math.max(seatedUntilUs, nowUs + leftUs(nowUs));
    challenge(vacant, nowUs);
    // One that hears few of the others must not unseat a keeper whom the rest still hear.
    boolean outranks = !deferring && 2 * (heard.size() + 1) >= machines.count();
    long sharing = outranks ? lastKeeperRank + 1 : SHARING;
    rank = machines.count() == 1 ? ALONE : hasFloor ? sharing : 0;
    names.clear();
    if ((vacant && eligible) || isCommitted(nowUs)) {
      names.add(machines.site());
      names.addAll(machines.ids());
    }
    claimNames(machines.site(), nowUs);
  }

  /**
   * Once it outranks a keeper, it goes through with that. The registrars would remember a dropped
   * claim, and seat nobody for a lease.
   */
  private void challenge(boolean vacant, long nowUs) {
    if (keeperRank > 0) {
      defersUntilUs = nowUs + (long) (PATIENCE * leaseUs) - Siblings.SILENT_US;
      insistsUntilUs = keeperRank < rank ? insistsUntilUs : LONG_AGO;
    }
    if (deferring && vacant && nowUs >= defersUntilUs && !isCommitted(nowUs)) {
      insistsUntilUs = nowUs + leaseUs;
      // A new claim is sent at once, and a new rank only with the next renewal.
      dropAllBut(Set.of());
    }
    deferring = (keeperRank > 0 || nowUs < defersUntilUs) && !isCommitted(nowUs);
  }

  private boolean isCommitted(long nowUs) {
    return nowUs < Math.max(seatedUntilUs, insistsUntilUs);
  }

  /** Rank 0 takes the site's name first, or it would hold its own against the real keeper. */
  private void claimNames(String site, long nowUs) {
    dropAllBut(names);
    boolean all = rank > 0 || leftUs(site, nowUs) > 0;
    for (String name : names) {
      if (all || name.equals(site)) {
        claims.computeIfAbsent(name, _ -> seats.claimLink(name, nowUs));
      }
    }
    claims.values().forEach(claim -> claim.rankAs(rank));
  }

  private void dropAllBut(Set<String> kept) {
    claims.forEach(
        (name, claim) -> {
          if (!kept.contains(name)) {
            seats.drop(claim);
          }
        });
    claims.keySet().retainAll(kept);
  }

  /** Machines that have a floor go first, and among equals the one with the lowest id. */
  boolean goesFirst(Map.Entry<String, Report> other, boolean hasFloor) {
    boolean otherHasFloor = other.getValue().holding().floor() > 0;
    return otherHasFloor == hasFloor ? other.getKey().compareTo(self) < 0 : otherHasFloor;
  }

  /** For how much longer no other machine can have the seat. */
  long leftUs(long nowUs) {
    return names.stream().mapToLong(name -> leftUs(name, nowUs)).min().orElse(0);
  }

  private long leftUs(String name, long nowUs) {
    Seat claim = claims.get(name);
    return claim == null ? 0 : claim.leftUs(nowUs);
  }

  /** Whether the registrars say that machines which share the link have claimed it. */
  boolean isOutrankedBySharers() {
    return claims.values().stream().anyMatch(claim -> claim.supersededBy() >= SHARING);
  }

  Candidacy candidacy(long nowUs) {
    boolean seated = nowUs < seatedUntilUs;
    return new Candidacy(
        eligible && seats.firstGroupAnswers(nowUs), seated, seated ? rank : keeperRank);
  }
}
