package com.lumendome.lab.sim;

import static java.util.stream.Collectors.groupingBy;

import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.lab.report.DistinctBytes;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.engine.Engine;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.sim.media.KeptExtents;
import com.lumendome.lab.sim.media.PhantomShow;
import com.lumendome.lab.sim.network.Lane;
import com.lumendome.media.Digest;
import com.lumendome.seats.Registrar;
import com.lumendome.seats.SeatMap;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scenario's nodes and shows, set up on an engine. After that every lane may read it. */
public final class World {
  /** Nodes start this long before the run, so that they may grant from its first moment. */
  private static final long WARM_UP_US = 2_000_000;

  /** The stores start earlier still, by enough to take in history of this many chunks a second. */
  private static final int HISTORY_CHUNKS_PER_S = 2_000;

  private static final long HISTORY_SLACK_US = 5_000_000;
  private static final long MIN_LOOKAHEAD_US = 500;
  private static final String SCHEME = "wss://";

  private final Scenario scenario;
  private final SimulationSettings settings;
  private final Assets assets;
  private final Engine engine;
  private final SalesQueues sales;
  private final Cluster cluster;
  private final HistoryProgram history;
  private final Map<String, List<Fault>> faults;
  private final Map<String, PhantomShow> shows = new LinkedHashMap<>();
  private final Map<Digest, PhantomShow> published = new HashMap<>();
  private final Map<String, SiteProgram> edges = new LinkedHashMap<>();
  private final Map<String, OriginProgram> origins = new HashMap<>();
  private final Map<String, StoreProgram> stores = new LinkedHashMap<>();
  private final DistinctBytes fetchedFromOrigins = new DistinctBytes();
  private final KeptExtents keptExtents = new KeptExtents(shows);

  /** Takes the folder in which sites keep their logs, or null if they keep none. */
  World(Scenario scenario, SimulationSettings settings, Assets assets, @Nullable Path runFolder) {
    this.scenario = scenario;
    this.settings = settings;
    this.assets = assets;
    cluster = new Cluster(settings.weather());
    sales = new SalesQueues(scenario);

    faults = scenario.faults().stream().collect(groupingBy(Fault::target));
    for (Scenario.Show show : scenario.shows()) {
      shows.put(show.id(), assets.show(scenario, show));
      published.put(show(show.id()).id(), show(show.id()));
    }
    history = new HistoryProgram(scenario, assets);
    long startUs = -HISTORY_SLACK_US - history.unsaved() * 1_000_000L / HISTORY_CHUNKS_PER_S;
    long nearestUs =
        scenario.viewers().stream()
            .mapToLong(viewer -> viewer.rttUs() / 2)
            .min()
            .orElse(Cluster.DELAY_US);
    engine =
        new Engine(
            startUs, Math.clamp(nearestUs, MIN_LOOKAHEAD_US, Cluster.DELAY_US), settings.threads());
    addNodes(startUs, runFolder);
  }

  static String addressOf(String site) {
    return SCHEME + site;
  }

  static String siteAt(String address) {
    return address.substring(SCHEME.length());
  }

  Scenario scenario() {
    return scenario;
  }

  SimulationSettings settings() {
    return settings;
  }

  Assets assets() {
    return assets;
  }

  SalesQueues sales() {
    return sales;
  }

  Engine engine() {
    return engine;
  }

  /** One way between a site and a viewer's socket. The viewer adds the rest of its round trip. */
  long delayUs() {
    return engine.lookaheadUs();
  }

  SeatMap seatMap() {
    return new SeatMap(scenario.backend().registrars(), SeatMap.MAX_LEASE_US);
  }

  PhantomShow show(String id) {
    return Objects.requireNonNull(shows.get(id), id);
  }

  KeptExtents keptExtents() {
    return keptExtents;
  }

  List<ListedShow> catalogue() {
    return shows.values().stream()
        .map(it -> new ListedShow(it.id(), it.segments(), false))
        .toList();
  }

  public Map<Digest, PhantomShow> published() {
    return published;
  }

  /** A stream of chance that follows from the scenario's seed and this name, and nothing else. */
  SplittableRandom chanceOf(String name) {
    return new SplittableRandom(scenario.seed() << Integer.SIZE ^ name.hashCode()).split();
  }

  /** The pauses that a noisy host gives a node, or the crowd, in order. */
  List<Fault.Pause> noiseAt(String target) {
    return faults.getOrDefault(target, List.of()).stream()
        .flatMap(
            fault ->
                fault instanceof Fault.NoisyHost noise
                    ? noise.pauses(scenario.seed()).stream()
                    : Stream.empty())
        .toList();
  }

  Host host(String name) {
    return cluster.host(name);
  }

  SiteProgram edge(String site) {
    return Objects.requireNonNull(edges.get(site), site);
  }

  OriginProgram origin(String name) {
    return Objects.requireNonNull(origins.get(name), name);
  }

  DistinctBytes fetchedFromOrigins() {
    return fetchedFromOrigins;
  }

  OriginLoad originLoad() {
    long sentBytes = origins.values().stream().mapToLong(OriginProgram::sentBytes).sum();
    return OriginLoad.of(sentBytes, fetchedFromOrigins);
  }

  Map<String, SiteProgram> edges() {
    return edges;
  }

  Map<String, StoreProgram> stores() {
    return stores;
  }

  /** Runs until the moment at which the scenario starts. */
  void warmUp() {
    engine.runUntil(0);
    if (history.unsaved() > 0) {
      throw new IllegalStateException(history.unsaved() + " chunks of history were not saved");
    }
  }

  /** The faults so far, as they happened. */
  List<Fault> met() {
    return scenario.nodes().stream()
        .flatMap(node -> host(node).met().stream())
        .sorted(Comparator.comparingLong(Fault::atUs))
        .toList();
  }

  private void addNodes(long startUs, @Nullable Path runFolder) {
    for (Scenario.Site site : scenario.sites()) {
      // The machines of a site share a lane, since they share a link.
      String firstId = site.machines().ids().getFirst();
      SiteProgram first = edges.get(firstId);
      edges.put(site.id(), new SiteProgram(this, site, first, runFolder));
      Lane lane = first == null ? engine.newLane() : host(firstId).lane();
      add(site.id(), edge(site.id()), lane, -WARM_UP_US);
    }
    SeatMap seats = seatMap();
    for (List<String> group : scenario.backend().registrars()) {
      group.forEach(
          name -> add(name, host -> new Registrar(seats, host, host.clockUs()), -WARM_UP_US));
    }
    List<List<String>> groups = scenario.backend().traceStores();
    for (String name : groups.stream().flatMap(List::stream).toList()) {
      Fault.SlowDisk.refuse(faults.getOrDefault(name, List.of()), "a simulated trace store");
      StoreProgram store = new StoreProgram(groups);
      stores.put(name, store);
      add(name, store, startUs);
    }
    for (String name : scenario.backend().origins()) {
      origins.put(name, new OriginProgram(this));
      add(name, origin(name), -WARM_UP_US);
    }
    add("the history uploader", history, startUs + Host.BOOT_US);
  }

  private void add(String name, Program program, long bootUs) {
    add(name, program, engine.newLane(), bootUs);
  }

  private void add(String name, Program program, Lane lane, long bootUs) {
    List<Fault> own = faults.getOrDefault(name, List.of());
    Host host = new Host(name, lane, cluster, program, own, chanceOf(name));
    host.suffer(noiseAt(name));
    cluster.add(host);
    host.bootAt(bootUs);
  }
}
