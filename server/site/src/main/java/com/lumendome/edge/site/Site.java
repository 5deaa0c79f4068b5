package com.lumendome.edge.site;

import com.lumendome.auction.Allocator;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.link.NetworkRate;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.SiteMeter;
import com.lumendome.edge.site.link.TickLength;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.link.ViewerPath;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.load.CpuGovernor;
import com.lumendome.edge.site.load.PortRule;
import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiblingDetour;
import com.lumendome.edge.site.neighbors.SiblingLoads;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.edge.site.session.Agenda;
import com.lumendome.edge.site.session.BaseDemand;
import com.lumendome.edge.site.session.BaseSchedule;
import com.lumendome.edge.site.session.Paces;
import com.lumendome.edge.site.session.ReportNotices;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.site.session.SessionCounts;
import com.lumendome.edge.site.session.Standbys;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.edge.site.session.UploadAllowance;
import com.lumendome.edge.steering.Steering;
import com.lumendome.edge.steering.SteeringConfig;
import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.HeldTiles;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.routing.Refuge;
import com.lumendome.routing.SiteLoad;
import com.lumendome.seats.ClaimExchange;
import com.lumendome.seats.Forwarded;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.Voucher;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadFence;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** An edge site. One thread owns it, and hands it the time, viewers' messages and peers'. */
public final class Site implements PeerMachine {
  /** Writes may go this much faster than the network's rate, for headers and urgent base layer. */
  private static final double NETWORK_PACE = 1.25;

  /** A drain asks at least this many more viewers to leave each second. */
  private static final int LEAST_DRAINED_A_SECOND = 400;

  /** A larger site asks as many as empty it in this time. */
  private static final int DRAIN_S = 10;

  /** Refusals must leave even while a machine has no share. */
  private static final double PACE_WITHOUT_SHARE = 1e6;

  /**
   * What a site works with.
   *
   * @param allocator this site's own
   */
  public record Ports(
      TileSource library, Peers peers, SiteLog log, Allocator allocator, ShardRunner runner) {
    /** For a site of one shard. */
    public Ports(TileSource library, Peers peers, SiteLog log, Allocator allocator) {
      this(library, peers, log, allocator, ShardRunner.inTurn(1));
    }
  }

  private final SiteConfig config;
  private final Ports ports;
  private final LinkBudget budget;
  private final Admission admission;
  private final SeatKeeper seats;
  private final ClaimExchange claims;
  private final TraceRelay relay;
  private final TraceDesk traces;
  private final SiteLists siteLists;
  private final Roster roster;
  private final Clearing clearing;
  private final Shards shards;
  private final BaseSchedule base;
  private final NeighborWatch watch;
  private final SiblingLoads siblings;
  private final SiblingDetour detour;
  private final Paces paces;
  private final Standbys standbys;
  private final Steering steering;
  private final WaitingLine line;
  private final Arrivals arrivals;
  private final Capacity capacity;
  private final NetworkRate network;
  private final OwnCondition condition;
  private final CpuGovernor cpu;
  private final DrainGrace grace = new DrainGrace();
  private final SiteMeter meter;
  private MachineShare share;
  private boolean draining;
  private boolean cutOff;

  /** An empty site has no session that would show it to be cut off. */
  private boolean reachesRegistrars = true;

  private BooleanSupplier siblingsReadPlaces = () -> true;
  private boolean hasHeardRegistrars;
  private Fitness fitness = Fitness.FIT;
  private boolean warming;
  private boolean cpuOnlyForBase;
  private PictureLimit pictureLimit = PictureLimit.NONE;
  private long clearedAtUs;
  private long bookedUs;
  private long firstTickUs = Long.MAX_VALUE;

