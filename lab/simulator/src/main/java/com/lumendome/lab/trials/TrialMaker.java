package com.lumendome.lab.trials;

import static java.util.stream.Collectors.toMap;

import com.lumendome.config.SitePlace;
import com.lumendome.lab.heads.Fireworks;
import com.lumendome.lab.heads.SyntheticHead;
import com.lumendome.lab.heads.Temperament;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.link.WifiModel;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.LinkConditions;
import com.lumendome.lab.scenario.MachineSpread;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.SimulatedConditions;
import com.lumendome.lab.sim.ViewerAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws one trial's cluster and crowd. They are small, so that thousands of trials are cheap. */
final class TrialMaker {
  static final long DURATION_US = 24_000_000;

  /** Earlier seeds keep the schedules that they are known by. */
  private static final long FIRST_BATCHED_SEED = 5_000_000_000L;

  /**
   * Wi-Fi's usual beacon interval. A device that saves power wakes for each, or for every third.
   */
  private static final long BEACON_US = 102_400;

  private static final int SHOW_SECONDS = 60;
  private static final int HEADS = 16;
  private static final int HISTORY = 5;
  private static final int REGION_SITES = 3;
  private static final long DETOUR_US = 10_000;

  /** Two clocks then differ by 0.8%, just within the 1% that seats allow. */
  private static final double MAX_DRIFT = 0.004;

  /**
   * A simulated core has time for the messages and base layer of about so many. All of a tame
   * trial's viewers fit in half of one, since the compiler may take the other half.
   */
  private static final int VIEWERS_A_CORE = 1_600;

  private static final List<Scenario.Show> SHOWS =
      List.of(
          new Scenario.Show(
              "known",
              SHOW_SECONDS,
              1,
              IntStream.range(HEADS, HEADS + HISTORY).mapToObj(TrialMaker::head).toList()),
          new Scenario.Show("new", SHOW_SECONDS, 2, List.of()));

  private final long seed;
  private final boolean wild;
  private final boolean stormy;
  private final SplittableRandom random;
  private final SplittableRandom links;
  private final SplittableRandom strains;
  private final SplittableRandom batches;

  /** Of each edge. */
  private final int shards;

  /** Whether every site begins with as many viewers as it admits, or one fewer. */
  private final boolean crowded;

  /** Whether one site of a wide ring is full and the others nearly empty, so that guests go far. */
  private final boolean lopsided;

  /** Whether the ring has three to five regions, whose sites fail together. */
  private final boolean regional;

  /** Draws how many machines each site has; null if each has one. */
  private final @Nullable SplittableRandom edges;

  TrialMaker(long seed) {
    this.seed = seed;
    wild = (seed & 1) == 1;
    stormy = (seed & 3) == 2;
    random = new SplittableRandom(seed).split();
    links = new SplittableRandom(~seed).split();
    strains = new SplittableRandom(Long.reverse(seed)).split();
    batches = new SplittableRandom(seed * 257 + 11).split();
    // The first thousand are plain, and so the cheapest.
    boolean plain = seed < 1_000;
    shards = plain ? 1 : 1 + Math.floorMod(seed, 5);
    regional = !plain && !stormy && new SplittableRandom(seed * 31 + 7).nextInt(4) == 0;
    SplittableRandom machines = new SplittableRandom(seed * 131 + 3);
    edges = !plain && !regional && machines.nextInt(5) < 2 ? machines : null;
    crowded = strained(4);
    lopsided = !regional && !stormy && !crowded && new SplittableRandom(-seed).nextInt(6) == 0;
  }

