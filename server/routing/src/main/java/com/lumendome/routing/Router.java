package com.lumendome.routing;

import com.lumendome.media.Digest;
import com.lumendome.routing.SiteChoice.State;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a viewer's site: the open one whose price is lowest, once that is raised for its distance
 * and for what it lacks of the show. Steering weighs the same things later, and so finds little to
 * move. It holds no promise, since a site admits by its own rules and a player tries others. Any
 * thread may use it. journal/front-door.md has the figures behind each constant.
 */
public final class Router {
  /** At this price a viewer gets 48 Mbps of the reference show, and more would hardly show. */
  public static final double AMPLE_PRICE = 1.0 / 40;

  /**
   * Up to this price rate matters little, so it may be given up to keep viewers with their shows.
   */
  private static final double COMFORTABLE_PRICE = 3 * AMPLE_PRICE;

  /** 60 ms more of round trip cost about as much quality as a quarter of the rate. */
  public static final double FACTOR_A_DETOUR_MS = 1.004;

  /** Below this, load counts for nothing. Sites that were filled to the ample price would steer. */
  private static final double IDLE_PRICE = AMPLE_PRICE / 2;

  /** That of a site at its capacity, from which each viewer's part follows. */
  private static final double FULL_PRICE = 0.26;

  /** A site that is farther than this beyond the nearest open one is no choice at any price. */
  private static final double MAX_DETOUR_MS = 60;

  /** An empty site counts as dearer than one that holds the show by this share, as for 24 ms. */
  private static final double LACKS_SHOW = 0.1;

  /** Likewise one that lacks even the base layer, as for 56 ms, since a viewer can start late. */
  private static final double LACKS_BASE = 0.25;

  /** With so many other shows, a new one is taken to displace them, and doubles the site's cost. */
  private static final double CROWDED_SHOWS = 3;

  /**
   * That is multiplied by up to this much, by a draw that is the same at every node. So nodes that
   * have not heard of each other's choices still open a show at the same few sites.
   */
  private static final double NOT_ITS_SHOW = 9;

  /** Steering moves a routed viewer only to divide its cost by this. */
  private static final double WORTH_A_MOVE = 2;

  /**
   * About so many sites choose among the same sites from the same old news. Each takes its own
   * choices for theirs too, or together they would overfill the cheapest.
   */
  private static final int SITES_THAT_CHOOSE_ALIKE = 8;

  /** From a choice until the site's news counts the viewer. */
  private static final long ARRIVAL_US = 250_000;

  /** Likewise until its list of shows has the viewer's, in the largest fleet. */
  private static final long LISTING_US = 20_000_000;

  /** So many are named in each list, which is as many as the viewer protocol carries. */
  private static final int LISTED = 8;

  /**
   * Site ids.
   *
   * @param sites the viewer's home, and then that site's neighbors
   */
  public record Routing(List<String> sites, List<String> refuges) {}

  private final FleetMap map;
  private final FleetGossip gossip;
  private final List<FleetMap.Entry> sites;
  private final SiteDistances distances;
  private final List<SentViewers> sent;

  /** The shows of tickets that open later, so that the buyers of one are kept together. */
  private final List<SentViewers> booked;

  private final AdvanceSales advanceSales;

  /** How many viewers each of this node's choices stands for. An origin sells by itself. */
  private final int doors;

  private final Map<String, List<String>> refuges = new ConcurrentHashMap<>();

  public Router(FleetMap map, FleetGossip gossip) {
    this.map = map;
    this.gossip = gossip;
    sites = map.entries();
    boolean atSite = sites.stream().anyMatch(it -> it.id().equals(gossip.self()));
    doors = atSite ? Math.min(SITES_THAT_CHOOSE_ALIKE, sites.size()) : 1;
    distances = new SiteDistances(map);
    advanceSales = new AdvanceSales(sites.size());
    booked = Stream.generate(SentViewers::new).limit(sites.size()).toList();
    sent = Stream.generate(SentViewers::new).limit(sites.size()).toList();
  }

  /**
   * How many times cheaper than a routed viewer's site another must be for steering to move it
   * there. It goes by the router's own costs, so that steering does not undo a choice.
   */
  public static double tolerance(double price, boolean otherHasShow) {
    double cost = costOf(price) / (otherHasShow ? WORTH_A_MOVE : 1 + NOT_ITS_SHOW);
    return price / Math.min(cost, COMFORTABLE_PRICE * Math.pow(cost / COMFORTABLE_PRICE, 1.0 / 4));
  }

  /** Past the comfortable price, quality soon outweighs the show. */
  private static double costOf(double price) {
    double scarcity = Math.max(1, price / COMFORTABLE_PRICE);
    return price * scarcity * scarcity * scarcity;
  }