  public Site(SiteConfig config, Ports ports, long nowUs) {
    this.config = config;
    this.ports = ports;
    clearedAtUs = nowUs;
    share = new MachineShare(config.wireBytesPerSecond(), config.capacity(), 1);
    TickLength tick = new TickLength(config.capacity());
    budget = new LinkBudget(config.wireBytesPerSecond(), tick);
    meter = new SiteMeter(tick);
    cpu = new CpuGovernor(tick);
    capacity = new Capacity(budget.bytesPerSecond(), cpu, tick);
    network = new NetworkRate(nowUs);
    seats = new SeatKeeper(config.id(), config.incarnation(), config.seats(), ports.peers(), nowUs);
    int withReserve = (int) (config.capacity() * (1 + SiteSpec.FAILOVER_RESERVE));
    relay = new TraceRelay(config.traceGroups(), ports.peers(), withReserve);

    detour = new SiblingDetour(ports.peers(), config.seats().groups().getFirst());
    watch = new NeighborWatch(detour, nowUs);
    Occupancy held = new Occupancy(watch, ports.runner());
    roster = new Roster(budget, seats, NetworkRate.sampleStride(config.capacity()), held);
    siblings = new SiblingLoads(detour, watch);
    siteLists = new SiteLists(config.id(), config.neighbors(), watch);
    condition = new OwnCondition(roster, ports.runner());
    admission = new Admission(config, roster, held, watch, siblings, capacity, cpu);
    admission.resize(share);
    BaseRates baseRates = new BaseRates(ports.library(), config.usualShow());
    paces = new Paces(ports.library());
    standbys = new Standbys(config.id(), Standbys.limitFor(config.capacity()), this::room, paces);
    traces = new TraceDesk(relay, this::askToRedial);
    base = new BaseSchedule(budget, viewer -> watch.anyInTrouble(watch.lateSitesOf(viewer)));
    List<Allocator> allocators = ports.allocator().shards(ports.runner().width());
    shards = new Shards(allocators.stream().map(this::newShard).toList(), ports.runner());
    clearing =
        new Clearing(
            budget, ports.allocator(), capacity, base, shards, ports.library().peerShare());

    long grantsFromUs = nowUs + config.seats().leaseUs();
    SteeringView view =
        new SteeringView(
            config.id(),
            siblings::ids,
            this::share,
            roster,
            admission,
            capacity,
            ports,
            () ->
                !draining
                    && !cutOff
                    && suitsNewcomers()
                    && !warming
                    && budget.untilUs() > grantsFromUs);
    steering = new Steering(view, ports.peers(), config.incarnation());
    claims = new ClaimExchange(seats, ports.peers(), this::nearbySites, steering::otherSites);
    line = new WaitingLine(admission, watch, roster);
    arrivals =
        new Arrivals(
            config, ports, roster, admission, line, baseRates, steering, standbys, siteLists,
            paces);
  }

  private void askToRedial(Session session) {
    String cause = "upload on a new connection";
    if (session.hello.can(Ability.STANDBY)) {
      standbys.dismiss(session, Reason.IDLE, cause);
    } else {
      arrivals.keepPlaceOf(session, clearedAtUs);
      roster.dismiss(session, Goodbye.of(Reason.IDLE, cause));
    }
  }

  private Shard newShard(Allocator allocator) {
    Session.Shared shared =
        new Session.Shared(
            budget.addSlice(),
            allocator,
            seats,
            new Agenda(budget.length.us()),
            new SessionCounts(),
            new BaseDemand());
    return new Shard(shared, base, new Dispatch(siteLists, traces, paces));
  }

  /** For a connection that can have sent nothing yet. Any thread may ask. */
  public UploadFence fenceFor(String viewer, Digest show) {
    return new UploadFence(relay.generation(show, viewer));
  }

  /** Takes a connection whose ticket is valid. If it is refused, the session has already ended. */
  public Session open(ViewerLink link, String viewer, Digest show, Hello hello, long nowUs) {
    return open(link, viewer, show, hello, fenceFor(viewer, link.sold().orElse(show)), nowUs);
  }

  /** The same, for a connection that has been read while it waited for the site's thread. */
  public Session open(
      ViewerLink link, String viewer, Digest show, Hello hello, UploadFence fence, long nowUs) {
    ViewerPath path = new ViewerPath(config.usualShow(), budget.length, nowUs);
    Session session = new Session(viewer, show, hello, link, shards.of(viewer).shared, path, nowUs);
    session.uploadThrough(fence);
    paces.greet(session);
    if (!hello.can(Ability.STANDBY)) {
      arrivals.start(session, draining, nowUs);
    } else {
      standbys.add(session, nowUs);
      if (session.isPressed() && !ports.library().isCrowded()) {
        // It is about to ask, so the fetch need not wait for that round trip.
        ports.library().prepare(show, hello.playhead().baseFrom());
      }
      paces.openWindow(session);
    }
    return session;
  }

