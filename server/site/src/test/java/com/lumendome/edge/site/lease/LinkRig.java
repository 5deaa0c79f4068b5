package com.lumendome.edge.site.lease;

import static com.lumendome.edge.site.link.LinkBudget.TICK_US;

import com.lumendome.edge.site.link.LinkDemand;
import com.lumendome.edge.site.link.LinkShare;
import com.lumendome.machine.Peers;
import com.lumendome.node.config.SiteMachines;
import com.lumendome.seats.Registrar;
import com.lumendome.seats.SeatMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A site's leases and three registrars in virtual time. It adds up the slices in true time. */
final class LinkRig {
  static final double LINK = 1e8;
  static final List<String> REGISTRARS = List.of("r1", "r2", "r3");
  private static final SeatMap MAP = new SeatMap(List.of(REGISTRARS), SeatMap.MAX_LEASE_US);

  private record Event(long atUs, long order, Runnable action) {}

  final SplittableRandom random;
  final Map<String, LinkDemand> demands = new TreeMap<>();

  /** Senders and receivers between which nothing passes. */
  final Set<List<String>> cuts = new HashSet<>();

  long jitterUs = 500;
  double loss;
  double stragglers;
  double drift;
  boolean keepsDisks;
  private final Map<String, LinkLease> leases = new TreeMap<>();

  private final Map<String, Life> lives = new TreeMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
  private final TreeMap<Long, Double> sliceSteps = new TreeMap<>();
  private final TreeMap<Long, Double> leasedSteps = new TreeMap<>();
  private long nowUs;
  private long scheduled;

  private final class Life {
    final long offsetUs = random.nextLong(-1L << 40, 1L << 40);
    final double pace = 1 + (random.nextBoolean() ? drift : -drift);
    long pausedUntilUs;
    long tickEndUs = Long.MIN_VALUE;
    Registrar registrar;
    LinkLease lease;
    LinkShare share;

    long clockUs() {
      return offsetUs + (long) (nowUs * pace);
    }

    long trueUs(long clockUs) {
      return (long) ((clockUs - offsetUs) / pace);
    }
  }

  LinkRig(long seed) {
    random = new SplittableRandom(seed);
    REGISTRARS.forEach(this::startRegistrar);
  }

  static LinkTerms file(double link, String... machines) {
    return file("site", link, 100, List.of(machines));
  }

  /** The usual capacity is 100. */
  static LinkTerms file(String site, double link, int capacity, List<String> machines) {
    return new LinkTerms(new SiteMachines(site, machines), link, capacity, 100);
  }

  void startRegistrar(String id) {
    Life life = new Life();
    life.registrar = new Registrar(MAP, peers(id), life.clockUs());
    lives.put(id, life);
  }

  void start(LinkTerms file) {
    file.machines().ids().forEach(id -> start(id, file));
  }

  /** It crashes first, if it runs. */
  void start(String id, LinkTerms file) {
    Life life = new Life();
    life.lease = new LinkLease(id, random.nextLong(), file, MAP, peers(id), life.clockUs());
    LinkLease earlier = leases.put(id, life.lease);
    if (keepsDisks && earlier != null) {
      life.lease.presumeLargestFloorShare(earlier.largestFloorShare());
    }
    lives.put(id, life);
    // No process starts before the last tick of its predecessor has ended.
    in(id, life, 2 * TICK_US + random.nextLong(TICK_US), () -> tick(id, life));
  }

  /** With a data folder from when no floor was more than this share of the link. */
  void startOnOldDisk(String id, LinkTerms file, double share) {
    start(id, file);
    lives.get(id).lease.presumeLargestFloorShare(share);
  }

  /** For a machine that has never run, and that a copied file has added. */
  void startNew(String id, LinkTerms file) {
    start(id, file);
    lives.get(id).lease.waitFor(_ -> true);
  }

  void edit(LinkTerms file, String... ids) {
    for (String id : ids) {
      if (runs(id)) {
        lives.get(id).lease.follow(file);
      }
    }
  }

  void crash(String id) {
    lives.remove(id);
  }

  void pause(String id, double seconds) {
    if (runs(id)) {
      lives.get(id).pausedUntilUs = nowUs + (long) (seconds * 1e6);
    }
  }

  void cutOff(String id, List<String> others) {
    others.forEach(other -> cuts.addAll(List.of(List.of(id, other), List.of(other, id))));
  }

  boolean runs(String id) {
    return lives.containsKey(id);
  }

  LinkShare share(String id) {
    return lives.get(id).share;
  }

  void run(double seconds) {
    long endUs = nowUs + (long) (seconds * 1e6);
    while (!events.isEmpty() && events.peek().atUs <= endUs) {
      Event next = events.remove();
      nowUs = next.atUs;
      next.action.run();
    }
    nowUs = endUs;
  }

  /** The greatest sum of all slices so far. */
  double peak() {
    return peak(sliceSteps);
  }

  /** The same of those within which a machine might grant. */
  double leasedPeak() {
    return peak(leasedSteps);
  }

  /** From now on, the peaks are those of later times. */
  void forgetPeaks() {
    for (TreeMap<Long, Double> steps : List.of(sliceSteps, leasedSteps)) {
      double level = steps.headMap(nowUs).values().stream().mapToDouble(it -> it).sum();
      steps.headMap(nowUs).clear();
      steps.merge(nowUs, level, Double::sum);
    }
  }

  private static double peak(Map<Long, Double> steps) {
    double sum = 0;
    double peak = 0;
    for (double step : steps.values()) {
      sum += step;
      peak = Math.max(peak, sum);
    }
    return Math.rint(peak);
  }

  private void tick(String id, Life life) {
    long clockUs = life.clockUs();
    long fromUs = Math.max(life.tickEndUs, clockUs - 5_000);
    life.tickEndUs = clockUs + TICK_US - 1_000;
    life.share =
        life.lease.shareFor(
            fromUs, life.tickEndUs, demands.getOrDefault(id, LinkDemand.NONE), clockUs);
    for (TreeMap<Long, Double> steps :
        life.share.leased() ? List.of(sliceSteps, leasedSteps) : List.of(sliceSteps)) {
      steps.merge(life.trueUs(fromUs), life.share.slice(), Double::sum);
      steps.merge(life.trueUs(life.tickEndUs), -life.share.slice(), Double::sum);
    }
    in(id, life, TICK_US, () -> tick(id, life));
  }

  private Peers peers(String from) {
    return (to, message) -> {
      if (!cuts.contains(List.of(from, to)) && random.nextDouble() >= loss) {
        after(random.nextLong(jitterUs), () -> deliver(from, to, message));
        if (random.nextDouble() < stragglers) {
          after(random.nextLong(4_000_000), () -> deliver(from, to, message));
        }
      }
    };
  }

  private void deliver(String from, String to, byte[] message) {
    Life life = lives.get(to);
    if (life != null && life.lease != null) {
      in(to, life, 0, () -> life.lease.takes(from, message, life.clockUs()));
    } else if (life != null) {
      in(to, life, 0, () -> life.registrar.receive(from, message, life.clockUs()));
    }
  }

  /** Runs something in one life of a node, once that is not paused. */
  private void in(String id, Life life, long delayUs, Runnable action) {
    after(
        delayUs,
        () -> {
          if (nowUs < life.pausedUntilUs) {
            in(id, life, life.pausedUntilUs - nowUs, action);
          } else if (life.equals(lives.get(id))) {
            action.run();
          }
        });
  }

  private void after(long delayUs, Runnable action) {
    events.add(new Event(nowUs + delayUs, scheduled++, action));
  }
}
