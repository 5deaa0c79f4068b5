package com.lumendome.edge.site.lease;

import com.lumendome.edge.site.lease.SliceMessage.Candidacy;
import com.lumendome.edge.site.lease.SliceMessage.Report;
import com.lumendome.node.config.SiteMachines;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One machine's claim to the link's seat, whose holder is the keeper. Who claims when decides only
 * how soon there is a keeper: the registrars see to it that there are never two.
 */
final class LinkSeat {
  /**
   * A machine that has no floor yet claims with rank 0, so it cannot unseat one that still has the
   * link to itself. That one in turn cannot unseat machines that share the link already.
   */
  private static final long ALONE = 1;

  private static final long SHARING = 2;

  private final String self;
  private final SeatKeeper seats;
  private @Nullable Seat claim;
  private long rank;
  private long keeperRank;
  private long lastKeeperRank = SHARING;

  LinkSeat(String self, SeatKeeper seats) {
    this.self = self;
    this.seats = seats;
  }

  /** Claims the seat or gives the claim up, as the other machines' reports demand. */
  void contend(SiteMachines machines, Map<String, Report> heard, boolean hasFloor, long nowUs) {
    keeperRank = 0;
    boolean wanted = true;
    for (Map.Entry<String, Report> other : heard.entrySet()) {
      Candidacy theirs = other.getValue().candidacy();
      keeperRank = Math.max(keeperRank, theirs.seated() ? theirs.keeperRank() : 0);
      wanted &=
          theirs.keeperRank() == 0 && !(theirs.reachesRegistrars() && goesFirst(other, hasFloor));
    }
    lastKeeperRank = Math.max(lastKeeperRank, keeperRank);
    wanted |= leftUs(nowUs) > 0;
    // One that hears few of the others must not unseat a keeper whom the rest still hear.
    long sharing = 2 * (heard.size() + 1) >= machines.count() ? lastKeeperRank + 1 : SHARING;
    rank = machines.count() == 1 ? ALONE : hasFloor ? sharing : 0;
    if (wanted) {
      claim = claim == null ? seats.claimLink(machines.site(), nowUs) : claim;
      claim.rankAs(rank);
    } else if (claim != null) {
      seats.drop(claim);
      claim = null;
    }
  }

  /** Machines that have a floor go first, and among equals the one with the lowest id. */
  boolean goesFirst(Map.Entry<String, Report> other, boolean hasFloor) {
    boolean otherHasFloor = other.getValue().holding().floor() > 0;
    return otherHasFloor == hasFloor ? other.getKey().compareTo(self) < 0 : otherHasFloor;
  }

  /** For how much longer no other machine can have the seat. */
  long leftUs(long nowUs) {
    return claim == null ? 0 : claim.leftUs(nowUs);
  }

  /** Whether the registrars say that machines which share the link have claimed it. */
  boolean isOutrankedBySharers() {
    return claim != null && claim.supersededBy() >= SHARING;
  }

  Candidacy candidacy(long nowUs) {
    boolean seated = leftUs(nowUs) > 0;
    return new Candidacy(seats.firstGroupAnswers(nowUs), seated, seated ? rank : keeperRank);
  }
}