  public void receive(Session opened, ViewerMessage message, long nowUs) {
    Session session = opened.inUse();
    if (!session.open()) {
      return;
    }
    if (session.hello.can(Ability.STANDBY)) {
      if (message instanceof ViewerMessage.Start(Hello hello) && !hello.can(Ability.STANDBY)) {
        if (standbys.start(session, nowUs)) {
          arrivals.start(session.followedBy(hello, nowUs), draining, nowUs);
        }
      } else if (message instanceof Upload upload) {
        accept(session, upload).accept(nowUs);
      } else {
        standbys.receive(session, message, nowUs);
      }
      return;
    }
    switch (message) {
      case ViewerMessage.Ask _, ViewerMessage.Start _ ->
          roster.dismiss(session, Goodbye.of(Reason.BAD_MESSAGE, "this is no standby"));
      case ViewerMessage.Want want -> session.follow(want.playhead(), want.link(), nowUs);
      case ViewerMessage.Rest _ -> rest(session, nowUs);
      case Upload upload -> accept(session, upload).accept(nowUs);
      case ViewerMessage.Report report -> ReportNotices.confirm(session, report.number(), nowUs);
      case HeldTiles held -> session.hold(held);
      case Bid bid when bid.number() <= session.bidNumber() ->
          roster.dismiss(session, Goodbye.of(Reason.BAD_MESSAGE, "bid numbers must rise"));
      case Bid bid -> {
        session.take(bid, !hasCpuOnlyForBase(), nowUs);
        session.limitedBy(pictureLimit);
      }
    }
    if (session.open() && !(message instanceof Upload)) {
      session.review(nowUs);
    }
  }

  /**
   * Settles an upload's generation, which must happen in the order of its connection's messages.
   * Returns the costly rest of {@link #receive}, which takes the time and may be put off.
   */
  public LongConsumer accept(Session opened, Upload upload) {
    OptionalInt generation = traces.generationOfUpload(opened.inUse());
    return nowUs -> {
      Session session = opened.inUse();
      if (!session.open()) {
        return;
      }
      if (session.hello.can(Ability.STANDBY) && !session.hello.can(Ability.UPLOAD)) {
        standbys.receive(session, upload, nowUs);
      } else {
        UploadAllowance allowance = roster.allowances(session, nowUs).uploads();
        traces.upload(session, allowance, upload.chunk(), generation, nowUs);
      }
    };
  }

  private void rest(Session session, long nowUs) {
    if (admission.isParted()) {
      arrivals.keepPlaceOf(session, nowUs);
    }
    arrivals.rest(session, nowUs);
  }

  /** Whether a message changes nothing outside its session's shard, as is true of most. */
  public static boolean staysInShard(Session opened, ViewerMessage message) {
    Session session = opened.inUse();
    return message instanceof Bid bid
        && session.hasClaimedSeat()
        && bid.number() > session.bidNumber();
  }

  public UploadCounts uploads() {
    return traces.counts();
  }

  /** The viewers that it is meant for. */
  public int size() {
    return config.capacity();
  }

  public int shardCount() {
    return shards.all().size();
  }

  /** The connection has ended. */
  public void closed(Session session) {
    standbys.end(session.inUse());
    arrivals.keepPlaceOf(session.inUse(), clearedAtUs);
    roster.release(session.inUse());
  }

  /** Sends a pass or a renewed ticket with the viewer's next burst, however long it waits. */
  public void send(Session session, SiteMessage pass) {
    session.inUse().owePass(pass);
  }

  /** From now on, turns newcomers away and asks its viewers, a few at a time, to move. */
  public void drain() {
    draining = true;
  }

  /** Ends a drain. Viewers that have not moved yet may stay. */
  public void undrain() {
    draining = false;
    roster.sessions().forEach(Session::letStay);
  }

  /** Takes deletes of traces from this copy of the control log. */
  public void followErasures(ControlView log) {
    relay.follow(log);
  }

  /** Sends its siblings nothing that this log's format does not allow. At first it sends all. */
  public void followFormat(ControlView log) {
    siblingsReadPlaces = () -> log.has(Format.OF_0_8);
  }

