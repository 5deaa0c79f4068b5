package com.lumendome.web;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.web.FleetView.Event;
import com.lumendome.web.FleetView.Takeover;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the dashboard remembers of the cluster. It is handed readings and the time. Thread-safe. */
final class FleetState {
  /** Viewers leave a dead site before the dashboard calls it silent. */
  private static final long NOTICE_MS = 2_000;

  /** A failover is shown for this long even if the site is back at once: its viewers are not. */
  private static final long FAILOVER_MS = 15_000;

  /** A page that has not asked for this long is taken to be closed. */
  private static final long SHOWN_MS = 3_000;

  /** The site that a page opens on gives way only to one that is this much busier. */
  private static final double BUSIER = 1.5;

  private final EventLog events = new EventLog();
  private final SteeringWatch steering = new SteeringWatch();
  private ViewerTotal total = new ViewerTotal();
  private final Map<String, Loss> losses = new HashMap<>();

  /** When a page last showed each edge in full. */
  private final Map<String, Long> shownAtMs = new HashMap<>();

  private Map<String, WatchedNode> nodes = new HashMap<>();
  private ClusterFile cluster;
  private Map<String, FleetView.Place> places = Map.of();
  private String busiest = "";
  private long nowMs;

  /**
   * A site lost its viewers.
   *
   * @param viewers how many it had
   * @param rescuesBefore each neighbor's count before that
   * @param takenIn how far each count has risen in the failover, after which it stands
   */
  private record Loss(
      long atMs,
      int viewers,
      Map<String, Long> rescuesBefore,
      Map<String, Integer> takenIn,
      Map<String, Arrivals> arrivals) {}

