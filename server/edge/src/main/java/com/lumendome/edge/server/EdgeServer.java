package com.lumendome.edge.server;

import static com.lumendome.edge.server.shows.Answers.await;

import com.lumendome.auction.Allocator;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteMachines;
import com.lumendome.control.ControlLog;
import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.StoreSources;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.server.feeding.FeedingWire;
import com.lumendome.edge.server.monitoring.CacheHealth;
import com.lumendome.edge.server.monitoring.RecentReadiness;
import com.lumendome.edge.server.monitoring.SiteHealth;
import com.lumendome.edge.server.monitoring.SteeringReporter;
import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.port.ViewerLimits;
import com.lumendome.edge.server.port.ViewerPort;
import com.lumendome.edge.server.rehearsal.WarmUp;
import com.lumendome.edge.server.shows.NodeSource;
import com.lumendome.edge.server.shows.UnpublishedShows;
import com.lumendome.edge.server.tick.EdgeStatus;
import com.lumendome.edge.server.tick.ShardThreads;
import com.lumendome.edge.server.tick.SiteDriver;
import com.lumendome.edge.server.tick.TappedInbox;
import com.lumendome.edge.server.tick.TickPriority;
import com.lumendome.edge.server.warming.SitePlacement;
import com.lumendome.edge.server.warming.Warmer;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.link.LinkStatus;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.viewings.SiteInsight;
import com.lumendome.edge.viewings.ViewingDesk;
import com.lumendome.edge.viewings.Viewings;
import com.lumendome.host.ThreadPriority;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.node.Node;
import com.lumendome.node.NodeLauncher;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.seats.Voucher;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.map.Fences;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.client.NodeClient;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One site's process: it wires a {@link Site} to its cache, its viewers and its node. */
public final class EdgeServer {
  private final Node node;
  private final NodeTickets tickets;
  private final CacheHealth cacheHealth;
  private final Cache cache;
  private final NodeClient fetchClient;
  private final StoreSources stores;
  private final FeedingWire feeding;
  private final SiteDriver driver;
  private final SiteAssembly assembly;
  private final ShareFollower share;
  private final GroupsFollower groups;
  private final Drain drain;
  private final ViewerMeters meters;
  private final long grantsFromUs;
  private final WarmUp warmUp;
  private final Viewings viewings;