  /** Replaces the groups of trace stores that take uploads. */
  public void traceGroups(List<List<String>> open) {
    relay.useGroups(open);
  }

  /** Replaces the neighbors' addresses, by site id. */
  public void neighbors(Map<String, String> addresses) {
    siteLists.changeNeighbors(addresses);
  }

  /** Says which of the neighbors are machines of this same site. Viewers turn to them first. */
  public void siblings(List<String> ids) {
    siteLists.changeSiblings(ids);
    siblings.change(ids);
    detour.change(ids);
  }

  /**
   * Says which site each other machine belongs to. At first each is taken for a site of its own.
   */
  public void sitesOfMachines(UnaryOperator<String> siteOf) {
    siteLists.changeSites(siteOf);
  }

  /** Replaces the other sites that viewers may turn to; the best first. A site begins with none. */
  public void refuges(List<Refuge> ranked, UnaryOperator<String> addressOf) {
    siteLists.changeRefuges(ranked, addressOf);
  }

  /** It holds from the next tick. A site begins with the whole link of its configuration. */
  public void share(MachineShare latest) {
    share = latest;
    admission.resize(latest);
  }

  public void seatsVouchedBy(Voucher voucher) {
    seats.vouchedBy(voucher);
  }

  public MachineShare share() {
    return share;
  }

  /** The other machines of the site that this one does not hear directly. */
  public List<String> silentSiblings() {
    return detour.missing();
  }

  /**
   * The wire rate at which to write bursts. At the link's own, a tick's worth would overflow the
   * queue of a narrower network, and lose the same viewers' retransmissions again and again.
   */
  public double writePace() {
    double rate = Math.max(network.bytesPerSecond(), clearing.baseBytesPerSecond());
    double most = share.rate() > 0 ? share.rate() : PACE_WITHOUT_SHARE;
    return Math.min(most, Math.max(MachineShare.LEAST_RATE, NETWORK_PACE * rate));
  }

  /** Says how to steer. A site begins with steering off. */
  public void steer(SteeringConfig how) {
    steering.configure(how);
  }

  /** What steering has done with each other site. It costs less than the whole status. */
  public List<Dealings> steeringPartners() {
    return steering.partners();
  }

  /** What the viewer port should do with new connections until the next tick. */
  public PortRule portRule() {
    return cpu.portRule(shortOfCpu() && watch.steadyRoomForNewcomers());
  }

  /** While its code is still being compiled, a site invites nobody from another. */
  public void warming(boolean still) {
    warming = still;
  }

  /** Its neighbors, steering and the router all go by this. A site begins fit. */
  public void fitness(Fitness latest) {
    fitness = latest;
  }

  public boolean shortOfCpu() {
    return capacity.limit() == Capacity.Limit.CPU;
  }

  /** Whether its work is so late that it admits nobody. */
  public boolean hasNoCpuForMore() {
    return cpu.full();
  }

  /** Whether the site is so short of CPU that it sells no sharp tiles. */
  public boolean hasCpuOnlyForBase() {
    return cpuOnlyForBase;
  }

  public boolean isDraining() {
    return draining;
  }

  public int viewers() {
    return roster.size();
  }

  /**
   * How many viewers a drain waits for. One that has long had somewhere to go is not among them.
   */
  public int viewersToDrain() {
    return grace.over() ? 0 : roster.size();
  }

  /** Says, before a tick, how long the oldest burst that is not yet written has waited for CPU. */
  public void writesBehind(long waitedUs) {
    cpu.writesBehind(waitedUs);
    cpu.fetchesBehind(
        ports.library().fetchesLateUs(), capacity.shareOf(clearing.baseBytesPerSecond()));
  }

  /** Says how many of the machine's cores the site's thread, its shards and its writers use. */
  public void coresInUse(double serving, int cores) {
    cpu.coresInUse(serving, cores);
  }

  /** Says how long a caller with a valid ticket has waited for its handshake to begin. */
  public void callerWaited(long queuedUs, long nowUs) {
    cpu.callerWaited(queuedUs, nowUs);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    if (config.seats().isRegistrar(from)) {
      Forwarded passed = Forwarded.decode(message);
      if (passed == null) {
        seats.receive(from, message, nowUs);
      } else if (detour.receive(from, passed)) {
        readNews(passed.machine, passed.message);
      }
    } else if (relay.isStore(from)) {
      relay.receive(from, message, nowUs);
    } else if (Steering.isSteering(message)) {
      steering.receive(from, message, nowUs);
    } else if (NeighborWatch.handles(message) || SiblingLoads.handles(message)) {
      detour.heardDirectly(from);
      readNews(from, message);
    } else {
      claims.receive(from, message, nowUs);
    }
  }

