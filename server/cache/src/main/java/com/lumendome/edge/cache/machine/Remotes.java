package com.lumendome.edge.cache.machine;

import com.lumendome.edge.cache.machine.Remote.Kind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sources in their order. A <em>holder</em> is a store or an origin, which has whole shows. */
final class Remotes {
  /** A source that is no farther needs none of what is done against distance. */
  static final long NEAR_MS = 30;

  /**
   * All sites want a showing's segment at once, which is too much for one store. So they split into
   * groups with a first choice each, and what is behind the stores sends one copy for each group.
   */
  private static final int MOST_GROUPS = 4;

  /** A crowd fetches four segments at once, so one group already keeps this many stores busy. */
  private static final int STORES_A_GROUP = 4;

  /**
   * Leaving a store makes the next one fetch whole files. So a lost ping must not cause it, nor the
   * half second for which nginx holds a request while it fetches the file for another.
   */
  private static final int STORE_GRACE = 4;

  /** The trials of 120 sites then weigh about a quarter of one copy of a show. */
  private static final long TRIAL_EVERY_MS = 4_000;

  private final Map<String, Remote> known = new HashMap<>();
  private final Map<Remote, Pinger> pingers = new HashMap<>();
  private final CacheMachine.Ports ports;
  private final CacheTime time;
  private List<Remote> stores = List.of();
  private List<Remote> origins = List.of();
  private List<Remote> neighbors = List.of();
  private List<Remote> holders = List.of();
  private List<Remote> all = List.of();
  private int crowdOffset;
  private long trialAtMs;
  private long sharpTrialAtMs;
  private volatile long roundTripMs;
  private volatile long readMs;

  Remotes(CacheMachine.Ports ports, CacheTime time) {
    this.ports = ports;
    this.time = time;
  }

  /** A source that was known before keeps its health. */
  void use(Collection<String> origins, Collection<String> neighbors) {
    this.origins = named(origins, Kind.ORIGIN);
    this.neighbors = named(neighbors, Kind.NEIGHBOR);
    regroup();
  }

  void useStores(Collection<String> stores, int site) {
    int groups = Math.clamp(stores.size() / STORES_A_GROUP, 1, MOST_GROUPS);
    crowdOffset = Math.floorMod(site, groups) * (stores.size() / groups);
    this.stores = named(stores, Kind.STORE);
    regroup();
  }

  /** How many sources can say that a show does not exist. */
  int holders() {
    return holders.size();
  }

  /** Whether every holder is down. */
  boolean isCutOff() {
    return holders.stream().allMatch(Remote::isDown);
  }

  /** Whether to ask a second source for a base layer, only to learn if the first is at fault. */
  boolean takeTrial() {
    boolean due = time.nowMs() >= trialAtMs;
    if (due) {
      trialAtMs = time.nowMs() + TRIAL_EVERY_MS;
    }
    return due;
  }

  /** The same for sharp tiles, whose trials must not use up those of base layers. */
  boolean takeSharpTrial() {
    boolean due = time.nowMs() >= sharpTrialAtMs;
    if (due) {
      sharpTrialAtMs = time.nowMs() + TRIAL_EVERY_MS;
    }
    return due;
  }

  /** Whether the operator has been told of every holder. */
  boolean areAllFailing() {
    return holders.stream().allMatch(remote -> remote.health.isFailing());
  }

  /** To the farthest holder that is up. Any thread may ask. */
  long roundTripMs() {
    return roundTripMs;
  }

  /** What the slowest of them takes to read a file. Any thread may ask. */
  long readMs() {
    return readMs;
  }

  /** What a fetch takes on a connection that has been idle, if nothing is overloaded. */
  long fetchMs() {
    return SourceDelay.ROUND_TRIPS_A_FETCH * roundTripMs + readMs;
  }

  /** After this, a fetch that somebody waits for is overdue. */
  long patienceMs() {
    return SourceRace.PATIENCE_MS + SourceRace.PATIENCE_ROUND_TRIPS * roundTripMs + readMs;
  }

  /** How long a source may keep a fetch waiting before it can be blamed for that. */
  long graceMs(Remote source) {
    return patienceMs() * (source.kind == Kind.STORE ? STORE_GRACE : 1);
  }

  boolean areFar() {
    return roundTripMs > NEAR_MS;
  }

  Pinger pinger(Remote holder) {
    return pingers.computeIfAbsent(holder, _ -> new Pinger(holder, ports.sources(), time));
  }

  /** The first in order that {@code suits}. */
  @Nullable Remote first(Fetch<?> fetch, Predicate<Remote> suits) {
    // Each segment has its own first choice, which spreads the load and suits the sources' caches.
    long place =
        (long) StoredFile.Name.of(fetch.wanted).segment() + (int) fetch.wanted.show().word0();
    Remote next = first(place + (fetch.forCrowd ? crowdOffset : 0), stores, suits);
    next = next != null ? next : first(place, origins, suits);
    return next != null ? next : first(place, neighbors, suits);
  }

  void tick() {
    long farthestMs = -1;
    long slowestMs = 0;
    for (Remote remote : holders) {
      pinger(remote).tick();
      if (!remote.isDown()) {
        farthestMs = Math.max(farthestMs, remote.delay.roundTripMs());
        slowestMs = Math.max(slowestMs, remote.delay.readMs());
      }
    }
    if (farthestMs >= 0) {
      roundTripMs = farthestMs;
      readMs = slowestMs;
    }
    all.forEach(remote -> remote.health.tick());
  }

  private static @Nullable Remote first(long place, List<Remote> remotes, Predicate<Remote> suits) {
    for (int i = 0; i < remotes.size(); i++) {
      Remote remote = remotes.get(Math.floorMod(place + i, remotes.size()));
      if (suits.test(remote)) {
        return remote;
      }
    }
    return null;
  }

  private void regroup() {
    holders = Stream.concat(stores.stream(), origins.stream()).toList();
    List<Remote> now = Stream.concat(holders.stream(), neighbors.stream()).toList();
    all.stream().filter(remote -> !now.contains(remote)).forEach(gone -> gone.health.clear());
    all = now;
  }

  private List<Remote> named(Collection<String> names, Kind kind) {
    return names.stream()
        .sorted()
        .map(name -> known.computeIfAbsent(name, _ -> new Remote(name, kind, ports, time)))
        .toList();
  }
}
