package com.lumendome.edge.cache.machine.source;

import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.Remote.Kind;
import com.lumendome.transport.pacing.SourceLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sources in their order. A <em>holder</em> is a store or an origin, which has whole shows. */
public final class Remotes {
  /** A source that is no farther needs none of what is done against distance. */
  public static final long NEAR_MS = 30;

  /** For a source's own work. It is a small part of a player's base buffer. */
  public static final long PATIENCE_MS = 200;

  /** Two to open a connection, and then those of the fetch. */
  public static final int PATIENCE_ROUND_TRIPS = 2 + SourceDelay.ROUND_TRIPS_A_FETCH;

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

  /** Two owners on the way, at each of which an answer waits for a tick. */
  private static final int USUAL_HOPS = 2;

  private static final long HOP_MS = 25;

  /** Fetches are planned with the way through owners for so long after the last that took it. */
  private static final long DETOUR_REMEMBERED_MS = 10_000;

  /** Origins show no queue while sites feed each other, so one that they showed is remembered. */
  private static final long NARROW_REMEMBERED_MS = 300_000;

  /** Sites take turns, so that a tick's work does not grow with the fleet. */
  private static final int SITES_A_TICK = 16;

  /** A holder whose link viewers fill shows a queue more often than this. */
  private static final long QUEUE_REMEMBERED_MS = 10_000;

  /**
   * Holders that have shown no load for so long are idle. Full ones show some every second or two.
   */
  private static final long IDLE_AFTER_MS = 3_000;

  /** The backlog at the holders if every site has asked for its share of base layers. */
  private static final double SHARE_S = 0.2;

  public final Owners owners;
  public final BaseBacklog backlog;

  private final Map<String, Remote> known = new HashMap<>();
  private final Map<Remote, Pinger> pingers = new HashMap<>();
  private final CachePorts ports;
  private final CacheTime time;
  private List<Remote> stores = List.of();
  private List<Remote> origins = List.of();
  private List<Remote> sites = List.of();
  private List<Remote> holders = List.of();
  private Set<Remote> all = Set.of();

  /** The holders, and the sites that may owe an answer. */
  private final Set<Remote> inUse = new LinkedHashSet<>();

  private int siteTurn;
  private int crowdGroup;
  private boolean ownerAwaited;
  private long ownerAskedAtMs;
  private double ownerRoundTripMs;
  private final long[] trialAtMsByLayer = new long[2];
  private volatile long roundTripMs;
  private volatile long readMs;

  public Remotes(CachePorts ports, CacheTime time) {
    this.ports = ports;
    this.time = time;
    owners = new Owners(time);
    backlog = new BaseBacklog(this, time);
  }

  /** A source that was known before keeps its health. */
  public void useOrigins(Collection<String> origins) {
    this.origins = named(origins, Kind.ORIGIN);
    regroup();
  }

  public void useSites(FeedingFleet fleet) {
    sites = named(fleet.otherNodes(), Kind.SITE);
    owners.use(fleet.self(), fleet.others(), name -> Objects.requireNonNull(known.get(name)));
    regroup();
  }

  public void askedOwner(Remote site) {
    inUse.add(site);
    ownerAskedAtMs = time.nowMs();
    ownerRoundTripMs += (site.delay.roundTripMs() - ownerRoundTripMs) / 8;
  }

  /** Whether the source's path passes a test. For a site, any holder's path will do. */
  public boolean anyBehind(Remote source, Predicate<SourceDelay> test) {
    return source.isSite() ? anyHolder(test) : test.test(source.delay);
  }

  public boolean leadsToStore(Remote source) {
    return source.kind == Kind.STORE || (source.isSite() && hasStores());
  }

  /** Whether the holders could not feed every site by themselves, as far as is known. */
  public boolean areNarrow() {
    return wereNarrowSince(time.nowMs() - NARROW_REMEMBERED_MS)
        || Double.isFinite(narrowBytesPerSecond())
        || hasAskedForItsShare();
  }

  /** A lost region's viewers reach all other sites at once, before any ping can show a queue. */
  private boolean hasAskedForItsShare() {
    long baseBytes = holders.stream().mapToLong(it -> it.flyingBytes - it.flyingSharpBytes).sum();
    return baseBytes > 0 && baseBytes * (sites.size() + 1.0) > SHARE_S * statedBytesPerSecond();
  }