  private void readNews(String machine, byte[] message) {
    if (SiblingLoads.handles(message)) {
      siblings.receive(machine, message);
    } else {
      watch.receive(machine, message);
    }
  }

  /** Before a tick: how far ahead the {@code WirePlan} is booked. */
  public void wireBehind(long backlogUs) {
    bookedUs = backlogUs;
  }

  public long tickUs() {
    return budget.length.us();
  }

  /** Call it, or its two halves, every {@link #tickUs}, with a fresh clock reading. */
  @Override
  public void tick(long nowUs) {
    firstTickUs = Math.min(firstTickUs, nowUs);
    clear(firstTickUs, nowUs);
    keepUp(nowUs);
  }

  /** The half of a tick that viewers wait for: it sells the link, and sends the bursts. */
  public void clear(long dueUs, long nowUs) {
    if (!budget.open(dueUs, nowUs)) {
      return;
    }
    budget.fill(share.rate());
    capacity.resize(budget.bytesPerSecond());
    double supplied = ports.library().sharpBytesPerSecond(meter.grantedRate());
    boolean failover = watch.failoverUnderWay();
    cpu.hasViewers(roster.size() > 0);
    cpu.tick(nowUs - clearedAtUs, budget.lostUs(), capacity.sentShare(), failover, nowUs);
    clearedAtUs = nowUs;
    capacity.tick(
        bookedUs - budget.lead.us(),
        network.bytesPerSecond(),
        clearing.baseBytesPerSecond() + supplied);
    if (draining) {
      roster.askToLeave(drainStep());
    }
    if (failover) {
      base.failoverUnderWay(nowUs);
    }
    shards.step(shard -> shard.visit(nowUs));
    for (Shard shard : shards.all()) {
      for (Session session : shard.unwelcomed) {
        arrivals.welcome(session, nowUs);
        shard.enlist(session, nowUs);
      }
    }
    clearing.run(nowUs);
    cpuOnlyForBase = shortOfCpu() && clearing.sharpBytesPerSecond() == 0;
    meter.record(budget);
    ports.log().cleared();
    boolean onTime = !shortOfCpu();
    shards.step(shard -> shard.send(onTime, nowUs));
    ports
        .log()
        .tick(
            budget.fromUs(),
            budget.untilUs(),
            budget.baseBytes(),
            budget.peerBytes(),
            shards.all().stream().map(shard -> shard.dispatch.grants).toList());
  }

  /** Says how long after a tick was due its bursts were with the writers. */
  public void tickTook(long tookUs) {
    budget.lead.tickTook(tookUs);
  }

  private int drainStep() {
    long aSecond = Math.max(LEAST_DRAINED_A_SECOND, share.places() / DRAIN_S);
    return (int) (aSecond * budget.length.us() / 1_000_000);
  }

