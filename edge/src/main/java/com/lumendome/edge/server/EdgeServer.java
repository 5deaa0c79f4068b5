package com.lumendome.edge.server;

import static com.lumendome.edge.server.Answers.await;
import static java.util.stream.Collectors.toMap;

import com.lumendome.auction.Allocator;
import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.CacheLimits;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.SiteStatus;
import com.lumendome.media.Digest;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Response;
import com.lumendome.seats.SeatMap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One site's process: it wires a {@link Site} to its cache, its viewers and its node. */
public final class EdgeServer {
  /** A site normally admits one viewer for each 5 Mbps of its link. */
  private static final int MBPS_A_VIEWER = 5;

  /** What one thread encrypts and sends with about half its time to spare. */
  private static final double MBPS_A_THREAD = 2_500;

  /** A handshake takes about 1 ms at any byte scale, so a full site joins in half a second. */
  private static final double VIEWERS_A_THREAD = 500;

  /** After this many the compiler has little left to do. */
  private static final int REHEARSALS = 5;

  /** Of the cache's memory. The rest is what it has evicted and the collector has yet to free. */
  private static final double LIVE_SHARE = 2.0 / 3;

  /** How long an edge that is told to stop waits for its viewers to move. */
  private static final Duration DRAIN_TIME = Duration.ofSeconds(15);

  private static final Duration DRAIN_POLL = Duration.ofMillis(50);

  private final Node node;
  private final Cache cache;
  private final SiteDriver driver;
  private final ViewerMeters meters;
  private final long grantsFromUs;
  private volatile boolean rehearsing;

  /**
   * Starts the edge. Closing the node stops it.
   *
   * @param recordFolder where to write the site's part of a run's record, if anywhere
   */
  public EdgeServer(Node node, Allocator allocator, @Nullable Path recordFolder)
      throws IOException {
    this.node = node;
    SiteSpec spec = node.cluster().site(node.id());
    SiteConfig config = config(node.cluster(), spec);
    CacheLimits limits =
        new CacheLimits(
            (long) (((long) spec.cacheMemoryMb() << 20) * LIVE_SHARE),
            (long) spec.cacheDiskMb() << 20,
            CacheLimits.PATIENCE);
    cache = node.own(new Cache(node.dataFolder().resolve("cache"), limits, node.metrics()));
    useSources(node.cluster());
    SiteLog record =
        recordFolder == null
            ? new SiteLog() {}
            : node.own(RecordFile.inBackground(recordFolder, node.id(), config.incarnation()));
    long startUs = MachineLoop.nowUs();
    grantsFromUs = startUs + node.cluster().settings().leaseUs();
    driver =
        new SiteDriver(
            log -> new Site(config, new Site.Ports(cache, node.peers(), log, allocator), startUs),
            record,
            node.metrics());
    meters = new ViewerMeters(node.metrics());
    new NeighborRoutes(cache, config.wireBytesPerSecond()).addTo(node.routes());
    addOperatorRoutes();
    node.onChange(this::follow);
    node.loop().afterEachCycle(driver.outbox()::dispatch);
    node.own(
        new ViewerPort(
            spec.viewerListen().resolve(),
            () -> node.membership().viewerTls(),
            threads(spec, config),
            driver,
            new NodeTickets(node),
            ViewerLimits.standard(config.byteScale()),
            meters));
    node.start();
    node.loop().start(driver, Site.TICK_US);
    SiteMeters.register(this::siteStatus, node.metrics());
  }

  /**
   * Blocks while it warms the JVM up, if this is a large site. It serves viewers meanwhile. It is
   * ready after the first rehearsal, and gives up the others when a viewer comes.
   */
  public void rehearse(Supplier<Allocator> allocators) throws IOException, InterruptedException {
    if (!NodeLauncher.isSmallEdge(node.cluster(), node.id())) {
      rehearsing = true;
      // The first request on a cluster port is slow at both ends. Its answer does not matter.
      node.cluster().origins().forEach(origin -> node.client().get(origin.id(), "/health", 1_000));
      rehearseOnce(allocators.get(), () -> false);
      rehearsing = false;
      BooleanSupplier over = () -> meters.connections.get() > 0 || node.loop().ended().isDone();
      for (int done = 1; done < REHEARSALS && !over.getAsBoolean(); done++) {
        rehearseOnce(allocators.get(), over);
      }
    }
  }

