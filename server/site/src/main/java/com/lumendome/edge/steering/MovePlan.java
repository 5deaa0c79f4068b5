package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.MoveHistories.History;
import com.lumendome.edge.steering.Route.Choice;
import com.lumendome.edge.steering.SteeringMessage.Details;
import com.lumendome.edge.steering.SteeringMessage.Terms;
import com.lumendome.routing.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Chooses which viewers a site offers to which other site in one round. A viewer goes where the
 * price, with its detour, any surcharge and its own margin, is lowest, if that is lower than here.
 */
final class MovePlan {

  /** A neighbor's neighbor is taken to be this much farther, until its guests have measured it. */
  private static final int FAR_DETOUR_MS = 20;

  /** A show that nobody at the host watches must be fetched. */
  private static final double NEW_SHOW_FACTOR = 1.25;

  /** Guests go home while that leaves its price this far under the ample one. */
  private static final double HOME_IS_AMPLE = 0.8;

  /** A viewer gains from a move only if its own link carries this many times its share here. */
  private static final double LINK_TO_SPARE = 1.25;

  /**
   * A route, as it is for the viewers of one home.
   *
   * @param detourFactor by how much the change of round trip weighs on the price there
   * @param hostSurcharge what that site adds for them
   */
  private record Option(
      Route route,
      boolean homeward,
      boolean needsRoaming,
      double detourFactor,
      double hostSurcharge) {}

  private record Mover(Steerable viewer, History history) {}

  private final String self;
  private final Census census;
  private final List<Route> routes;
  private final Reach reach;
  private final MoveHistories histories;
  private final ToIntFunction<String> detourHereMs;
  private final Map<String, List<Option>> optionsByHome = new HashMap<>();
  private double leavingBudgets;

  /** {@code detourHereMs} gives what the guests from a home add to their round trips here. */
  MovePlan(
      String self,
      Census census,
      List<Route> routes,
      Reach reach,
      MoveHistories histories,
      ToIntFunction<String> detourHereMs) {
    this.self = self;
    this.census = census;
    this.routes = routes;
    this.reach = reach;
    this.histories = histories;
    this.detourHereMs = detourHereMs;
  }

  /**
   * Fills the routes. Guests go home before anybody is sent farther from it.
   *
   * @param excessGuests how many guests must leave at any price
   */
  void fill(int excessGuests) {
    int excess = excessGuests;
    List<Steerable> guests = census.guests().values().stream().flatMap(List::stream).toList();
    for (Mover guest : movers(guests, it -> excessGuests > 0 || isWorseOff(it))) {
      boolean counts = !census.siblings().contains(homeOf(guest.viewer()));
      if ((counts && excess > 0) || isWorseOff(guest.viewer())) {
        boolean offered = offer(guest, true, true) || offer(guest, false, true);
        excess -= counts && offered ? 1 : 0;
      }
    }
    offerIfCheaper(guests, true);
    offerIfCheaper(census.staying(), false);
  }

  private static boolean isWorseOff(Steerable guest) {
    return guest.residence().picture.isWorseOff();
  }

  private void offerIfCheaper(List<Steerable> viewers, boolean homeward) {
    // Most rounds end here, without a look at any viewer.
    Set<String> promising = new HashSet<>(census.guests().keySet());
    promising.add(self);
    promising.removeIf(home -> !hasCheaper(home, homeward));
    if (!promising.isEmpty()) {
      for (Mover mover : movers(viewers, it -> promising.contains(homeOf(it)) && it.watchesOn())) {
        offer(mover, homeward, false);
      }
    }
  }

  /**
   * Those that have moved least first, and of them the newest, which may not have begun to play.
   */
  private List<Mover> movers(List<Steerable> viewers, Predicate<Steerable> wanted) {
    List<Mover> movers = new ArrayList<>();
    for (Steerable viewer : viewers.reversed()) {
      Residence residence = viewer.residence();
      if (residence.steerable
          && residence.leavingUntilUs <= census.atUs()
          && wanted.test(viewer)
          && viewer.mayMove(census.atUs())) {
        movers.add(new Mover(viewer, histories.of(viewer.viewer(), census.atUs())));
      }
    }
    movers.sort(
        Comparator.comparingDouble(
            it -> it.viewer().residence().stayed + Math.ceil(it.history().moves())));
    return movers;
  }

  private boolean hasCheaper(String home, boolean homeward) {
    for (Option option : optionsOf(home)) {
      if (option.homeward() == homeward
          && option.route().hasRoom(homeward)
          && option.route().priceWith(0) + option.hostSurcharge()
              < ceiling(option, History.LEAST_MARGIN, priceHere())) {
        return true;
      }
    }
    return false;
  }