  /** The other half: what can wait until the bursts are on their way. */
  public void keepUp(long nowUs) {
    shards.step(shard -> shard.review(nowUs));
    shards.all().forEach(shard -> shard.finished.forEach(it -> review(it, nowUs)));
    reachesRegistrars = !seats.seatsNobody(nowUs);
    // A group that is lost is lost to every site, and says nothing of this one.
    cutOff = !reachesRegistrars && shards.mostlyCutOff();
    hasHeardRegistrars = hasHeardRegistrars || seats.firstGroupAnswers(nowUs);
    roster.tick(nowUs);
    seats.tick(nowUs);
    claims.tick(nowUs);
    relay.tick(nowUs);
    boolean reportDue = watch.tick(nowUs);
    network.tick(roster::sampledPaths, roster.size(), clearing.baseBytesPerSecond(), nowUs);
    if (admission.review(seats.firstGroupAnswers(nowUs), network.carriedBytesPerSecond(), nowUs)) {
      // They are on their way to a sibling, which must not think that they bring a place.
      condition.nameViewersNext();
      reportDue = true;
    }
    if (reportDue) {
      long lateUs = Math.max(cpu.lateUs(), watch.heldUpUs());
      siteLists.update(cutOff);
      detour.callTheMissing(watch);
      SiteReport report = condition.report(offer(), draining, cutOff, lateUs, nowUs);
      if (siblingsReadPlaces.getAsBoolean()) {
        admission.tellSiblingsOfTheUnheard(report);
      }
      watch.report(report, nowUs);
    }
    admission.tellSiblings(reportDue);
    standbys.vouchFor(watch.vouchedFor(), nowUs);
    long drainTakesUs = roster.size() * budget.length.us() / drainStep();
    grace.tick(draining && watch.roomForDisplaced(), drainTakesUs, nowUs);
    line.tick(nowUs);
    pictureLimit = capacity.pictureLimit(ports.allocator().price() > 0);
    paces.tick(capacity.limit(), shards.seated() > 0 && !cutOff, reachesRegistrars, nowUs);
    budget.length.saveCpu(cpu.tight() || paces.savesCpu());
    standbys.tick(nowUs);
    steering.tick(nowUs);
  }

  private boolean suitsNewcomers() {
    return reachesRegistrars && fitness == Fitness.FIT;
  }

  private Offer offer() {
    Offer offer = admission.offer();
    if (fitness == Fitness.FOR_NOBODY) {
      return new Offer(Room.NOBODY, 0, offer.capacity());
    }
    return offer.room() == Room.NEWCOMERS && !suitsNewcomers()
        ? new Offer(Room.DISPLACED, offer.places(), offer.capacity())
        : offer;
  }

  /** What the front door goes by. */
  public SiteLoad load(long nowUs) {
    return new SiteLoad(watch.ownSiteTakesNewcomers(), viewers(), steering.price(nowUs));
  }

  public Set<Digest> watchedShows(long nowUs) {
    return steering.watchedShows(nowUs);
  }

  public SiteStatus status() {
    Heatmaps maps = Heatmaps.sum(ports.runner().inParts(roster.streams(), Heatmaps::of));
    return new SiteStatus(
        config.id(),
        roster.size(),
        shards.seated(),
        share.places(),
        draining,
        budget.bytesPerSecond(),
        capacity.bytesPerSecond(),
        capacity.limit(),
        meter.linkRate(),
        meter.baseRate(),
        admission.bookedRate(),
        meter.grantedRate(),
        ports.allocator().price(),
        shards.sum(shard -> shard.counts().baseMisses()),
        arrivals.refused(),
        clearing.droppedTiles(),
        cpu.shortTicks(),
        ports.runner().inParts(roster.sessions(), Site::countUnbid).stream()
            .reduce(0, Integer::sum),
        standbys.size(),
        standbys.refused(),
        steering.status(),
        maps.gaze(),
        maps.levels());
  }

  private static int countUnbid(List<Session> sessions) {
    return (int) sessions.stream().filter(session -> session.bid() == null).count();
  }

  /** Whether most of the first registrars have answered it at any time since it started. */
  public boolean hasHeardRegistrars() {
    return hasHeardRegistrars;
  }

  /** The groups of registrars of which no majority has answered for a lease. */
  public List<List<String>> unreachableRegistrars(long nowUs) {
    return seats.unreachableGroups(nowUs);
  }

  /** See {@link NeighborWatch#othersMayDoBetter}. */
  public boolean othersMayDoBetter() {
    return watch.othersMayDoBetter();
  }

  private List<String> nearbySites() {
    return Stream.concat(watch.all().stream(), steering.reach().stream()).distinct().toList();
  }

  /**
   * How many more displaced viewers the site offers to take. Without registrars it has a place only
   * for a viewer that plays here already. That viewer's other player then comes, and one gives way.
   */
  private int room(String viewer, long nowUs) {
    if (cutOff) {
      Session other = roster.of(viewer);
      return other != null && other.isWatched(nowUs) ? 1 : 0;
    }
    return draining || fitness == Fitness.FOR_NOBODY ? 0 : admission.room();
  }

  private void review(Session session, long nowUs) {
    if (Roster.hasFallenSilent(session, nowUs)) {
      arrivals.keepPlaceOf(session, nowUs);
    }
    roster.review(session, nowUs);
  }
}