  Trial make() {
    boolean oneCore = strained(3);
    List<Scenario.Site> wholeSites = sites(oneCore);
    MachineSpread spread = new MachineSpread(wholeSites);
    List<Scenario.Site> sites = spread.machines();
    List<Scenario.Viewer> viewers = viewers(wholeSites);
    viewers.replaceAll(spread::atMachine);
    Scenario.Backend backend =
        new Scenario.Backend(oneIn(4) ? 2 : 1, oneIn(4) ? 2 : 1, Scenario.Cache.DEFAULT);
    FaultMaker faults = new FaultMaker(random, sites, backend);
    for (int n = wild ? random.nextInt(6) : 0; n > 0; n--) {
      Scenario.Viewer first = pick(viewers);
      Scenario.Viewer twin = viewer(first.id(), pick(sites).id(), first.show());
      viewers.add(twin);
      faults.contest(first.site(), twin.joinUs());
    }
    if (regional) {
      faults.regionOutages(REGION_SITES);
    }
    MachineMaker machines = new MachineMaker(seed, wild);
    Scenario scenario =
        scenario(
            seed,
            sites,
            viewers,
            machines.addSlowDisks(
                wild
                    ? faults.wild()
                    : stormy
                        ? faults.stormy()
                        : regional ? faults.withTameBackend() : faults.tame(),
                sites,
                backend),
            machines.equip(backend, viewers.size()));
    SimulatedConditions weather =
        wild
            ? new SimulatedConditions(
                MAX_DRIFT,
                random.nextLong(200_000),
                random.nextDouble(0.15),
                random.nextDouble(0.2))
            : new SimulatedConditions(
                MAX_DRIFT,
                random.nextLong(35_000),
                random.nextDouble(0.01),
                random.nextDouble(0.02));
    weather = weather.withShards(shards);
    List<ViewerAction> antics = wild ? antics(viewers) : List.of();
    if (oneCore) {
      double coresForAll = strains.nextDouble(0.1, wild ? 4 : 0.5);

      double slowdown = Math.min(coresForAll * VIEWERS_A_CORE / viewers.size(), 1_000);
      return new Trial(scenario, weather.withCpuSlowdown(slowdown), antics, wild);
    }
    return new Trial(
        scenario, oneIn(3) ? weather.withCpuShare(cpuShare(scenario)) : weather, antics, wild);
  }

  /**
   * A tame edge can write the base layer of every viewer there is, at the rate that promise 3 asks
   * of a link.
   */
  private double cpuShare(Scenario scenario) {
    double thinnestMbps =
        scenario.sites().stream().mapToDouble(Scenario.Site::linkMbps).min().orElseThrow();
    return Math.max(
        random.nextDouble(0.1, 1), wild ? 0 : 1.6 * scenario.viewers().size() / thinnestMbps);
  }

  static Scenario scenario(
      long seed,
      List<Scenario.Site> sites,
      List<Scenario.Viewer> viewers,
      List<Fault> faults,
      Scenario.Backend backend) {
    return new Scenario(
        "trial-" + seed, seed, DURATION_US, 1, SHOWS, sites, viewers, faults, backend);
  }

  static TraceSource head(int number) {
    return new SyntheticHead(
        Temperament.CONCERT, Fireworks.SHOWN, 1, number, 0, SHOW_SECONDS * 1_000_000L);
  }

