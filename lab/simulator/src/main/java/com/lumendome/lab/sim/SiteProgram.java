package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.server.SiteAssembly;
import com.lumendome.edge.server.SiteSurroundings;
import com.lumendome.edge.server.tick.SiteRecordWriter;
import com.lumendome.edge.site.ShardRunner;
import com.lumendome.edge.site.Shards;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.link.WirePlan;
import com.lumendome.edge.site.load.PortRule;
import com.lumendome.lab.link.SharedLink;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.PhantomDisk;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Decimals;
import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.routing.FleetGossip;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.Router;
import com.lumendome.routing.ViewerPlace;
import com.lumendome.transport.pacing.Urgency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An edge: the production site and cache, and its link to the viewers. */
public final class SiteProgram implements Program, SiteLog {

  private static final Answer WRONG_BYTES =
      new Answer.Failed(Answer.Reason.WRONG_BYTES, "a tile is wrong");

  /** For a site whose scenario gives it no cores. */
  private static final int VIEWERS_A_CORE = 1_000;

  private final World world;
  private final Scenario.Site spec;
  private final @Nullable Path runFolder;
  private final double linkMbps;
  private final SharedLink link;
  final FillLink fill;
  private final boolean countsLink;
  private final WirePlan plan;
  private final List<GrantTimes> starts = new ArrayList<>();
  private final PhantomDisk disk;
  private @Nullable EdgeCpu cpu;
  private @Nullable Site site;
  private @Nullable Router router;
  private @Nullable SimulatedCache cache;
  private @Nullable SiteRecordWriter log;
  private PortRule portRule = PortRule.OPEN;
  private boolean sawPackets;
  private int viewers;
  private int peakViewers;
  private long overload;
  private double cpuUs;

  /** Takes the first machine of its site, whose link it shares, or null if it is the first. */
  SiteProgram(
      World world, Scenario.Site spec, @Nullable SiteProgram first, @Nullable Path runFolder) {
    this.world = world;
    this.spec = spec;
    fill = new FillLink(world.scenario(), spec);
    disk = new PhantomDisk(world);
    this.runFolder = runFolder;
    linkMbps = world.scenario().scaledMbps(spec) * world.settings().linkScale();
    countsLink = first == null;
    link =
        first != null
            ? first.link
            : new SharedLink(linkMbps * spec.networkShare() * 1e6, spec.queueUs());
    plan = new WirePlan(linkMbps * 1e6 / 8);
  }

  /** The running site. */
  public Site site() {
    return Objects.requireNonNull(site);
  }

  public PortRule portRule() {
    return portRule;
  }

  public EdgeCpu cpu() {
    return Objects.requireNonNull(cpu);
  }

  /** One for each start. They are empty unless a record is kept. */
  List<GrantTimes> grantTimes() {
    return starts;
  }

  /** Queues bytes on the link, and says when the last of them has left. */
  public long carry(double wireBytes, long atUs) {
    return link.carry(wireBytes, atUs);
  }

  /** The same for one packet, which a full queue drops. */
  public long offer(int wireBytes, long atUs) {
    sawPackets = true;
    return link.offer(wireBytes, atUs);
  }

  public double wireBytesPerSecond() {
    return linkMbps * 1e6 / 8;
  }

  /** It is on the true clock, and only paths that are played by packets are in it. */
  public WirePlan plan() {
    return plan;
  }