  /**
   * Starts the edge. Closing the node stops it.
   *
   * @param recordFolder where to write the site's part of a run's record, if anywhere
   */
  public EdgeServer(Node node, Allocator allocator, @Nullable RecordFolder recordFolder)
      throws IOException {
    this.node = node;
    FirstRegistrars.checkAtSite(node.cluster(), node.id());
    check(node.cluster(), node.id());
    SitePlan plan = new SitePlan(node.cluster(), node.id());
    SiteConfig config = plan.config();
    WriteDispatcher outbox = new WriteDispatcher(config.wireBytesPerSecond());
    // Claimed first, since a cache evicts as soon as it has opened, and the folder may be
    // another's.
    node.dataFolder();
    cacheHealth = new CacheHealth(node.parts());
    cache =
        node.own(
            new Cache(
                node.cluster().cacheFolders(node.id()),
                plan.cacheLimits(),
                outbox::afterWrites,
                node.metrics(),
                cacheHealth));
    fetchClient = node.client().on(cache.fetchThreads());
    stores = node.own(new StoreSources());
    feeding = node.own(new FeedingWire(node, cache::serve));
    useSources(node.cluster());
    SiteLog record =
        recordFolder == null
            ? new SiteLog() {}
            : node.own(recordFolder.open(plan.spec(), config.incarnation()));
    long startUs = MachineLoop.nowUs();
    grantsFromUs = startUs + node.cluster().settings().leaseUs();
    ShardThreads shards = new ShardThreads(plan.shards(), outbox);
    driver =
        new SiteDriver(
            log ->
                new Site(
                    config, new Site.Ports(cache, node.peers(), log, allocator, shards), startUs),
            node.loop(),
            outbox,
            shards,
            record,
            node.metrics());
    driver.site().share(MachineShare.NONE);
    driver.site().seatsVouchedBy(Voucher.NOBODY);
    meters = new ViewerMeters(node.metrics());
    FrontDoor door = new FrontDoor(node);
    assembly =
        new SiteAssembly(
            config,
            new SiteAssembly.Parts(driver.site(), cache, door.gossip(), meters.connections::get),
            plan.surroundings());
    NodeAccess access = NodeAccess.install(node);
    share =
        new ShareFollower(
            node.id(),
            access.log(),
            node::cluster,
            latest -> node.loop().execute(_ -> driver.site().share(latest)));
    groups =
        new GroupsFollower(
            node.id(),
            node.cluster(),
            access.log(),
            voucher -> node.loop().execute(_ -> driver.site().seatsVouchedBy(voucher)));
    door.findShowsWith(
        title -> access.log().part(ShowCatalogue.KIND).onSale(title).map(ShowEntry::id));

    tickets = node.own(new NodeTickets(node, access, door));
    stores.findFoldersWith(id -> access.log().part(ShowCatalogue.KIND).listing(id).folder());
    node.own(UnpublishedShows.install(access, cache, node.parts()));
    Warmer warmer =
        new Warmer(
            access.log(),
            node.id(),
            () -> node.cluster().site(node.id()).machines().site(),
            cache,
            access::now);
    warmer.addTo(node.routes());
    node.own(
            new SitePlacement(
                () -> node.cluster().sites().size(), access.log(), access::now, cache, warmer))
        .addTo(node.routes());
    warmUp = new WarmUp(node, driver.site(), meters);
    drain = new Drain(node, driver.site());
    drain.addTo(node.routes());
    driver.site().followErasures(access.log());
    driver.site().followFormat(access.log());
    node.readyUnless(() -> problem(access.log()));
    node.describeWith(this::status);
    node.onChange(this::follow);
    SiteInsight insight = new SiteInsight(cache::baseSupply, startUs);
    node.loop().afterEachCycle(() -> insight.ran(MachineLoop.nowUs()));
    viewings = node.own(new ViewingDesk(node, access)).viewings();
    viewings.explainStallsWith(insight);
    ViewerPort port =
        node.own(
            new ViewerPort(
                plan.spec().viewerListen().resolve(),
                () -> node.membership().viewerTls(),
                plan.threads(),
                new TappedInbox(driver.inbox(), viewings),
                tickets,
                ViewerLimits.standard(config.usualShow(), config.capacity()),
                meters));
    port.readyWhile(node.own(new RecentReadiness(node))::isReady);
    shards.runOn(port.servingThreads());
    port.onServingThreads(driver.serving::includeThisThread);
    TickPriority priority =
        new TickPriority(
            Runtime.getRuntime().availableProcessors(),
            nice -> {
              TickPriority.setForSite(nice);
              port.onServingThreads(() -> ThreadPriority.set(nice));
            },
            cache::setNice);
    driver.direct(
        rule -> {
          port.follow(rule);
          priority.follow(driver.site().hasCpuOnlyForBase(), cache.isShortOfCpu());
        });
    node.start();
    node.loop().start(assembly.machine(driver), driver.site().tickUs());
    groups.start();
    share.start();
    node.warnWhile(groups::warning);
    access.keepChecking(() -> liftFence(access.log()));
    node.own(new SiteHealth(node, driver.site(), access, cacheHealth));
    node.own(
        new SteeringReporter(
            () -> node.loop().call(_ -> driver.site().steeringPartners()), node.metrics()));
  }

  /** Refuses the settings with which this site would not start. */
  public static void check(ClusterFile cluster, String site) {
    SitePlan plan = new SitePlan(cluster, site);
    MachineShare.of(cluster, site);
    plan.config();
  }

