package com.lumendome.lab.trials;

import static com.lumendome.lab.trials.TrialMaker.DURATION_US;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.From;
import com.lumendome.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws one trial's faults, as episodes: something befalls a node, and later it is well again. */
final class FaultMaker {
  /** Time for a node to start and for viewers to refill their buffers. */
  private static final long RECOVERY_US = 5_000_000;

  /** A graceful restart may drain for this long before it starts again. */
  private static final long DRAIN_US = 10_000_000;

  private static final long SHORTEST_US = 50_000;
  private static final long LONGEST_US = 12_000_000;

  private final RandomGenerator random;

  /** Each machine of a site is in it by itself. */
  private final List<String> sites;

  private final Map<String, List<String>> machinesOfSite = new TreeMap<>();
  private final Scenario.Backend backend;
  private final List<Fault> faults = new ArrayList<>();

  FaultMaker(RandomGenerator random, List<Scenario.Site> edges, Scenario.Backend backend) {
    this.random = random;
    sites = edges.stream().map(Scenario.Site::id).toList();
    for (Scenario.Site edge : edges) {
      edge.place().edges().ifPresent(it -> machinesOfSite.put(it.site(), it.ids()));
    }
    this.backend = backend;
  }

  /**
   * One site or machine at a time, one origin at a time and one store of a group at a time, with
   * time to recover in between. Registrars may all fail at once, since the base layer does not need
   * them.
   */
  List<Fault> tame() {
    episodes(
        Stream.concat(sites.stream(), machinesOfSite.keySet().stream()).toList(),
        RECOVERY_US,
        4_000_000);
    return withTameBackend();
  }

  /**
   * Every site but the last fails or flaps on its own, with no time to recover. The other nodes
   * fare as in a tame trial.
   */
  List<Fault> stormy() {
    for (String site : sites.subList(0, sites.size() - 1)) {
      if (random.nextInt(3) == 0) {
        flap(site);
      } else {
        episodes(List.of(site), 0, random.nextLong(500_000, 4_000_000));
      }
    }
    return withTameBackend();
  }

  /** The same pause or cut again and again, with too little time between for a viewer to settle. */
  private void flap(String site) {
    long forUs = random.nextLong(200_000, 2_000_000);
    long everyUs = forUs + random.nextLong(SHORTEST_US, 1_000_000);
    boolean pauses = random.nextInt(3) == 0;
    From from = pick(List.of(From.values()));
    Direction direction = pick(List.of(Direction.values()));
    for (long atUs = random.nextLong(DURATION_US / 2); atUs < DURATION_US; atUs += everyUs) {
      faults.add(
          pauses
              ? new Fault.Pause(atUs, site, forUs)
              : new Fault.Isolate(atUs, site, forUs, from, direction));
    }
  }

  /**
   * One region at a time, with time to recover in between. Its sites follow each other in the list,
   * and each has the same episode.
   */
  void regionOutages(int sitesInARegion) {
    for (long atUs = random.nextLong(DURATION_US / 2); atUs < DURATION_US; ) {
      int first = sitesInARegion * random.nextInt(sites.size() / sitesInARegion);
      long seed = random.nextLong();
      long forUs = random.nextLong(2_000_000, LONGEST_US);
      long endUs = together(sites.subList(first, first + sitesInARegion), atUs, forUs, seed);
      atUs = endUs + RECOVERY_US + random.nextLong(1, 4_000_000);
    }
  }

  /** The faults so far, and those of a tame trial's other nodes. */
  List<Fault> withTameBackend() {
    episodes(backend.origins(), RECOVERY_US, DURATION_US);
    backend.traceStores().forEach(group -> episodes(group, RECOVERY_US, DURATION_US / 2));
    for (List<String> group : backend.registrars()) {
      group.forEach(registrar -> episodes(List.of(registrar), 0, DURATION_US));
    }
    return inOrder();
  }

  /** Every node on its own, with no time to recover. */
  List<Fault> wild() {
    long meanGapUs = random.nextLong(1_000_000, DURATION_US / 2);
    sites.forEach(site -> episodes(List.of(site), 0, meanGapUs));
    backend.nodes().forEach(node -> episodes(List.of(node), 0, 3 * meanGapUs));
    return inOrder();
  }

  /**
   * Faults for the moment at which a viewer's ticket is opened a second time: the site that has its
   * seat may not hear of it, and the registrars may forget that seat. Chance alone rarely lines
   * these up.
   */
  void contest(String seatedSite, long atUs) {
    if (random.nextInt(4) > 0) {
      long forUs = random.nextLong(SHORTEST_US, RECOVERY_US);
      faults.add(
          new Fault.Isolate(
              atUs, seatedSite, forUs, From.CLUSTER, pick(List.of(Direction.values()))));
    }
    if (random.nextBoolean()) {
      pick(backend.registrars()).forEach(node -> faults.add(new Fault.Restart(atUs, node, false)));
    }
  }

  private List<Fault> inOrder() {
    return faults.stream()
        .filter(fault -> fault.atUs() < DURATION_US)
        .sorted(Comparator.comparingLong(Fault::atUs))
        .toList();
  }

  /** Episodes that follow one another, each on one of the nodes. */
  private void episodes(List<String> nodes, long leastGapUs, long meanGapUs) {
    for (long atUs = random.nextLong(2 * meanGapUs); atUs < DURATION_US; ) {
      atUs = episode(pick(nodes), atUs) + leastGapUs + random.nextLong(1, 2 * meanGapUs);
    }
  }

  /** Returns when it ends. Lengths are spread evenly over their logarithm. */
  private long episode(String node, long atUs) {
    long forUs = (long) Math.exp(random.nextDouble(Math.log(SHORTEST_US), Math.log(LONGEST_US)));
    List<String> machines = machinesOfSite.get(node);
    return machines == null
        ? episode(node, atUs, forUs, random)
        : together(machines, atUs, forUs, random.nextLong());
  }

  private long together(List<String> nodes, long atUs, long forUs, long seed) {
    long endUs = atUs;
    for (String node : nodes) {
      endUs = episode(node, atUs, forUs, new SplittableRandom(seed));
    }
    return endUs;
  }

  private long episode(String node, long atUs, long forUs, RandomGenerator kinds) {
    long endUs = atUs + forUs;
    boolean isSite = sites.contains(node);
    switch (kinds.nextInt(isSite ? 9 : 8)) {
      case 0, 1 -> faults.add(new Fault.Pause(atUs, node, forUs));
      case 2, 3, 4 -> {
        From from = isSite ? pick(List.of(From.values()), kinds) : From.ALL;
        faults.add(
            new Fault.Isolate(atUs, node, forUs, from, pick(List.of(Direction.values()), kinds)));
      }
      case 5, 6, 7 -> {
        faults.add(new Fault.Crash(atUs, node));
        faults.add(
            pick(
                List.of(
                    new Fault.Restart(endUs, node, false),
                    new Fault.Wipe(endUs, node),
                    new Fault.Rollback(endUs, node, random.nextLong(atUs + 1)))));
      }
      default -> {
        faults.add(new Fault.Restart(atUs, node, true));
        return atUs + DRAIN_US;
      }
    }
    return endUs;
  }

  private <T> T pick(List<T> choices) {
    return pick(choices, random);
  }

  private static <T> T pick(List<T> choices, RandomGenerator by) {
    return choices.get(by.nextInt(choices.size()));
  }
}
