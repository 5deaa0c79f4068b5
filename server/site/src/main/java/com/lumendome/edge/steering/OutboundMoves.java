package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.MoveHistories.History;
import com.lumendome.edge.steering.Route.Choice;
import com.lumendome.edge.steering.SteeringMessage.Acceptance;
import com.lumendome.edge.steering.SteeringMessage.Candidate;
import com.lumendome.edge.steering.SteeringMessage.Inquiry;
import com.lumendome.edge.steering.SteeringMessage.Past;
import com.lumendome.edge.steering.SteeringMessage.Proposal;
import com.lumendome.edge.steering.SteeringMessage.Quote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The sending side of steering: it gathers quotes, proposes viewers, and tells those to move. */
final class OutboundMoves {
  /** An answer to a proposal is awaited for this long. */
  static final long ANSWER_US = 600_000;

  /** Quotes are gathered from this share of the ample price on, a little before they are needed. */
  private static final double NEARLY_DEAR = 0.8;

  private record Offer(Route route, double priceHere, long untilUs) {}

  private final SteeringSite site;
  private final BiConsumer<String, SteeringMessage> peers;
  private final MoveHistories histories;
  private final InboundMoves inbound;
  private final Map<String, Partner> partners = new TreeMap<>();
  private final Map<Long, Offer> offers = new HashMap<>();
  private final Departures departures;
  private long nextNumber;

  OutboundMoves(
      SteeringSite site,
      BiConsumer<String, SteeringMessage> peers,
      MoveHistories histories,
      InboundMoves inbound,
      long firstNumber) {
    this.site = site;
    this.peers = peers;
    this.histories = histories;
    this.inbound = inbound;
    departures = new Departures(site, histories);
    this.nextNumber = firstNumber;
  }

  Map<String, Partner> partners() {
    return partners;
  }

  boolean isUnderWay() {
    return !offers.isEmpty() || departures.areUnderWay();
  }

  /** Null if the site has not answered lately. */
  @Nullable Quote quoteOf(String other, long nowUs) {
    Partner partner = partners.get(other);
    return partner == null ? null : partner.quote(nowUs);
  }

  /** Counts the moves that have ended, well or not. */
  void review(long nowUs) {
    offers.values().removeIf(offer -> offer.untilUs() <= nowUs);
    departures.review(nowUs);
  }

  /**
   * Asks for quotes, and makes proposals on those that it has.
   *
   * @param excessGuests how many guests must leave at any price
   */
  void round(Census census, Reach reach, int excessGuests) {
    long nowUs = census.atUs();
    Set<String> wanted = new LinkedHashSet<>(census.guests().keySet());
    boolean dear = census.price().value() > NEARLY_DEAR * census.amplePrice();
    if (census.mode() != SteeringMode.OFF && (dear || excessGuests > 0)) {
      wanted.addAll(reach.hostsOf(site.id()).keySet());
    }
    partners.values().stream().filter(Partner::isFollowed).forEach(it -> wanted.add(it.id));
    List<Route> routes = new ArrayList<>();
    for (String id : wanted) {
      Partner partner = partners.computeIfAbsent(id, Partner::new);
      Quote quote = partner.quote(nowUs);
      if (quote != null) {
        routes.add(new Route(partner, quote, census));
      }
    }
    new MovePlan(
            site.id(),
            census,
            routes,
            reach,
            histories,
            it -> inbound.termsOf(it, nowUs).detourMs())
        .fill(excessGuests);
    routes.stream().filter(it -> !it.choices.isEmpty()).forEach(it -> propose(it, census));
    // After the proposals, so that the answers count the viewers that were taken.
    for (String id : wanted) {
      Objects.requireNonNull(partners.get(id)).asked(nowUs);
      peers.accept(id, new Inquiry(census.mode()));
    }
  }

  void quoted(String from, Quote quote, long nowUs) {
    Partner partner = partners.get(from);
    if (partner != null) {
      partner.quoted(quote, nowUs);
    }
  }

  void accepted(String from, Acceptance acceptance, Reach reach, long nowUs) {
    Offer offer = offers.remove(acceptance.number());
    if (offer == null || !offer.route().partner.id.equals(from) || offer.untilUs() <= nowUs) {
      return;
    }
    Route route = offer.route();
    route.partner.answered(acceptance.quote(), nowUs);
    if (acceptance.taken().isEmpty()) {
      route.partner.declined(offer.priceHere(), nowUs);
    }
    String address = route.returning ? "" : reach.address(from);
    for (int i = 0; i < route.choices.size(); i++) {
      Steerable viewer = route.choices.get(i).viewer();
      Residence residence = viewer.residence();
      if (address != null && acceptance.taken().contains(i)) {
        departures.begin(viewer, route, address, offer.priceHere(), nowUs);
        if (residence.home != null && residence.picture.fallsShort() && residence.stayed == 0) {
          inbound.resultsOf(residence.home).regret(nowUs);
        }
      } else {
        residence.leavingUntilUs = Long.MIN_VALUE;
      }
    }
  }

  private void propose(Route route, Census census) {
    long untilUs = census.atUs() + ANSWER_US;
    List<Candidate> candidates = route.choices.stream().map(it -> candidate(it, census)).toList();
    route.partner.offered(untilUs);
    offers.put(nextNumber, new Offer(route, census.price().value(), untilUs));
    peers.accept(route.partner.id, new Proposal(nextNumber++, route.returning, candidates));
  }

  private Candidate candidate(Choice choice, Census census) {
    Steerable viewer = choice.viewer();
    Residence residence = viewer.residence();
    History history = histories.of(viewer.viewer(), census.atUs());
    return new Candidate(
        viewer.viewer(),
        viewer.show(),
        census.budgetOf(viewer),
        site.balance(viewer.viewer()),
        residence.home == null ? viewer.roundTripMs() : residence.homeRoundTripMs,
        choice.ceiling(),
        new Past(
            residence.home == null ? "" : residence.home,
            residence.picture.level(),
            residence.picture.fallsShort() ? history.avoiding(site.id()) : history));
  }
}