  private boolean offer(Mover mover, boolean homeward, boolean atAnyPrice) {
    Steerable viewer = mover.viewer();
    double budget = census.budgetOf(viewer);
    // A move home only undoes another, so it needs no damping of its own.
    double margin = homeward ? History.LEAST_MARGIN : mover.history().margin();
    Option best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (Option option : optionsOf(homeOf(viewer))) {
      if (option.homeward() == homeward && isOpen(option, mover)) {
        double cost =
            priceThere(option, budget) * factor(option, viewer, margin) + option.route().surcharge;
        best = cost < bestCost ? option : best;
        bestCost = Math.min(cost, bestCost);
      }
    }
    if (best == null) {
      return false;
    }
    // Midway between the prices here with and without the viewer, which matters at a small site.
    double here = canUseMore(viewer) ? census.price().valueWith(-leavingBudgets - budget / 2) : 0;
    double ceiling =
        atAnyPrice ? Double.MAX_VALUE : ceiling(best, marginFor(best, viewer, margin), here);
    if (priceThere(best, budget) > ceiling) {
      return false;
    }
    best.route().add(new Choice(viewer, ceiling), budget, homeward);
    viewer.residence().leavingUntilUs = census.atUs() + OutboundMoves.ANSWER_US;
    leavingBudgets += budget;
    return true;
  }

  /** The highest price there, with the host's surcharge, at which a move is worth its margin. */
  private double ceiling(Option option, double margin, double here) {
    double surcharge = option.route().surcharge;
    double even = (here - surcharge) / (margin * option.detourFactor());
    if (option.homeward()) {
      return Math.max(even, HOME_IS_AMPLE * census.amplePrice() - surcharge);
    }
    return here >= census.amplePrice() ? even : 0;
  }

  private static double priceThere(Option option, double budget) {
    return option.route().priceWith(budget) + option.hostSurcharge();
  }

  private double factor(Option option, Steerable viewer, double margin) {
    return option.detourFactor() * marginFor(option, viewer, margin);
  }

  private double marginFor(Option option, Steerable viewer, double margin) {
    Details details = option.route().quote.details();
    boolean hasShow = details == null || details.shows().contains(Details.key(viewer.show()));
    if (viewer.wasRouted()) {
      return Math.max(margin, Router.tolerance(priceHere(), hasShow));
    }
    return option.homeward() || hasShow ? margin : margin * NEW_SHOW_FACTOR;
  }

  /** A sibling would take a viewer past the capacity for one that has a place in the site. */
  private boolean isOpen(Option option, Mover mover) {
    return option.route().hasRoom(option.homeward())
        && !(mover.viewer().isPastCapacity()
            && census.siblings().contains(option.route().partner.id))
        && (mover.viewer().roams() || !option.needsRoaming())
        && !option.route().partner.id.equals(mover.history().avoided());
  }

  /** A viewer whose own link is the limit, or is not yet known, would gain and free nothing. */
  private boolean canUseMore(Steerable viewer) {
    return census.mode() == SteeringMode.LOAD
        || viewer.shownRate() * priceHere() > LINK_TO_SPARE * viewer.baseRate();
  }

  private double priceHere() {
    return census.price().valueWith(-leavingBudgets);
  }

  private String homeOf(Steerable viewer) {
    return viewer.residence().home == null ? self : viewer.residence().home;
  }

  private List<Option> optionsOf(String home) {
    return optionsByHome.computeIfAbsent(home, this::findOptions);
  }

  private List<Option> findOptions(String home) {
    boolean own = home.equals(self);
    int hereMs = own ? 0 : detourHereMs.applyAsInt(home);
    List<Option> options = new ArrayList<>();
    for (Route route : routes) {
      Integer hops = reach.hostsOf(home).get(route.partner.id);
      Details details = route.quote.details();
      if (route.partner.id.equals(home)) {
        options.add(new Option(route, true, false, detourFactor(-hereMs), 0));
      } else if (hops != null && details != null && census.mode() != SteeringMode.OFF) {
        Terms terms = details.terms().getOrDefault(home, new Terms((hops - 1) * FAR_DETOUR_MS, 0));
        double factor = detourFactor(terms.detourMs() - hereMs);
        options.add(new Option(route, false, !own || hops > 1, factor, terms.surcharge()));
      }
    }
    return options;
  }

  private static double detourFactor(int ms) {
    return Math.pow(Router.FACTOR_A_DETOUR_MS, ms);
  }
}
