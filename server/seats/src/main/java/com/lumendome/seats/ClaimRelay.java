package com.lumendome.seats;

import com.lumendome.machine.Peers;
import com.lumendome.seats.ClaimList.Claim;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Carries claims between sites that only a chain of others connects. Each site hands a message on
 * once, to the sites near it, so it reaches the whole fleet. That is dear, so a site sends all its
 * claims this way only once in as many rounds as there are other sites, and in the other rounds
 * only those that another site has made too, and does not answer directly.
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

  /** A contest takes the chain once a direct answer has been missing for this long. */
  private static final long DIRECT_US = 400_000;

  private final SeatKeeper keeper;
  private final Peers peers;
  private final Supplier<Collection<String>> nearbySites;
  private final SequencedMap<ByteBuffer, Long> seenAtUs = new LinkedHashMap<>();
  private final Map<Rival, Contest> contests = new LinkedHashMap<>();
  private long rounds;

  private record Rival(long key, int sender) {}

  private record Contest(long sinceUs, long heardAtUs, long directUntilUs) {}

  ClaimRelay(SeatKeeper keeper, Peers peers, Supplier<Collection<String>> nearbySites) {
    this.keeper = keeper;
    this.peers = peers;
    this.nearbySites = nearbySites;
    // Sites that start together must not all send at once.
    rounds = new SplittableRandom(keeper.site().hashCode()).nextInt(Integer.MAX_VALUE);
  }

  /** Takes the watched claims that are without their registrars. */
  void round(List<Claim> watched, int otherSites, long nowUs) {
    contests.values().removeIf(contest -> nowUs - contest.heardAtUs >= CONTESTED_US);
    while (!seenAtUs.isEmpty() && nowUs - seenAtUs.firstEntry().getValue() > REMEMBERED_US) {
      seenAtUs.pollFirstEntry();
    }
    Set<Claim> due = new LinkedHashSet<>();
    contests.forEach(
        (rival, contest) -> {
          Seat seat = keeper.seatOf(rival.key);
          if (seat != null && seat.isWatched(nowUs) && nowUs >= contest.directUntilUs) {
            due.add(Claim.of(seat, nowUs));
          }
        });
    if (otherSites >= LEAST_OTHERS && ++rounds % otherSites == 0) {
      due.addAll(watched);
    }
    for (ClaimList list : ClaimList.inParts(List.copyOf(due))) {
      handOn("", RelayedClaims.of(keeper.site(), nowUs, list), nowUs);
    }
  }

  /** Every nearby site sends a copy, and only the first is worth reading. */
  boolean hasSeen(byte[] message) {
    return seenAtUs.containsKey(RelayedClaims.idOf(message));
  }

  /** Returns this site's watched claims for the same viewers. */
  List<Claim> receive(String from, RelayedClaims message, long nowUs) {
    handOn(from, message, nowUs);
    List<Claim> shared = new ArrayList<>();
    for (Claim theirs : message.list().claims()) {
      Seat seat = keeper.seatOf(theirs.key());
      if (seat != null && seat.renewing()) {
        contest(seat, theirs, message.sender(), nowUs);
        shared.add(Claim.of(seat, nowUs));
      }
    }
    shared.removeIf(claim -> claim.counter() == 0);
    return shared;
  }

  /** The site has answered the claim, so each of the two hears the other. */
  void answered(String site, long key, long nowUs) {
    contests.computeIfPresent(
        new Rival(key, site.hashCode()),
        (_, it) -> new Contest(it.sinceUs, it.heardAtUs, nowUs + DIRECT_US));
  }

  private void contest(Seat seat, Claim theirs, int sender, long nowUs) {
    Contest contest =
        contests.merge(
            new Rival(seat.key, sender),
            new Contest(nowUs, nowUs, nowUs + DIRECT_US),
            (earlier, _) -> new Contest(earlier.sinceUs, nowUs, earlier.directUntilUs));
    if (nowUs - contest.sinceUs >= COUNTS_AFTER_US && theirs.beats(Claim.of(seat, nowUs))) {
      seat.outrankedAtSite(theirs.counter(), nowUs);
    }
  }

  private void handOn(String from, RelayedClaims message, long nowUs) {
    byte[] bytes = message.encode();
    seenAtUs.put(RelayedClaims.idOf(bytes), nowUs);
    if (seenAtUs.size() > MOST_REMEMBERED) {
      seenAtUs.pollFirstEntry();
    }
    nearbySites.get().stream()
        .filter(site -> !site.equals(from))
        .forEach(site -> peers.send(site, bytes));
  }
}