  @Override
  public PeerMachine start(Host host) {
    Scenario scenario = world.scenario();
    FleetMap map = scenario.fleetMap();
    SiteSurroundings surroundings =
        new SiteSurroundings(
            spec.id(), map, World::addressOf, scenario.steering(), spec.maxGuests());
    SiteConfig config =
        new SiteConfig(
            spec.id(),
            host.random().nextLong(),
            linkMbps * 1e6 / 8,
            Bitrates.FULL_SIZE.times(scenario.byteScaleOf(spec)),
            spec.capacity(),
            surroundings.neighborUrls(),
            world.seatMap(),
            scenario.backend().traceStores());
    log = runFolder == null ? null : openLog(runFolder, config);
    if (log != null && spec.machines().count() > 1) {
      log.tieClocks(host::clockUs, host.lane()::nowUs);
    }
    cache = new SimulatedCache(world, spec, host, disk);
    if (starts.isEmpty()) {
      stockDisk();
    }

    cache.machine().useCatalogue(world.catalogue());
    starts.add(new GrantTimes(spec.id()));
    site =
        new Site(
            config,
            new Site.Ports(
                cache.machine(),
                host,
                this,
                world.settings().policy().allocator(),
                ShardRunner.inTurn(shards())),
            host.clockUs());
    FleetGossip gossip = new FleetGossip(spec.id(), map, host, host.clockUs());
    router = new Router(map, gossip);
    SiteAssembly assembly =
        new SiteAssembly(
            config,
            new SiteAssembly.Parts(site, cache.machine(), gossip, () -> viewers),
            surroundings);
    followShare(site, host);
    SimulatedConditions conditions = world.settings().weather();
    cpu =
        new EdgeCpu(
            host,
            spec.cores().orElse(1),
            site.shardCount(),
            spec.cores().isPresent()
                ? CpuCosts.ofEdge(spec.capacity(), spec.cores().getAsInt())
                    .times(conditions.cpuSlowdown())
                : CpuCosts.writing(linkMbps * conditions.cpuShare()));
    return assembly.machine(cache.beside(driver(site, cpu, host)));
  }

  @Override
  public long tickUs() {
    return site().tickUs();
  }

  /** It starts on the map of that moment, and follows the later ones. */
  private void followShare(Site started, Host host) {
    started.share(
        MachineShare.of(spec.machines(), spec.id(), wireBytesPerSecond(), spec.capacity()));
    for (MapEdit edit : world.settings().weather().mapEdits()) {
      if (edit.machine().equals(spec.id())) {
        double link = wireBytesPerSecond() * edit.linkShare();
        MachineShare share = MachineShare.of(edit.machines(), spec.id(), link, edit.capacity());
        host.runAt(edit.atUs(), () -> started.share(share));
      }
    }
  }

  public SiteMessage.Directions direct(String near, Digest show) {
    Router.Routing to =
        Objects.requireNonNull(router)
            .route(new ViewerPlace.Near(near), show, world.host(spec.id()).clockUs());
    return new SiteMessage.Directions(
        to.sites().stream().map(World::addressOf).toList(),
        to.refuges().stream().map(World::addressOf).toList(),
        List.of(),
        List.of());
  }

  /** With what the scenario says that it holds at the start. */
  private void stockDisk() {
    Scenario scenario = world.scenario();
    Set<String> warm =
        scenario
            .warmViewers()
            .filter(viewer -> viewer.site().equals(spec.id()))
            .map(Scenario.Viewer::show)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    warm.forEach(show -> disk.warm(world.show(show)));
    if (scenario.backend().cache().mirrored()) {
      scenario.shows().stream()
          .map(Scenario.Show::id)
          .filter(show -> !warm.contains(show))
          .forEach(show -> disk.mirror(world.show(show)));
    }
    if (scenario.backend().cache().kept()) {
      world.keptExtents().of(spec.id(), cache().machine()).stream()
          .filter(extent -> !warm.contains(extent.show()))
          .forEach(extent -> disk.keep(world.show(extent.show()), extent.firstSegment()));
    }
  }

  private int shards() {
    int chosen = world.settings().weather().shards();
    return chosen > 0
        ? chosen
        : Shards.suit(spec.capacity())
            ? spec.cores().orElse(Math.ceilDiv(spec.capacity(), VIEWERS_A_CORE))
            : 1;
  }

  /**
   * Tells the site before each tick how far behind it is. A tick that is still running skips the
   * next.
   */
  private PeerMachine driver(Site driven, EdgeCpu cores, Host host) {
    return new PeerMachine() {
      @Override
      public void receive(String from, byte[] message, long nowUs) {
        driven.receive(from, message, nowUs);
      }

      @Override
      public void tick(long nowUs) {
        if (cores.site.idle()) {
          driven.writesBehind(cores.serving.behindUs());
          driven.coresInUse(cores.servingCores(), cores.cores);
          driven.wireBehind(plan.backlogUs(host.lane().nowUs()));
          double ticks = (double) tickUs() / LinkBudget.TICK_US;
          cores.site.run(cores.costs.viewerTickUs() * driven.viewers() * ticks, () -> {});
          driven.tick(nowUs);
          plan.resize(driven.writePace());
          portRule = driven.portRule();
          cores.handshaking.hold(portRule.holds());
        }
      }
    };
  }

