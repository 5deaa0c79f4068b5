package com.lumendome.edge.steering;

import com.lumendome.edge.steering.MoveHistories.History;
import com.lumendome.edge.steering.SteeringMessage.Acceptance;
import com.lumendome.edge.steering.SteeringMessage.Candidate;
import com.lumendome.edge.steering.SteeringMessage.Details;
import com.lumendome.edge.steering.SteeringMessage.Proposal;
import com.lumendome.edge.steering.SteeringMessage.Quote;
import com.lumendome.edge.steering.SteeringMessage.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of steering. It decides with its exact state, counting every viewer that it
 * has promised a place to, so several senders with stale quotes cannot overfill it.
 */
final class InboundMoves {
  /** A player gives an attempt up after 2.5 s. */
  static final long PLACE_KEPT_US = 3_000_000;

  /** At most this many handshakes are under way, so a site with little CPU fills more slowly. */
  private static final int MAX_EXPECTED = 128;

  /** {@code home} is null for one of this site's own viewers. */
  private record Place(String from, @Nullable String home, Candidate viewer, long untilUs) {}

  private final SteeringSite site;
  private final LastingCapacity capacity;
  private final MoveHistories histories;
  private final Map<String, Place> expected = new LinkedHashMap<>();
  private final Map<String, GuestResults> resultsByHome = new TreeMap<>();
  private final Map<String, Long> receivedBySender = new TreeMap<>();

  InboundMoves(SteeringSite site, LastingCapacity capacity, MoveHistories histories) {
    this.site = site;
    this.capacity = capacity;
    this.histories = histories;
  }

  Map<String, Long> receivedBySender() {
    return receivedBySender;
  }

  Map<String, GuestResults> resultsByHome() {
    return resultsByHome;
  }

  GuestResults resultsOf(String home) {
    return resultsByHome.computeIfAbsent(home, _ -> new GuestResults());
  }

  /** Of the viewers that a place is still kept for. */
  double expectedBudgets(long nowUs) {
    expected.values().removeIf(place -> place.untilUs() <= nowUs);
    return expected.values().stream().mapToDouble(place -> place.viewer().budget()).sum();
  }

  /**
   * Answers an inquiry.
   *
   * @param maxGuests negative if the site does not steer as the asker does
   * @param level see {@link Details}
   */
  Quote quote(String asker, Census census, int maxGuests, double level, long nowUs) {
    Quote brief = brief(asker, census.price(), census, maxGuests, nowUs);
    Obstacle obstacle = maxGuests < 0 ? Obstacle.NOT_STEERING : capacity.obstacle();
    if (obstacle == Obstacle.NONE && roomFor(asker, census, maxGuests) <= 0) {
      obstacle = Obstacle.NO_ROOM;
    }
    Set<Integer> shows = new LinkedHashSet<>();
    Stream.concat(census.shows().stream(), expected.values().stream().map(it -> it.viewer().show()))
        .distinct()
        .limit(Details.MAX_SHOWS)
        .forEach(show -> shows.add(Details.key(show)));
    Map<String, Terms> terms = new LinkedHashMap<>();
    resultsByHome.entrySet().stream()
        .filter(home -> home.getValue().isMeasured())
        .limit(Details.MAX_HOMES)
        .forEach(home -> terms.put(home.getKey(), home.getValue().terms(nowUs)));
    return new Quote(
        brief.price(),
        brief.guests(),
        brief.returning(),
        brief.detourMs(),
        new Details(obstacle, level, shows, terms));
  }

  Acceptance consider(
      String from, Proposal proposal, Census census, int maxGuests, Reach reach, long nowUs) {
    Quote before = brief(from, census.price(), census, maxGuests, nowUs);
    int room = proposal.returning() ? before.returning() : before.guests();
    double budgets = 0;
    List<Integer> taken = new ArrayList<>();
    for (int i = 0; i < proposal.viewers().size() && taken.size() < room; i++) {
      Candidate viewer = proposal.viewers().get(i);
      String named = viewer.past().home().isEmpty() ? from : viewer.past().home();
      String home = proposal.returning() ? null : named;
      boolean inReach = named.equals(from) || reach.hostsOf(named).containsKey(site.id());
      double price = census.price().valueWith(budgets + viewer.budget());
      boolean needsOwnRoom = !isForeign(home) && isForeign(from);
      if ((!needsOwnRoom || ownRoom() > 0)
          && (home == null || (inReach && roomFor(home, census, maxGuests) > 0))
          && price + termsOf(home, nowUs).surcharge() <= viewer.ceiling()
          && site.hasShow(viewer.show())) {
        expected.put(viewer.viewer(), new Place(from, home, viewer, nowUs + PLACE_KEPT_US));
        budgets += viewer.budget();
        taken.add(i);
      }
    }
    Quote after = brief(from, census.price().with(budgets), census, maxGuests, nowUs);
    return new Acceptance(proposal.number(), after, taken);
  }

  /** Returns null if no place was kept for this viewer. */
  @Nullable Residence arrive(String viewer, long nowUs) {
    Place place = expected.remove(viewer);
    if (place == null || place.untilUs() <= nowUs) {
      return null;
    }
    receivedBySender.merge(place.from(), 1L, Long::sum);
    site.carryBalance(viewer, place.viewer().balance());
    History history = histories.merge(viewer, place.viewer().past().history(), nowUs);
    histories.put(viewer, place.home() == null ? history : history.movedAway(), nowUs);
    Residence residence = new Residence(place.home(), true, true);
    residence.foreign = isForeign(place.home());
    residence.fromSibling = site.siblings().contains(place.from());
    residence.homeRoundTripMs = place.viewer().roundTripMs();
    residence.formerLevel = place.viewer().past().level();
    return residence;
  }

  /** For the viewers of a home, which is null for this site's own. */
  Terms termsOf(@Nullable String home, long nowUs) {
    GuestResults results = home == null ? null : resultsByHome.get(home);
    return results == null ? new Terms(0, 0) : results.terms(nowUs);
  }

  private Quote brief(String asker, LinkPrice price, Census census, int maxGuests, long nowUs) {
    int atOnce = Math.max(0, MAX_EXPECTED - expected.size());
    Obstacle obstacle = capacity.obstacle();
    // Poor sources are in the price. A lack of CPU is too, but each arrival costs a handshake.
    boolean takesOwn = obstacle == Obstacle.NONE || obstacle == Obstacle.SHORT_OF_SOURCES;
    return new Quote(
        price,
        obstacle == Obstacle.NONE ? Math.clamp(roomFor(asker, census, maxGuests), 0, atOnce) : 0,
        takesOwn ? Math.clamp(isForeign(asker) ? ownRoom() : atOnce, 0, atOnce) : 0,
        termsOf(asker, nowUs).detourMs(),
        null);
  }

  /**
   * How many more of this home's viewers fit. A sibling's have their places in the site already.
   */
  private long roomFor(String home, Census census, int maxGuests) {
    if (maxGuests >= 0 && !isForeign(home)) {
      return MAX_EXPECTED;
    }
    long coming = expected.values().stream().filter(it -> isForeign(it.home())).count();
    return maxGuests - coming - census.guestCount();
  }

  /** How many more of the site's own viewers may come back from other sites. */
  private long ownRoom() {
    return site.ownRoom()
        - expected.values().stream()
            .filter(it -> !isForeign(it.home()) && isForeign(it.from()))
            .count();
  }

  private boolean isForeign(@Nullable String home) {
    return home != null && !site.siblings().contains(home);
  }
}