  /**
   * Whether the holders seem able to stand in for an owner. Late pings are soon forgotten here,
   * since a moment without CPU looks the same. A link that warmings fill shows only in refusals.
   */
  public boolean haveRoom() {
    long sinceMs = time.nowMs() - IDLE_AFTER_MS;
    return !wereNarrowSince(sinceMs)
        && holders.stream().noneMatch(it -> it.wasFullSince(sinceMs))
        && !wereBusySince(time.nowMs() - NARROW_REMEMBERED_MS)
        && Double.isInfinite(narrowBytesPerSecond())
        && !isCutOff();
  }

  /** How long base layers wait for each other at the holders. */
  public long backlogMs() {
    return backlog.ms();
  }

  long statedBacklogMs() {
    return holders.stream()
        .filter(it -> !it.isDown())
        .mapToLong(it -> it.delay.load().backlogMs())
        .max()
        .orElse(0);
  }

  /** Of the widest origin's path, which is infinite unless samples have shown it to be narrow. */
  double narrowBytesPerSecond() {
    long sinceMs = time.nowMs() - NARROW_REMEMBERED_MS;
    return (hasStores() ? stores : origins)
        .stream()
            .mapToDouble(it -> pinger(it).width.narrowBytesPerSecond(sinceMs))
            .max()
            .orElse(Double.POSITIVE_INFINITY);
  }

  /** Whether a holder that is up passes a test. */
  public boolean anyHolder(Predicate<SourceDelay> test) {
    return holders.stream().anyMatch(it -> !it.isDown() && test.test(it.delay));
  }

  /** Whether a holder has shown a queue since then. */
  public boolean wereNarrowSince(long atMs) {
    return backlog.wasLongSince(atMs)
        || holders.stream()
            .anyMatch(it -> it.delay.wasQueuedSince(atMs) || it.delay.wasBusySince(atMs));
  }

  public void useStores(Collection<String> stores, int site) {
    int groups = Math.clamp(stores.size() / STORES_A_GROUP, 1, MOST_GROUPS);
    crowdGroup = Math.floorMod(site, groups);
    this.stores = named(stores, Kind.STORE);
    regroup();
  }

  /** How many sources can say that a show does not exist. */
  public int holders() {
    return holders.size();
  }

  /** Whether every holder is down. */
  public boolean isCutOff() {
    for (Remote holder : holders) {
      if (!holder.isDown()) {
        return false;
      }
    }
    return true;
  }

  /** Whether to ask a second source, only to learn if the first is at fault. */
  public boolean takeTrial(boolean sharp) {
    int layer = sharp ? 1 : 0;
    boolean due = time.nowMs() >= trialAtMsByLayer[layer];
    if (due) {
      trialAtMsByLayer[layer] = time.nowMs() + TRIAL_EVERY_MS;
    }
    return due;
  }

  /** Whether the operator has been told of every holder that it does not answer. */
  public boolean areAllOutOfReach() {
    return holders.stream().allMatch(Remote::isOutOfReach);
  }

  /** To the farthest holder that is up. Any thread may ask. */
  public long roundTripMs() {
    return roundTripMs;
  }

  /**
   * What the slowest of them takes to read a file, and owners to pass it on. Any thread may ask.
   */
  public long readMs() {
    return readMs;
  }

  /** What a fetch takes on a connection that has been idle, if nothing is overloaded. */
  public long fetchMs() {
    return SourceDelay.ROUND_TRIPS_A_FETCH * roundTripMs + readMs;
  }

  /** After this, a fetch that somebody waits for is overdue. */
  public long patienceMs() {
    return PATIENCE_MS + PATIENCE_ROUND_TRIPS * roundTripMs + readMs;
  }

  /** How long a source may keep a fetch waiting before it can be blamed for that. */
  public long graceMs(Remote source) {
    return patienceMs() * (source.kind == Kind.STORE ? STORE_GRACE : 1);
  }

  public boolean areFar() {
    return roundTripMs > NEAR_MS;
  }

  public Pinger pinger(Remote holder) {
    return pingers.computeIfAbsent(
        holder,
        _ -> new Pinger(holder, ports.sources(), time, this::isCutOff, () -> sites.size() + 1));
  }

  /** An owner may be waiting for the holders, so for viewers their paths are watched too. */
  public void fetchWaitsFor(Remote source, boolean forViewers) {
    pinger(source).fetchWaits();
    ownerAwaited |= source.isSite() && forViewers;
  }

  /** What the sources that are up still owe. The others must not hold the window shut. */
  public long flyingBytes(boolean sharp) {
    long bytes = 0;
    boolean cutOff = isCutOff();
    for (Remote remote : inUse) {
      long owed = sharp ? remote.flyingSharpBytes : remote.flyingBytes - remote.flyingSharpBytes;
      bytes += remote.isDown() && !cutOff ? 0 : owed;
    }
    return bytes;
  }

