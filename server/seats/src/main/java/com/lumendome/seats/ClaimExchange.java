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
import java.util.function.Supplier;

/**
 * Finds a viewer's players at other sites while the registrars cannot. A site that is without them
 * tells nearby sites of its watched claims, and the others one at a time. Each answers with its own
 * claims for the same viewers, and passes on those that a third site has made too. This only ever
 * ends a session. It seats nobody, so the safety of seats does not rest on it.
 */
public final class ClaimExchange {
  private static final long EVERY_US = 250_000;

  /** A site that has answered is told every time, until it has let this pass without an answer. */
  private static final long CONTESTED_US = 2_000_000;

  private final SeatKeeper keeper;
  private final Peers peers;
  private final Supplier<Collection<String>> nearbySites;
  private final Supplier<List<String>> otherSites;
  private final ClaimRelay relay;
  private final Map<String, Long> contestedUntilUs = new TreeMap<>();

  /** Which site last told of each viewer, the oldest word first. */
  private final SequencedMap<Long, Sighting> sightings = new LinkedHashMap<>();

  private long dueAtUs = Long.MIN_VALUE;
  private long turn;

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
    List<Claim> watched =
        keeper
            .withoutRegistrars(nowUs)
            .map(seat -> Claim.of(seat, nowUs))
            .filter(claim -> claim.counter() > 0)
            .toList();
    contestedUntilUs.values().removeIf(untilUs -> untilUs <= nowUs);
    List<String> others = otherSites.get();
    // A far site tells this one only in its turn, and its rounds may be late.
    long keptUs = Math.max(CONTESTED_US, 2 * EVERY_US * others.size());
    while (!sightings.isEmpty() && nowUs - sightings.firstEntry().getValue().atUs > keptUs) {
      sightings.pollFirstEntry();
    }
    Set<String> sites = watched.isEmpty() ? Set.of() : nextSites(others);
    for (ClaimList list : ClaimList.inParts(watched)) {
      byte[] message = list.encode();
      sites.forEach(site -> peers.send(site, message));
    }
    relay.round(watched, others.size(), nowUs);
  }

  /** Ignores anything but another site's claims. */
  public void receive(String from, byte[] message, long nowUs) {
    RelayedClaims relayed = RelayedClaims.decode(message);
    if (relayed != null) {
      relay.receive(from, relayed, nowUs);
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
      if (!shared.isEmpty()) {
        contestedUntilUs.put(from, nowUs + CONTESTED_US);
      }
      return;
    }
    answer(from, shared);
    passOn(from, list.claims(), nowUs);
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

  /** Far sites take turns, since to tell them all would cost a fleet a hundred times as much. */
  private Set<String> nextSites(List<String> others) {
    Set<String> sites = new LinkedHashSet<>(nearbySites.get());
    List<String> far = others.stream().filter(site -> !sites.contains(site)).toList();
    if (!far.isEmpty()) {
      sites.add(far.get(Math.floorMod(turn++, far.size())));
    }
    sites.addAll(contestedUntilUs.keySet());
    return sites;
  }
}