  /** Squeezes high costs in under {@link #MAX_DETOUR_MS}, and keeps their order. */
  private static double belowTheLimit(double cost) {
    double half = MAX_DETOUR_MS / 2;
    return cost <= half ? cost : MAX_DETOUR_MS - half * half / cost;
  }

  /** Whether the place says which sites are near, as a location does not where no site has one. */
  public boolean canUse(ViewerPlace place) {
    return distances.knows(place);
  }

  /** Chooses, and counts the viewer as on its way. The order of the cluster file settles a tie. */
  public Routing route(ViewerPlace place, Digest show, long nowUs) {
    return choose(place, show, null, nowUs);
  }

  /**
   * Chooses for a ticket that opens later. Those of one hour spread over the sites as their viewers
   * would, but take no place from anybody who comes now.
   */
  public Routing routeInAdvance(ViewerPlace place, Digest show, Instant opens, long nowUs) {
    return choose(place, show, advanceSales.homesOfThoseThatOpen(opens), nowUs);
  }

  private Routing choose(
      ViewerPlace place, Digest show, @Nullable AtomicIntegerArray inAdvance, long nowUs) {
    return sites.isEmpty()
        ? new Routing(List.of(), List.of())
        : new Weighing(msFrom(place), show, inAdvance, nowUs).route();
  }

  /** Every site, the best first. It counts nobody. */
  public List<SiteChoice> explain(ViewerPlace place, Digest show, long nowUs) {
    Weighing weighing = new Weighing(msFrom(place), show, null, nowUs);
    return IntStream.range(0, sites.size())
        .mapToObj(weighing::of)
        .sorted(SiteChoice.BEST_FIRST)
        .toList();
  }