  /** A site's count of rescues before and after a failover. */
  private record Arrivals(long from, long to) {}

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
    if (cluster.sites().stream()
        .map(site -> nodes.get(site.id()))
        .anyMatch(it -> it == null || it.reading().equals(Reading.PENDING))) {
      total = new ViewerTotal(); // The earlier rounds lack a site.
    }
    Map<String, WatchedNode> present = new HashMap<>();
    Map<String, Integer> lost = new HashMap<>();
    for (Member member : cluster.members()) {
      String id = member.id();
      WatchedNode node = Objects.requireNonNullElseGet(nodes.get(id), () -> new WatchedNode(id));
      Reading reading = readings.apply(id);
      if (!nodes.isEmpty() && !nodes.containsKey(id)) {
        events.add(new Event(nowMs, id, Event.Kind.ADDED, reading.health(), 0));
      }
      int had = node.reading().viewers();
      if ((asked.test(id) || !node.knows(reading)) && node.update(reading, nowMs, events)) {
        lost.put(id, had);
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
    lost.forEach((id, had) -> losses.put(id, newLoss(id, had)));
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
    total.update(
        answering.keySet().stream().mapToInt(this::viewersStillAt).sum(),
        answering.values().stream().mapToInt(Figures::trying).sum(),
        nowMs);
  }

  /**
   * The edges that pages show in full, those whose drain is under way, and those that may be taking
   * a lost neighbor's viewers.
   */
  synchronized Set<String> watched() {
    shownAtMs.values().removeIf(atMs -> atMs < nowMs - SHOWN_MS);
    Set<String> ids = new HashSet<>(shownAtMs.keySet());
    losses.values().stream()
        .filter(loss -> nowMs - loss.atMs <= FAILOVER_MS)
        .forEach(loss -> ids.addAll(loss.rescuesBefore.keySet()));
    nodes.keySet().stream()
        .filter(id -> node(id).reading().health() == Health.DRAINING && viewers(id) > 0)
        .forEach(ids::add);
    return ids;
  }

  /** Shows the busiest site in full if none has the id. */
  synchronized FleetView view(String siteId) {
    SiteSpec chosen =
        cluster.sites().stream()
            .filter(site -> site.id().equals(siteId))
            .findFirst()
            .orElseGet(() -> cluster.site(busiest));
    WatchedNode node = node(chosen.id());
    shownAtMs.put(chosen.id(), nowMs);
    Map<String, Takeover> takeovers = takeovers();
    return new FleetView(
        nowMs,
        cluster.settings().byteScale(),
        total.count(),
        cluster.sites().stream().map(site -> site(site.id(), takeovers.get(site.id()))).toList(),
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

  private void chooseBusiest() {
    String most =
        Collections.max(cluster.sites(), Comparator.comparingInt(site -> viewers(site.id()))).id();
    if (cluster.sites().stream().noneMatch(site -> site.id().equals(busiest))
        || viewers(most) > BUSIER * viewers(busiest)) {
      busiest = most;
    }
  }

  private Loss newLoss(String site, int viewers) {
    Map<String, Long> before = new HashMap<>();
    for (String id : cluster.site(site).neighbors()) {
      node(id)
          .history
          .answerAt(Math.min(nowMs - NOTICE_MS, node(site).history.answeredMs()))
          .ifPresent(then -> before.put(id, then.rescues()));
    }
    return new Loss(nowMs, viewers, before, new HashMap<>(), new HashMap<>());
  }

  /** A site counts a viewer each time that it comes, so the counts can pass what was lost. */
  private void follow(String site, Loss loss) {
    loss.rescuesBefore.forEach(
        (id, before) -> {
          Figures now = nodes.containsKey(id) ? node(id).reading().figures() : null;
          if (now != null && now.rescues() > before && nowMs - loss.atMs <= FAILOVER_MS) {
            loss.arrivals.put(id, new Arrivals(before, now.rescues()));
            int known = loss.takenIn.getOrDefault(id, 0);
            int missing = loss.viewers - loss.takenIn.values().stream().mapToInt(n -> n).sum();
            int count =
                (int) Math.min(now.rescues() - before, Math.min(known + missing, now.viewers()));
            if (count > known) {
              loss.takenIn.put(id, count);
            }
          }
        });
    if (viewers(site) > 0) {
      loss.rescuesBefore.clear(); // It is back, so who leaves it from now on was not lost then.
    }
  }

  private boolean isOver(String site, Loss loss) {
    return !nodes.containsKey(site)
        || (node(site).reading().health() != Health.SILENT && nowMs - loss.atMs >= FAILOVER_MS);
  }

  /** A frozen site's last answer stands for a while, in which its viewers turn up next door. */
  private int viewersStillAt(String site) {
    long ageMs = node(site).reading().ageMs();
    Map<String, Integer> had = ageMs == 0 ? Map.of() : neighborsAt(site, nowMs - ageMs);
    int left =
        had.entrySet().stream()
            .mapToInt(it -> Math.max(0, viewers(it.getKey()) - it.getValue()))
            .sum();
    return Math.max(0, viewers(site) - left);
  }

  private Map<String, Integer> neighborsAt(String site, long atMs) {
    Map<String, Integer> viewers = new HashMap<>();
    cluster.site(site).neighbors().forEach(id -> viewers.put(id, node(id).history.viewersAt(atMs)));
    return viewers;
  }

  /** For each site, all that it has taken in, and the neighbor since whose loss most have come. */
  private Map<String, Takeover> takeovers() {
    Map<String, Takeover> takeovers = new HashMap<>();
    losses.forEach(
        (lost, loss) ->
            loss.takenIn.forEach(
                (neighbor, count) ->
                    takeovers.merge(
                        neighbor,
                        new Takeover(lost, count),
                        (a, b) -> a.viewers() >= b.viewers() ? a : b)));
    takeovers.replaceAll((site, most) -> new Takeover(most.from(), takenInBy(site)));
    return takeovers;
  }

  /** Failovers that overlap have seen the same arrivals, which count once. */
  private int takenInBy(String site) {
    int claimed = losses.values().stream().mapToInt(it -> it.takenIn.getOrDefault(site, 0)).sum();
    return (int)
        losses.values().stream()
            .flatMap(loss -> Stream.ofNullable(loss.arrivals.get(site)))
            .flatMapToLong(arrivals -> LongStream.range(arrivals.from(), arrivals.to()))
            .distinct()
            .limit(claimed)
            .count();
  }

  private int viewers(String site) {
    return node(site).reading().viewers();
  }

  private FleetView.Site site(String id, @Nullable Takeover takeover) {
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
        takeover,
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
