package com.lumendome.seats;

import com.lumendome.machine.Peers;
import com.lumendome.seats.ClaimList.Claim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Carries claims between sites that only a chain of others connects. Each site hands a message on
 * once, to the sites near it, so it reaches the whole fleet. That is dear, so a site sends all its
 * claims this way only once in as many rounds as there are other sites, and in the other rounds
 * only those that another site has made too.
 */
final class ClaimRelay {
  /** With fewer other sites no chain has two in its middle, and {@link ClaimExchange} suffices. */
  private static final int LEAST_OTHERS = 3;

  /** Far longer than a message takes through a fleet. */
  private static final long REMEMBERED_US = 30_000_000;

  private static final int MOST_REMEMBERED = 65_536;

  /** A contest ends once the other claim has been missing for this long. */
  private static final long CONTESTED_US = 2_000_000;

  /**
   * A dead player's claim may come directly, and then again by the chain, and so seem to last twice
   * its 1 s. A contest counts only once it has lasted this long, and no such claim does.
   */
  private static final long COUNTS_AFTER_US = 2_000_000;

  private final SeatKeeper keeper;
  private final Peers peers;
  private final Supplier<Collection<String>> nearbySites;
  private final SequencedMap<RelayedClaims.Id, Long> seenAtUs = new LinkedHashMap<>();
  private final Map<Long, Contest> contests = new TreeMap<>();
  private long rounds;

  private record Contest(long sinceUs, long heardAtUs) {}

  ClaimRelay(SeatKeeper keeper, Peers peers, Supplier<Collection<String>> nearbySites) {
    this.keeper = keeper;
    this.peers = peers;
    this.nearbySites = nearbySites;
  }

  /** Takes the watched claims that are without their registrars. */
  void round(List<Claim> watched, int otherSites, long nowUs) {
    contests.values().removeIf(contest -> nowUs - contest.heardAtUs >= CONTESTED_US);
    while (!seenAtUs.isEmpty() && nowUs - seenAtUs.firstEntry().getValue() > REMEMBERED_US) {
      seenAtUs.pollFirstEntry();
    }
    List<Claim> due = new ArrayList<>();
    for (long key : contests.keySet()) {
      Seat seat = keeper.seatOf(key);
      if (seat != null && seat.renewing() && seat.rank(nowUs) > 0) {
        due.add(Claim.of(seat, nowUs));
      }
    }
    if (otherSites >= LEAST_OTHERS && ++rounds % otherSites == 0) {
      watched.stream().filter(claim -> !contests.containsKey(claim.key())).forEach(due::add);
    }
    for (ClaimList list : ClaimList.inParts(due)) {
      handOn("", new RelayedClaims(nowUs, list), nowUs);
    }
  }

  void receive(String from, RelayedClaims message, long nowUs) {
    if (seenAtUs.containsKey(message.id())) {
      return;
    }
    handOn(from, message, nowUs);
    for (Claim theirs : message.list().claims()) {
      Seat seat = keeper.seatOf(theirs.key());
      if (seat != null && seat.renewing()) {
        contest(seat, theirs, nowUs);
      }
    }
  }

  private void contest(Seat seat, Claim theirs, long nowUs) {
    Contest earlier = contests.get(seat.key);
    long sinceUs = earlier == null ? nowUs : earlier.sinceUs;
    contests.put(seat.key, new Contest(sinceUs, nowUs));
    if (nowUs - sinceUs >= COUNTS_AFTER_US && theirs.beats(Claim.of(seat, nowUs))) {
      seat.outrankedAtSite(theirs.counter(), nowUs);
    }
  }

  private void handOn(String from, RelayedClaims message, long nowUs) {
    seenAtUs.put(message.id(), nowUs);
    if (seenAtUs.size() > MOST_REMEMBERED) {
      seenAtUs.pollFirstEntry();
    }
    byte[] bytes = message.encode();
    nearbySites.get().stream()
        .filter(site -> !site.equals(from))
        .forEach(site -> peers.send(site, bytes));
  }
}