  /**
   * Sites by which a player can tell where it is. They lie as far from this one and from each other
   * as can be, but for one that is drawn, so that not all players try the same.
   *
   * @param share they are taken from this share of the fleet, the nearest to the site
   */
  public List<String> landmarks(String site, double share, int draw, long nowUs) {
    double[] gapsMs = distances.fromSite(distances.numberOf(site)).clone();
    List<Integer> left =
        new ArrayList<>(
            IntStream.range(0, sites.size())
                .filter(i -> gapsMs[i] >= 1 && gossip.of(sites.get(i).id(), nowUs) != null)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> gapsMs[i]))
                .limit(Math.max(LISTED, (long) (share * sites.size())))
                .toList());
    List<String> chosen = new ArrayList<>();
    while (chosen.size() < LISTED && !left.isEmpty()) {
      Integer next =
          chosen.isEmpty()
              ? left.get(Math.floorMod(draw, left.size()))
              : Collections.max(left, Comparator.comparingDouble(i -> gapsMs[i]));
      left.removeIf(next::equals);
      chosen.add(sites.get(next).id());
      double[] fromNext = distances.fromSite(next);
      Arrays.setAll(gapsMs, i -> Math.min(gapsMs[i], fromNext[i]));
    }
    return chosen;
  }

  private List<String> bestRefugesOf(String home) {
    List<String> all = map.refugesOf(home).stream().map(Refuge::id).toList();
    return Shortlist.of(all, 2 * LISTED, map::siteOf, _ -> true);
  }

  private double[] msFrom(ViewerPlace place) {
    return distances.from(place).orElseGet(() -> new double[sites.size()]);
  }

  /** The sites as they are for one viewer. It looks only at those that matter. */
  private final class Weighing {
    private final double[] ms;
    private final int show;

    /** The homes of the tickets that open with this one; null if it is open. */
    private final @Nullable AtomicIntegerArray inAdvance;

    private final long nowUs;
    private int nearest;

    /** The nearest of those in the best state. */
    private int nearestUsable;

    Weighing(double[] ms, Digest show, @Nullable AtomicIntegerArray inAdvance, long nowUs) {
      this.inAdvance = inAdvance;
      this.ms = ms;
      this.show = HeldShows.key(show);
      this.nowUs = nowUs;

      for (int i = 0; i < ms.length; i++) {
        nearest = ms[i] < ms[nearest] ? i : nearest;
      }
      nearestUsable = nearest;
      State best = State.SILENT;
      for (int step = 0; step < ms.length; step++) {
        int i = (nearest + step) % ms.length;
        if (best != State.OPEN || ms[i] < ms[nearestUsable]) {
          State state = of(i).state();
          if (state.compareTo(best) < 0 || (state == best && ms[i] < ms[nearestUsable])) {
            best = state;
            nearestUsable = i;
          }
        }
      }
    }

    Routing route() {
      String home =
          IntStream.range(0, ms.length)
              .filter(i -> ms[i] - ms[nearestUsable] <= MAX_DETOUR_MS)
              .mapToObj(this::of)
              .min(SiteChoice.BEST_FIRST)
              .orElseThrow()
              .site();
      int number = distances.numberOf(home);
      if (inAdvance == null) {
        sent.get(number).add(show, nowUs);
      } else {
        inAdvance.incrementAndGet(number);
        booked.get(number).addShow(show, nowUs);
      }
      Stream<String> neighbors =
          sites.get(number).neighbors().stream()
              .map(id -> of(distances.numberOf(id)))
              .sorted(SiteChoice.BEST_FIRST)
              .map(SiteChoice::site);
      Predicate<String> isOpen = id -> of(distances.numberOf(id)).state() == State.OPEN;
      List<String> near = Shortlist.of(neighbors.toList(), LISTED - 1, map::siteOf, isOpen);
      List<String> ranked = refuges.computeIfAbsent(home, Router.this::bestRefugesOf);
      List<String> open =
          ranked.stream()
              .filter(isOpen)
              .sorted(Comparator.comparing(id -> !holdsBase(id)))
              .toList();
      List<String> openFirst = Stream.concat(open.stream(), ranked.stream()).distinct().toList();
      return new Routing(
          Stream.concat(Stream.of(home), near.stream()).toList(),
          Shortlist.of(openFirst, FleetMap.REFUGES_IN_A_LINK, map::siteOf, open::contains));
    }

    private boolean holdsBase(String edge) {
      FleetGossip.News news = gossip.of(edge, nowUs);
      return news != null && news.shows().baseShareOnDisk(show) > 0.5;
    }

    private double capacityOf(int number) {
      FleetMap.Entry site = sites.get(number);
      return (double) site.capacity() / site.place().machinesWith(site.id()).count();
    }

    /** A machine that is open shares in the free places of siblings that are drained or dead. */
    private double placesLentTo(int number) {
      FleetMap.Entry site = sites.get(number);
      double places = capacityOf(number);
      double free = 0;
      int open = 0;
      for (String machine : site.place().machinesWith(site.id()).ids()) {
        FleetGossip.News news = gossip.of(machine, nowUs);
        if (news != null && news.load().open()) {
          open++;
        } else {
          free += Math.max(0, places - (news == null ? 0 : news.load().viewers()));
        }
      }
      return free / Math.max(1, open);
    }

    SiteChoice of(int number) {
      FleetMap.Entry site = sites.get(number);
      FleetGossip.News news = gossip.of(site.id(), nowUs);
      long uncountedUs = news == null ? nowUs - LISTING_US : news.atUs() - ARRIVAL_US;
      int coming = sent.get(number).since(uncountedUs);
      int later = inAdvance == null ? 0 : inAdvance.get(number);
      double capacity = capacityOf(number);
      SiteLoad load = news == null ? new SiteLoad(false, 0, 0) : news.load();
      HeldShows shows = news == null ? HeldShows.NONE : news.shows();
      boolean open =
          load.open()
              && (load.viewers() + coming < capacity
                  || load.viewers() + coming < capacity + placesLentTo(number))
              && site.realSize() == sites.get(nearest).realSize();
      State state = news == null ? State.SILENT : open ? State.OPEN : State.CLOSED;
      // A site says 0 while all its viewers have enough, however close it is to having none to
      // spare.
      double price =
          Math.max(
              IDLE_PRICE,
              Math.max(load.price(), Math.min(AMPLE_PRICE, FULL_PRICE * load.viewers() / capacity))
                  + FULL_PRICE * doors * (coming + later) / capacity);
      boolean sentBefore =
          sent.get(number).anyOf(show, nowUs - LISTING_US)
              || (inAdvance != null && booked.get(number).anyOf(show, nowUs - LISTING_US));
      double holds = Math.max(shows.share(show), sentBefore ? HeldShows.ONLY_WATCHED : 0);
      double draw =
          new SplittableRandom((long) site.id().hashCode() << Integer.SIZE ^ show)
              .nextDouble(1, NOT_ITS_SHOW);
      int others = shows.shows() - (holds > 0 ? 1 : 0) + Math.min(1, coming + later);
      double crowded = Math.clamp(others / CROWDED_SHOWS, 0, 1);
      double forShow = 1 + (1 - holds) * (1 - holds) * (LACKS_SHOW + crowded * draw);
      forShow *= 1 + (1 - Math.max(holds, shows.baseShareOnDisk(show))) * LACKS_BASE;
      double detourMs = Math.max(0, ms[number] - ms[nearestUsable]);
      double felt = price * Math.pow(FACTOR_A_DETOUR_MS, detourMs);
      // Past the limit, a millisecond outweighs any price.
      double cost = detourMs > MAX_DETOUR_MS ? detourMs : belowTheLimit(costOf(felt) * forShow);
      return new SiteChoice(site.id(), state, load.viewers(), coming, detourMs, price, holds, cost);
    }
  }
}