  private void rehearseOnce(Allocator allocator, BooleanSupplier over)
      throws IOException, InterruptedException {
    Rehearsal.play(
        allocator,
        node.membership().viewerTls(),
        node.tickets()::rehearse,
        node.dataFolder().resolve("rehearsal"),
        over);
  }

  /** For a process of its own: when that is told to stop, its viewers move away first. */
  public void stopWithProcess() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::drainAndClose));
    NodeLauncher.exitWithLauncher();
  }

  private static SiteConfig config(ClusterFile cluster, SiteSpec spec) {
    double byteScale = cluster.byteScaleAt(spec.id());
    return new SiteConfig(
        spec.id(),
        new SecureRandom().nextLong(),
        spec.linkMbps() * 1e6 / 8 * byteScale,
        byteScale,
        spec.capacity().orElse(Math.max(1, (int) (spec.linkMbps() / MBPS_A_VIEWER))),
        neighborUrls(cluster, spec),
        SeatMap.of(cluster),
        cluster.traceIds());
  }

  private static int threads(SiteSpec spec, SiteConfig config) {
    double forBytes = spec.linkMbps() * config.byteScale() / MBPS_A_THREAD;
    double wanted = Math.ceil(Math.max(forBytes, config.capacity() / VIEWERS_A_THREAD));
    return Math.clamp((long) wanted, 1, Math.min(16, Runtime.getRuntime().availableProcessors()));
  }

  private static Map<String, String> neighborUrls(ClusterFile cluster, SiteSpec spec) {
    String scheme = cluster.settings().tls() ? "wss://" : "ws://";
    Map<String, String> urls = new LinkedHashMap<>();
    spec.neighbors().forEach(id -> urls.put(id, scheme + cluster.site(id).viewerAddress()));
    return urls;
  }

  private void follow(ClusterFile cluster) {
    useSources(cluster);
    Map<String, String> urls = neighborUrls(cluster, cluster.site(node.id()));
    node.loop().execute(_ -> driver.site().neighbors(urls));
  }

  private void useSources(ClusterFile cluster) {
    cache.useSources(
        sources(cluster.origins().stream().map(Member::id).toList(), true),
        sources(cluster.site(node.id()).neighbors(), false));
  }

  private Map<String, Source> sources(List<String> ids, boolean origins) {
    return ids.stream().collect(toMap(id -> id, id -> new NodeSource(node.client(), id, origins)));
  }

  private void addOperatorRoutes() {
    Warmer warmer = new Warmer(cache);
    node.readyUnless(this::problem);
    node.describeWith(
        () -> await(node.loop().call(_ -> driver.status((long) meters.sentBytes.count()))));
    node.routes()
        .post("/v1/drain", Access.OPERATOR, _ -> Response.json(Map.of("viewers", drain(true))))
        .delete("/v1/drain", Access.OPERATOR, _ -> Response.json(Map.of("viewers", drain(false))))
        .post(
            "/v1/warm/{show}",
            Access.OPERATOR,
            request -> Response.json(warmer.warm(Digest.parse(request.path("show")))));
  }

  private Optional<String> problem() {
    if (rehearsing) {
      return Optional.of("it is warming its code up");
    }
    if (MachineLoop.nowUs() < grantsFromUs) {
      return Optional.of("it grants nothing for one seat length after it starts");
    }
    return siteStatus().draining() ? Optional.of("it is draining") : Optional.empty();
  }

  private SiteStatus siteStatus() {
    return await(node.loop().call(_ -> driver.site().status()));
  }

  /** Returns how many viewers are left. */
  private int drain(boolean draining) {
    node.loop()
        .execute(
            _ -> {
              if (draining) {
                driver.site().drain();
              } else {
                driver.site().undrain();
              }
            });
    return siteStatus().viewers();
  }

  private void drainAndClose() {
    try (node) {
      boolean canMove = !node.cluster().site(node.id()).neighbors().isEmpty();
      long untilUs = MachineLoop.nowUs() + DRAIN_TIME.toNanos() / 1_000;
      while (canMove
          && !node.loop().ended().isDone()
          && MachineLoop.nowUs() < untilUs
          && drain(true) > 0) {
        LockSupport.parkNanos(DRAIN_POLL.toNanos());
      }
    }
  }
}