  /** What the holders that are up ask for their bytes, each counting by its link. */
  public double price() {
    double sum = 0;
    double rates = 0;
    for (Remote holder : holders) {
      SourceLoad load = holder.isDown() ? SourceLoad.UNKNOWN : holder.delay.load();
      sum += load.bytesPerSecond() * load.price();
      rates += load.bytesPerSecond();
    }
    return rates > 0 ? sum / rates : 0;
  }

  /** What the holders' links carry, which is infinite unless all of them say. */
  public double statedBytesPerSecond() {
    double sum = 0;
    for (Remote holder : holders) {
      SourceLoad load = holder.delay.load();
      sum += load.hasQueue() ? load.bytesPerSecond() : Double.POSITIVE_INFINITY;
    }
    return sum;
  }

  /** Whether a holder has said since then that its link is full. */
  public boolean wereBusySince(long atMs) {
    for (Remote holder : holders) {
      if (holder.delay.wasBusySince(atMs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * What the first choices' paths are known to take at once. That of a store cannot be measured.
   */
  public long widthBytes() {
    return hasStores()
        ? 0
        : origins.stream()
            .filter(it -> !it.isDown())
            .mapToLong(it -> pinger(it).width.bytes())
            .sum();
  }

  /** Whether to fetch a crowd's levels whole, which saves requests to stores and costs bytes. */
  public boolean hasWideStores() {
    long sinceMs = time.nowMs() - QUEUE_REMEMBERED_MS;
    return hasStores() && stores.stream().noneMatch(it -> it.delay.wasQueuedSince(sinceMs));
  }

  public boolean hasStores() {
    return !stores.isEmpty();
  }

  /**
   * The first holder that {@code suits}. Each segment has its own order, which spreads the load and
   * suits the stores' caches. Of the origins, the one that owes least comes first, so that a
   * showing's segment does not fill one link and leave the others idle.
   */
  public @Nullable Remote first(Wanted wanted, boolean forCrowd, Predicate<Remote> suits) {
    long key = Owners.key(wanted.show(), SegmentKey.of(wanted).segment());
    if (hasStores()) {
      List<Remote> ranked = new ArrayList<>(stores);
      ranked.sort(Comparator.comparingDouble(remote -> remote.rank(key)));
      Collections.rotate(ranked, forCrowd ? -crowdGroup : 0);
      for (Remote store : ranked) {
        if (suits.test(store)) {
          return store;
        }
      }
    }
    // Sites do not know each other's debts, so a show's segments take turns.
    Remote least = null;
    for (int turn = 0; turn < origins.size(); turn++) {
      Remote origin =
          origins.get(Math.floorMod(turn - Math.floorMod(key, origins.size()), origins.size()));
      if (suits.test(origin) && (least == null || debtBytes(origin) < debtBytes(least))) {
        least = origin;
      }
    }
    return least;
  }

  private static double debtBytes(Remote origin) {
    return Math.max((double) origin.owedBytes, origin.delay.load().backlogBytes());
  }

  public void tick() {
    if (ownerAwaited && areNarrow()) {
      (hasStores() ? stores : origins).forEach(it -> pinger(it).fetchWaits());
    }
    ownerAwaited = false;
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
      boolean detours = time.nowMs() - ownerAskedAtMs < DETOUR_REMEMBERED_MS;
      readMs = slowestMs + (detours ? USUAL_HOPS * (HOP_MS + (long) ownerRoundTripMs) : 0);
    }
    holders.forEach(holder -> holder.health.tick());
    for (int i = 0; i < Math.min(SITES_A_TICK, sites.size()); i++) {
      Remote site = sites.get(siteTurn % sites.size());
      siteTurn = (siteTurn + 1) % sites.size();
      pinger(site).tick();
      site.health.tick();
    }
    inUse.removeIf(it -> it.isSite() && it.owedBytes == 0);
  }

  private void regroup() {
    holders = Stream.concat(stores.stream(), origins.stream()).toList();
    Set<Remote> now = new LinkedHashSet<>(holders);
    now.addAll(sites);
    all.stream().filter(remote -> !now.contains(remote)).forEach(gone -> gone.health.clear());
    all = now;
    inUse.retainAll(now);
    inUse.addAll(holders);
  }

  private List<Remote> named(Collection<String> names, Kind kind) {
    return names.stream()
        .sorted()
        .map(name -> known.computeIfAbsent(name, _ -> new Remote(name, kind, ports, time)))
        .toList();
  }
}