  /** Answers another site's fetch. */
  void serve(Wanted wanted, Urgency urgency, OriginUplink.Receiver to, Consumer<Answer> reply) {
    Host host = world.host(spec.id());
    long nowUs = host.lane().nowUs();
    boolean withinSite = OwnerRank.stated(urgency.rank()) == OwnerRank.SITE;
    OwnerFault.Kind fault =
        world.settings().weather().ownerFaults().stream()
            .filter(it -> it.holds(spec.id(), nowUs))
            .map(OwnerFault::kind)
            .findFirst()
            .orElse(null);
    SiteAnswer answer =
        new SiteAnswer(
            host,
            to,
            bytes -> withinSite ? host.lane().nowUs() : fill.send(bytes, link, host.lane().nowUs()),
            whole ->
                reply.accept(
                    fault == OwnerFault.Kind.WRONG_BYTES && whole.bytes() > 0
                        ? WRONG_BYTES
                        : whole));
    if (fault != OwnerFault.Kind.HUNG) {
      host.runAt(
          nowUs + (fault == OwnerFault.Kind.SLOW ? OwnerFault.SLOW_US : 0),
          () -> cache().serve(wanted, urgency, answer));
    }
  }

  /** Of the running site. */
  SimulatedCache cache() {
    return Objects.requireNonNull(cache);
  }

  @Override
  public void backUp(Fault.Rollback rollback) {
    disk.backUp(rollback);
  }

  @Override
  public void replaceDisk(Fault fault) {
    disk.replace(fault);
  }

  @Override
  public void killed(Host host) {
    stop();
  }

  @Override
  public void drain() {
    site().drain();
  }

  @Override
  public boolean drained() {
    return site == null || site.viewers() == 0;
  }

  @Override
  public void tick(
      long fromUs, long untilUs, long baseBytes, long peerBytes, List<List<Granted>> grants) {
    if (log != null) {
      log.tick(fromUs, untilUs, baseBytes, peerBytes, grants);
      Host host = world.host(spec.id());
      GrantTimes times = starts.getLast();
      grants.stream()
          .flatMap(List::stream)
          .forEach(
              it ->
                  times.add(
                      it.viewer(),
                      host.trueUs(it.grant().fromUs()),
                      host.trueUs(it.grant().untilUs())));
    }
  }

  @Override
  public void admitted(String viewer, boolean asOverload, int viewers, long nowUs) {
    this.viewers = viewers;
    peakViewers = Math.max(peakViewers, viewers);
    overload += asOverload ? 1 : 0;
  }

  /** Stops the site. Virtual time has no figure for memory or the length of a clearing. */
  RunFacts.Site finish() {
    stop();
    double gbps = (countsLink ? link.wireBytes() : 0) * 8 / 1e3 / world.scenario().durationUs();
    return new RunFacts.Site(
        peakViewers,
        Decimals.rounded(gbps, 6),
        Decimals.rounded(fill.bytes() * 8 / 1e3 / world.scenario().durationUs(), 6),
        spec.cores().isPresent()
            ? Decimals.rounded(cpuUs / world.scenario().durationUs(), 2)
            : null,
        null,
        null,
        null,
        overload,
        sawPackets ? link.wire() : null);
  }

  private static SiteRecordWriter openLog(Path runFolder, SiteConfig config) {
    try {
      return SiteRecordWriter.inline(
          runFolder.resolve("record"), config.id(), config.incarnation());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Even a crash leaves the log whole, so the checker excuses nothing for its sake. */
  private void stop() {
    try {
      if (log != null) {
        log.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    cpuUs += cpu == null ? 0 : cpu.usedUs();
    cpu = null;
    portRule = PortRule.OPEN;
    log = null;
    site = null;
    cache = null;
  }
}
