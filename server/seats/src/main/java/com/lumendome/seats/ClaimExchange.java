package com.lumendome.seats;

import com.lumendome.machine.Peers;
import com.lumendome.seats.ClaimList.Claim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds a viewer's players at other sites while the registrars cannot. A site that is without them
 * tells nearby sites of its watched claims, and the others one at a time. Each answers with its own
 * claims for the same viewers, and passes on those that a third site has made too. This only ever
 * ends a session. It seats nobody, so the safety of seats does not rest on it. What it costs is in
 * journal/fleet-audit.md.
 */
public final class ClaimExchange {
  private static final long EVERY_US = 250_000;

  /** A site that has answered a claim is told it every time, until it lets this pass unanswered. */
  private static final long CONTESTED_US = 2_000_000;

  /** A site of 10 Gbps tells nearby ones all its claims every time; one of 100 takes 2 s. */
  private static final int CLAIMS_A_ROUND = 2_500;

  private final SeatKeeper keeper;
  private final Peers peers;
  private final Supplier<Collection<String>> nearbySites;
  private final Supplier<List<String>> otherSites;
  private final ClaimRelay relay;

  /** By the site that answered, and then by viewer. */
  private final Map<String, Map<Long, Long>> contestedUntilUs = new TreeMap<>();

  /** Which site last told of each viewer, the oldest word first. */
  private final SequencedMap<Long, Sighting> sightings = new LinkedHashMap<>();

  private long dueAtUs = Long.MIN_VALUE;
  private long rounds;

  private record Sighting(String site, long atUs) {}

  /** Takes all the cluster's other sites in the order of their turns. */
  public ClaimExchange(
      SeatKeeper keeper,
      Peers peers,
      Supplier<Collection<String>> nearbySites,
      Supplier<List<String>> otherSites) {
    this.keeper = keeper;
    this.peers = peers;
    this.nearbySites = nearbySites;
    this.otherSites = otherSites;
    relay = new ClaimRelay(keeper, peers, nearbySites);
  }

  public void tick(long nowUs) {
    if (nowUs < dueAtUs) {
      return;
    }
    dueAtUs = nowUs + EVERY_US;
    contestedUntilUs.values().forEach(it -> it.values().removeIf(untilUs -> untilUs <= nowUs));
    contestedUntilUs.values().removeIf(Map::isEmpty);
    List<String> others = otherSites.get();
    // A far site tells this one only in its turn, and its rounds may be late.
    long keptUs = Math.max(CONTESTED_US, 2 * EVERY_US * others.size());
    while (!sightings.isEmpty() && nowUs - sightings.firstEntry().getValue().atUs > keptUs) {
      sightings.pollFirstEntry();
    }
    List<Seat> watched = keeper.withoutRegistrars(nowUs).filter(it -> it.isWatched(nowUs)).toList();
    List<Claim> all = claimsOf(watched.stream(), nowUs);
    if (!all.isEmpty()) {
      tellOthers(watched, all, others, nowUs);
    }
    relay.round(all, others.size(), nowUs);
  }

  /** Far sites take turns, since to tell them all would cost a fleet a hundred times as much. */
  private void tellOthers(List<Seat> watched, List<Claim> all, List<String> others, long nowUs) {
    long round = rounds++;
    int parts = Math.ceilDiv(all.size(), CLAIMS_A_ROUND);
    Predicate<Seat> isDue =
        seat ->
            Math.floorMod(seat.key + round, parts) == 0 || nowUs - seat.claimedAtUs < 2 * EVERY_US;
    Set<String> nearby = new LinkedHashSet<>(nearbySites.get());
    tell(nearby, claimsOf(watched.stream().filter(isDue), nowUs));
    List<String> far = others.stream().filter(site -> !nearby.contains(site)).toList();
    List<String> inTurn = far.isEmpty() ? far : List.of(far.get(Math.floorMod(round, far.size())));
    tell(inTurn, all);
    contestedUntilUs.forEach(
        (site, untilUs) -> {
          Stream<Seat> untold =
              untilUs.keySet().stream()
                  .flatMap(key -> Stream.ofNullable(keeper.seatOf(key)))
                  .filter(seat -> seat.isWatched(nowUs) && seat.group.unreachable(nowUs))
                  .filter(
                      seat ->
                          !inTurn.contains(site) && !(nearby.contains(site) && isDue.test(seat)));
          tell(List.of(site), claimsOf(untold, nowUs));
        });
  }

  /** Ignores anything but another site's claims. */
  public void receive(String from, byte[] message, long nowUs) {
    if (relay.hasSeen(message)) {
      return;
    }
    RelayedClaims relayed = RelayedClaims.decode(message);
    if (relayed != null) {
      tryDirectly(relayed, relay.receive(from, relayed, nowUs));
      return;
    }
    ClaimList list = ClaimList.decode(message);
    if (list == null) {
      return;
    }
    List<Claim> shared = new ArrayList<>();
    for (Claim theirs : list.claims()) {
      Seat seat = keeper.seatOf(theirs.key());
      if (seat != null && seat.renewing()) {
        Claim own = Claim.of(seat, nowUs);
        shared.add(own);
        if (theirs.beats(own)) {
          seat.outrankedAtSite(theirs.counter(), nowUs);
        }
      }
    }
    if (list.isAnswer()) {
      // A viewer that has only moved away is passed on to its old site too.
      for (Claim claim : shared) {
        contestedUntilUs
            .computeIfAbsent(from, _ -> new TreeMap<>())
            .put(claim.key(), nowUs + CONTESTED_US);
        relay.answered(from, claim.key(), nowUs);
      }
      return;
    }
    answer(from, shared);
    passOn(from, list.claims(), nowUs);
  }

  /** If the site answers, the contest needs no chain. */
  private void tryDirectly(RelayedClaims relayed, List<Claim> shared) {
    if (!shared.isEmpty()) {
      tell(otherSites.get().stream().filter(relayed::isFrom).toList(), shared);
    }
  }

  /** Two sites may hear this one and not each other. A claim is passed on only as it comes. */
  private void passOn(String from, List<Claim> claims, long nowUs) {
    Sighting latest = new Sighting(from, nowUs);
    Map<String, List<Claim>> byRival = new TreeMap<>();
    for (Claim claim : claims) {
      Sighting earlier = sightings.putLast(claim.key(), latest);
      if (earlier != null && !earlier.site.equals(from)) {
        byRival.computeIfAbsent(earlier.site, _ -> new ArrayList<>()).add(claim);
      }
    }
    byRival.forEach(this::answer);
  }

  private void answer(String site, List<Claim> claims) {
    if (!claims.isEmpty()) {
      peers.send(site, new ClaimList(true, claims).encode());
    }
  }

  private void tell(Collection<String> sites, List<Claim> claims) {
    for (ClaimList list : ClaimList.inParts(claims)) {
      byte[] message = list.encode();
      sites.forEach(site -> peers.send(site, message));
    }
  }

  private static List<Claim> claimsOf(Stream<Seat> seats, long nowUs) {
    return seats.map(seat -> Claim.of(seat, nowUs)).toList();
  }
}