  /** Blocks while it warms the JVM up, if this is a large site. It serves viewers meanwhile. */
  public void rehearse(Supplier<Allocator> allocators) throws IOException, InterruptedException {
    if (!NodeLauncher.isSmallEdge(node.cluster(), node.id())) {
      warmUp.run(allocators);
    }
  }

  /** For a process of its own: when that is told to stop, its viewers move away first. */
  public void stopWithProcess() {
    Runtime.getRuntime().addShutdownHook(new Thread(drain::drainAndClose));
    NodeLauncher.exitWithLauncher();
  }

  private void follow(ClusterFile cluster) {
    useSources(cluster);
    SitePlan plan = new SitePlan(cluster, node.id());
    SiteSurroundings surroundings = plan.surroundings();
    node.loop().execute(_ -> assembly.follow(surroundings));
    groups.update();
    share.update();
    node.loop().execute(_ -> driver.site().traceGroups(cluster.openTraceIds()));
  }

  /** Blocks. A copy that has the fence has the map that it enforces, so the machine obeys that. */
  private void liftFence(ControlLog log) {
    Long fence = log.part(Fences.KIND).ids().byMachine().get(node.id());
    if (fence != null) {
      groups.update();
      share.update();
      // Its last grant under the former share ends with the tick.
      long tickUs = node.loop().call(_ -> driver.site().tickUs()).join();
      LockSupport.parkNanos(2 * tickUs * 1_000);
      new Fences.Lift(node.id(), fence).proposeTo(log).join().orThrow();
    }
  }

  private void useSources(ClusterFile cluster) {
    cache.useStores(stores.sources(cluster.settings().store().urls()));
    cache.useOrigins(
        NodeSource.all(fetchClient, cluster.origins().stream().map(Member::id).toList()));
    SitePlan plan = new SitePlan(cluster, node.id());
    FeedingFleet fleet = plan.feedingFleet();
    cache.useSites(fleet, feeding.sources(fleet.otherNodes()));
  }

  private EdgeStatus status() {
    EdgeStatus.Fill fill =
        new EdgeStatus.Fill(
            cache.fetchedBytes(),
            counted("lumen.cache.fetched.background.bytes"),
            cache.sentToSitesBytes(),
            counted("lumen.cache.link.in.bytes"),
            counted("lumen.cache.link.out.bytes"),
            cache.mirrorState());
    return await(
        node.loop().call(_ -> driver.status(linkStatus(), meters, fill, viewings.totals())));
  }

  private long counted(String counter) {
    return (long) node.metrics().counter(counter).count();
  }

  private LinkStatus linkStatus() {
    ClusterFile cluster = node.cluster();
    SiteMachines machines = cluster.site(node.id()).machines();
    double part = driver.site().share().rate() * 8 / 1e6 / cluster.linkMbpsAt(node.id());
    return new LinkStatus(machines.site(), machines.count(), part, driver.site().silentSiblings());
  }

  private Optional<String> problem(ControlLog log) {
    if (warmUp.cold()) {
      return Optional.of("it is warming its code up");
    }
    if (MachineLoop.nowUs() < grantsFromUs) {
      return Optional.of("it grants nothing for one seat length after it starts");
    }
    if (tickets.isCatchingUp()) {
      return Optional.of("it is catching up with the control log");
    }
    if (await(node.loop().call(_ -> driver.site().share())).rate() == 0) {
      return Optional.of(
          "no confirmed map has given it a part of the link; repeat 'lumen map apply'");
    }
    if (log.followsLeader() && !await(node.loop().call(_ -> driver.site().hasHeardRegistrars()))) {
      return Optional.of("the first registrars are running, but it has yet to reach them");
    }
    boolean draining = await(node.loop().call(_ -> driver.site().isDraining()));
    return draining ? Optional.of("it is draining") : Optional.empty();
  }
}