  /** Each site has every other as a neighbor, or the next one and the one before. */
  private List<Scenario.Site> sites(boolean oneCore) {
    boolean wideRing = strained(4) || lopsided;
    int count = wideRing ? strains.nextInt(5, 7) : random.nextInt(2, 5) + (stormy ? 1 : 0);
    count = regional ? REGION_SITES * random.nextInt(3, 6) : count;
    boolean ring = wideRing || regional || (!stormy && oneIn(2));
    boolean statesRegions = regional && oneIn(2);
    List<Scenario.Site> sites = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<String> neighbors = new ArrayList<>();
      for (int step = 1; step < count; step++) {
        if (!ring || step == 1 || step == count - 1) {
          neighbors.add("s" + ((i + step) % count + 1));
        }
      }
      // The site that a storm spares has capacity for half of all viewers, and link for them all.
      int capacity = stormy && i == count - 1 ? 2 * count : random.nextInt(4, 7);
      capacity *= lopsided ? 2 : 1;
      sites.add(
          new Scenario.Site(
              "s" + (i + 1),
              5 * capacity,
              neighbors,
              MachineSpread.withEdges(
                  statesRegions ? SitePlace.in("r" + (i / REGION_SITES + 1)) : SitePlace.UNSTATED,
                  "s" + (i + 1),
                  edges == null || (stormy && i == count - 1) ? 1 : edges.nextInt(1, 5)),
              false,
              oneCore ? OptionalInt.of(1) : OptionalInt.empty(),
              Scenario.Site.USUAL_QUEUE_US,
              1,
              lopsided ? neighbors.stream().collect(toMap(id -> id, _ -> DETOUR_US)) : Map.of(),
              Optional.empty()));
    }
    return sites;
  }

  /** In a tame trial no site starts with more viewers than it admits. */
  private List<Scenario.Viewer> viewers(List<Scenario.Site> sites) {
    List<Scenario.Viewer> viewers = new ArrayList<>();
    for (Scenario.Site site : sites) {
      int drawn = random.nextInt(1, wild ? 6 : 5);
      drawn = !lopsided ? drawn : site.equals(sites.getFirst()) ? site.capacity() : drawn % 2;
      boolean spared = stormy && site.equals(sites.getLast());
      for (int n = crowded && !spared ? site.capacity() - drawn % 2 : drawn; n > 0; n--) {
        viewers.add(viewer("v" + viewers.size(), site.id(), pick(SHOWS).id()));
      }
    }
    return viewers;
  }

  private Scenario.Viewer viewer(String id, String site, String show) {
    boolean late = oneIn(wild || stormy ? 2 : 4);
    Scenario.Viewer viewer =
        new Scenario.Viewer(
            id,
            site,
            show,
            random.nextLong(!late ? 1_000_000 : stormy ? DURATION_US * 3 / 4 : DURATION_US / 2),
            random.nextInt(30_000) * 1_000L,
            oneIn(5) ? random.nextLong(3_000_000, DURATION_US) : DURATION_US,
            pick(
                wild
                    ? List.of(1.0, 1.6, 3.0, 25.0, 200.0, 1000.0)
                    : List.of(10.0, 25.0, 50.0, 200.0)),
            random.nextLong(10, wild ? 301 : 81) * 1_000,
            head(random.nextInt(HEADS)),
            conditions());
    return seed >= FIRST_BATCHED_SEED && batches.nextInt(4) == 0 ? batched(viewer) : viewer;
  }

  /** Half of these links are slow too, if they are steady. */
  private Scenario.Viewer batched(Scenario.Viewer it) {
    LinkConditions own = it.conditions();
    boolean slow = batches.nextBoolean() && own.clean();
    return new Scenario.Viewer(
        it.id(),
        it.site(),
        it.show(),
        it.joinUs(),
        it.startUs(),
        it.watchUs(),
        slow ? batches.nextDouble(1.8, 5) : it.linkMbps(),
        it.rttUs(),
        it.trace(),
        new LinkConditions(
            own.lossPct(), own.trace(), batches.nextLong(20_000, (wild ? 3 : 1) * BEACON_US)));
  }

  /** A tame link loses up to 1% of packets, or drops out for up to 300 ms. */
  private LinkConditions conditions() {

    return switch (links.nextInt(8)) {
      case 0 -> new LinkConditions(links.nextDouble(wild ? 10 : 1), null);
      case 1 -> new LinkConditions(wild ? links.nextDouble(2) : 0, wifi());
      default -> LinkConditions.CLEAN;
    };
  }

  private LinkTrace wifi() {
    return WifiModel.trace(
        DURATION_US,
        () -> links.nextDouble(wild ? 1 : 10, 100),
        wild ? 4 : 10,
        () -> links.nextDouble(100, wild ? 3_000 : 300),
        links);
  }

  /** Each is done by a different viewer, and only by one with a single player that stays. */
  private List<ViewerAction> antics(List<Scenario.Viewer> viewers) {
    List<ViewerAction> antics = new ArrayList<>();
    for (Scenario.Viewer viewer : viewers) {
      boolean single =
          viewers.stream().filter(other -> other.id().equals(viewer.id())).count() == 1;
      if (single && viewer.watchUs() == DURATION_US && oneIn(5)) {
        long atUs = viewer.joinUs() + random.nextLong(1, 5_000_000);
        ViewerAction.Kind kind = pick(List.of(ViewerAction.Kind.values()));
        antics.add(new ViewerAction(kind, viewer.id(), atUs, random.nextLong(100_000, 6_000_000)));
      }
    }
    return antics;
  }

  private boolean strained(int oneIn) {
    return strains.nextInt(oneIn) == 0;
  }

  private boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
