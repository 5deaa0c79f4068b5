package com.lumendome.web;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.web.FleetView.Event;
import com.lumendome.web.FleetView.Takeover;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the dashboard remembers of the cluster. It is handed readings and the time. Thread-safe. */
final class FleetState {
  /** A failover is shown for this long even if the site is back at once: its viewers are not. */
  private static final long FAILOVER_MS = 15_000;

  /** A page that has not asked for this long is taken to be closed. */
  private static final long SHOWN_MS = 3_000;

  /** The site that a page opens on gives way only to one that is this much busier. */
  private static final double BUSIER = 1.5;

  private final EventLog events = new EventLog();
  private final SteeringWatch steering = new SteeringWatch();
  private final Map<String, LostAudience> losses = new TreeMap<>();

  /** When a page last showed each edge in full. */
  private final Map<String, Long> shownAtMs = new HashMap<>();

  private Map<String, WatchedNode> nodes = new HashMap<>();
  private ClusterFile cluster;
  private Map<String, FleetView.Place> places = Map.of();
  private String busiest = "";
  private int total;
  private long nowMs;

  FleetState(ClusterFile cluster) {
    this.cluster = cluster;
    update(cluster, _ -> Reading.PENDING, 0);
  }

  synchronized void update(ClusterFile cluster, Function<String, Reading> readings, long nowMs) {
    update(cluster, readings, _ -> true, nowMs);
  }

  synchronized void update(
      ClusterFile cluster,
      Function<String, Reading> readings,
      Predicate<String> asked,
      long nowMs) {
    places =
        places.isEmpty() || !cluster.equals(this.cluster) ? FleetView.Place.allOf(cluster) : places;
    this.cluster = cluster;
    this.nowMs = nowMs;
    Map<String, Reading> round =
        cluster.members().stream().map(Member::id).collect(Collectors.toMap(id -> id, readings));
    Map<String, WatchedNode> present = new HashMap<>();
    for (Member member : cluster.members()) {
      String id = member.id();
      WatchedNode node = Objects.requireNonNullElseGet(nodes.get(id), () -> new WatchedNode(id));
      Reading reading = Objects.requireNonNull(round.get(id));
      if (!nodes.isEmpty() && !nodes.containsKey(id)) {
        events.add(new Event(nowMs, id, Event.Kind.ADDED, reading.health(), 0));
      }
      ViewingIds had = node.reading().viewings();
      boolean lost =
          (asked.test(id) || !node.knows(reading))
              && node.update(reading, figuresOfSite(member, round), nowMs, events);
      if (lost || reading.health() == Health.SILENT) {
        losses.values().forEach(loss -> loss.forget(id));
      }
      if (lost) {
        losses.put(id, new LostAudience(had, nowMs));
      }
      present.put(id, node);
    }
    nodes.keySet().stream()
        .filter(id -> !present.containsKey(id))
        .forEach(
            id ->
                events.add(
                    new Event(
                        nowMs, id, Event.Kind.REMOVED, node(id).reading().health(), viewers(id))));
    nodes = present;
    losses.entrySet().removeIf(loss -> isOver(loss.getKey(), loss.getValue()));
    losses.forEach(this::follow);
    chooseBusiest();
    Map<String, Figures> answering = new LinkedHashMap<>();
    for (SiteSpec site : cluster.sites()) {
      Figures figures = node(site.id()).reading().figures();
      if (figures != null) {
        answering.put(site.id(), figures);
      }
    }
    steering.update(answering, nowMs);
    total = ViewingIds.total(answering.keySet().stream().map(this::viewings).toList());
  }

  /**
   * The edges that pages show in full, those whose drain is under way, and those that may be taking
   * a lost neighbor's viewers.
   */
  synchronized Set<String> watched() {
    shownAtMs.values().removeIf(atMs -> atMs < nowMs - SHOWN_MS);
    Set<String> ids = new HashSet<>(shownAtMs.keySet());
    losses.forEach(
        (site, loss) -> {
          if (nowMs - loss.atMs <= FAILOVER_MS) {
            ids.addAll(cluster.site(site).neighbors());
          }
        });
    nodes.keySet().stream()
        .filter(id -> node(id).reading().health() == Health.DRAINING && viewers(id) > 0)
        .forEach(ids::add);
    return ids;
  }

  /**
   * Shows one edge in full: the one with that id, or the first of the site with it, or for no id
   * the busiest. Empty if there is no such edge or site.
   */
  synchronized Optional<FleetView> view(String id) {
    String wanted = id.isEmpty() ? busiest : id;
    return cluster.sites().stream()
        .filter(edge -> edge.id().equals(wanted) || edge.machines().site().equals(wanted))
        .min(Comparator.comparing(edge -> !edge.id().equals(wanted)))
        .map(this::view);
  }

  private FleetView view(SiteSpec chosen) {
    WatchedNode node = node(chosen.id());
    shownAtMs.put(chosen.id(), nowMs);
    return new FleetView(
        nowMs,
        cluster.settings().byteScale(),
        total,
        cluster.sites().stream().map(site -> site(site.id())).toList(),
        cluster.members().stream().filter(m -> m.role() != Role.EDGE).map(this::backend).toList(),
        events.newestFirst(),
        steering.news(),
        new FleetView.Selected(
            chosen.id(),
            chosen.machines(),
            chosen.neighbors().stream().map(this::neighbor).toList(),
            node.reading().figures(),
            node.history.samples()));
  }

  private List<Figures> figuresOfSite(Member node, Map<String, Reading> round) {
    return node.role() != Role.EDGE
        ? List.of()
        : cluster.site(node.id()).machines().ids().stream()
            .flatMap(id -> Stream.ofNullable(round.getOrDefault(id, Reading.PENDING).figures()))
            .toList();
  }

  private void chooseBusiest() {
    String most =
        Collections.max(cluster.sites(), Comparator.comparingInt(site -> viewers(site.id()))).id();
    if (cluster.sites().stream().noneMatch(site -> site.id().equals(busiest))
        || viewers(most) > BUSIER * viewers(busiest)) {
      busiest = most;
    }
  }

  /** The site itself comes first: a viewer that it still has is not taken in if it leaves later. */
  private void follow(String site, LostAudience loss) {
    loss.lookAt(site, viewings(site));
    cluster.site(site).neighbors().forEach(id -> loss.lookAt(id, viewings(id)));
  }

  private boolean isOver(String site, LostAudience loss) {
    return !nodes.containsKey(site)
        || (node(site).reading().health() != Health.SILENT && nowMs - loss.atMs >= FAILOVER_MS);
  }

  private List<Takeover> takeoversOf(String site) {
    return losses.entrySet().stream()
        .map(loss -> new Takeover(loss.getKey(), loss.getValue().foundAt(site)))
        .filter(takeover -> takeover.viewers() > 0 && !takeover.from().equals(site))
        .toList();
  }

  private ViewingIds viewings(String site) {
    return node(site).reading().viewings();
  }

  private int viewers(String site) {
    return node(site).reading().viewers();
  }

  private FleetView.Site site(String id) {
    Reading reading = node(id).reading();
    Figures figures = reading.figures();
    return new FleetView.Site(
        id,
        Objects.requireNonNull(places.get(id)),
        reading.health(),
        reading.note(),
        reading.warnings(),
        node(id).troubleAtMs(),
        node(id).stalls(),
        figures == null ? null : FleetView.Now.of(figures),
        node(id).fill.rates(),
        node(id).lastMinute.total(),
        node(id).baseMisses(),
        node(id).history.turn().rightDeg(),
        node(id).history.turn().upDeg(),
        takeoversOf(id),
        steering.away(id));
  }

  private FleetView.Neighbor neighbor(String id) {
    return new FleetView.Neighbor(
        id, node(id).history.samples().stream().map(Sample::viewers).toList());
  }

  private FleetView.Backend backend(Member member) {
    Reading reading = node(member.id()).reading();
    return new FleetView.Backend(
        member.id(), member.role().command(), reading.health(), reading.note(), reading.warnings());
  }

  private WatchedNode node(String id) {
    return Objects.requireNonNull(nodes.get(id), id);
  }
}
