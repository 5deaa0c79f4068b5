package com.lumendome.traces.server;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.ControlLog;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.host.files.RestartWitness;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.node.control.ControlServer;
import com.lumendome.traces.MeasuredTime;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.ProgressWitness;
import com.lumendome.traces.disk.RocksStorage;
import com.lumendome.traces.store.StoreConfig;
import com.lumendome.traces.store.StoreHealth;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.upgrade.OldStoreWitness;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** Runs a {@link TraceStore} on a node. The loop's thread owns the store and its disk. */
public final class TraceServer implements PeerMachine {
  public static final String READ_PATH = "/v1/traces";
  public static final String DELETE_PATH = "/v1/traces/delete";
  public static final String COUNT_PATH = "/v1/traces/count";
  public static final String SHOW_LIST_PATH = "/v1/traces/shows";
  public static final String SHOWS_PATH = "/v1/traces/shows/";
  public static final String LINEAGE_PATH = "/v1/traces/origin";

  /** Lists the shows of which the log would erase chunks here, if it owned this disk. */
  public static final String AT_RISK_PATH = "/v1/traces/origin/at-risk";

  /** Below it, a show's id gives the generations that its delete must close. Nodes may ask. */
  public static final String GENERATIONS_PATH = "/v1/traces/generations/";

  /** Answers once the store has synced every delete up to the entry in its {@link #query}. */
  public static final String ERASED_PATH = "/v1/traces/erased";

  /** Gives the store's {@link ClockReading}, by which sites date their records. */
  public static final String CLOCK_PATH = "/v1/traces/clock";

  /** Below it, a show's id and a window's number give that window's crowd maps, in base 64. */
  public static final String MAPS_PATH = "/v1/traces/maps/";

  public static final String RESTORE_PATH = "/v1/traces/restore";

  public static final String RESTORE_LEFT_OUT_PATH = "/v1/traces/restore/left-out";

  private static final long EXPIRY_CHECK_US = 1_000_000;
  private static final long TICK_US = 25_000;
  private static final long MAX_GATHER_US = 100_000;

  /** A store whose thread has been away for this long has been given up by every site. */
  private static final long STUCK_US = 5_000_000;

  private final Node node;
  private final RocksStorage storage;
  private final TraceStore store;
  private final MapCallers callers;
  private final AgesFeed ages;
  private final ControlLog log;
  private final RestartWitness witness;
  private final StoreDiskWatch disk;
  private final Timer commits;
  private final long boot = MeasuredTime.thisBoot();
  private long nextCommitUs = MachineLoop.nowUs();
  private long nextExpiryUs = MachineLoop.nowUs();
  private volatile StoreHealth health;
  private volatile long healthUs = MachineLoop.nowUs();

  private TraceServer(Node node) throws IOException {
    this.node = node;
    this.storage = node.own(new RocksStorage(node.dataFolder(), RocksStorage.RESERVE_BYTES));
    storage
        .logDamage()
        .ifPresent(
            damage ->
                node.warn(
                    "its log was damaged (%s), so it copies all later entries from its peers. Check its disk"
                        .formatted(damage)));
    this.log = ControlServer.follow(node);
    this.witness = new RestartWitness(node.dataFolder());
    OldStoreWitness.spend(OldStoreWitness.HOME, node.dataFolder())
        .ifPresent(ProgressWitness.of(witness)::keep);
    this.callers = new MapCallers(node.peers());
    this.store =
        new TraceStore(
            new StoreConfig(
                node.id(),
                new StoreGroups(node.cluster().traceIds()).groupOf(node.id()),
                new SecureRandom().nextLong(),
                node.cluster().settings().crowdMapViewers(),
                node.membership().self().address().canonical() + " " + node.dataFolder(),
                id ->
                    node.cluster().find(id).map(member -> member.address().canonical().toString())),
            log,
            storage,
            ProgressWitness.of(witness),
            callers,
            node.own(
                Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().name("crowd-maps").daemon().factory())));
    this.ages = new AgesFeed(node, store);

    this.disk = new StoreDiskWatch(node.parts(), node.dataFolder());
    this.commits = node.metrics().timer("lumen.traces.commit");
    this.health = store.health(MachineLoop.nowUs());
  }

  /** Makes a store carry out the log's deletes up to this entry before it answers. */
  public static String query(EntryName entry) {
    return "log=" + entry.index() + "&epoch=" + entry.epoch();
  }

  /** Opens the disk and the port. Closing the node stops the store. */
  public static void start(Node node) throws IOException {
    node.cluster().traceGroups().forEach(TraceServer::checkApart);
    TraceServer server = new TraceServer(node);
    new TraceRoutes(node, server.store, server.log, server.callers, server::problem).install();
    node.routes().get(CLOCK_PATH, Access.NODE, _ -> Response.json(server.readClocks()));
    server.useGroups(node.cluster());
    node.onChange(cluster -> node.loop().execute(_ -> server.useGroups(cluster)));
    node.readyUnless(server::problem);
    node.describeWith(() -> server.health);
    server.publishMetrics();
    node.start();
    node.loop().start(server, TICK_US);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    store.receive(from, message, nowUs);
  }

  /**
   * On a disk whose sync outlasts a tick, the next tick is always due, and would find a handful of
   * writes. So a commit is followed by as long again for taking in what has queued.
   */
  @Override
  public void tick(long nowUs) {
    disk.tick(health.hasRoom(), nowUs);
    if (nowUs >= nextExpiryUs) {
      nextExpiryUs = nowUs + EXPIRY_CHECK_US;
      ages.tick();
      witness.renewIfGone();
      if (store.isInTheWay()) {
        // Peers answer on the newest connection, so the store that they expect would hear nothing.
        node.hangUpOnPeers();
      }
    }
    if (nowUs >= nextCommitUs) {
      store.expire(readClocks());
      store.tick(nowUs);

      report(store.health(nowUs));
      long tookUs = MachineLoop.nowUs() - nowUs;
      nextCommitUs = nowUs + tookUs + Math.min(tookUs, MAX_GATHER_US);
      commits.record(tookUs, TimeUnit.MICROSECONDS);
    }
  }

  private void useGroups(ClusterFile cluster) {
    store.useGroups(cluster.traceIds(), cluster.openTraceIds());
  }

  private ClockReading readClocks() {
    return ClockReading.of(
        Instant.now(), boot, MachineLoop.nowUs() / 1_000, node.cluster().settings().keepTraces());
  }

  /** Two copies on one machine are one copy. A cluster on loopback is only a stand-in. */
  public static void checkApart(List<Member> group) {
    Map<String, String> storeByHost = new HashMap<>();
    for (Member store : group) {
      String other = storeByHost.put(store.address().canonical().host(), store.id());
      if (other != null && !store.address().isLoopback()) {
        throw new BadInputException(
            "trace stores %s and %s are in one group, so they need different machines, but both are on %s"
                .formatted(other, store.id(), store.address().host()));
      }
    }
  }

  private void report(StoreHealth now) {
    health.silentPeers().stream()
        .filter(peer -> !now.silentPeers().contains(peer))
        .forEach(node.parts()::works);
    if (now.caughtUp()) {
      now.silentPeers().forEach(peer -> node.parts().isSilent(peer, "this peer does not answer"));
    }
    String purge = "the purge of deleted traces";
    Optional.ofNullable(now.purgeFailure())
        .ifPresentOrElse(why -> node.parts().fails(purge, why), () -> node.parts().works(purge));
    health = now;
    healthUs = MachineLoop.nowUs();
  }

  private Optional<String> problem() {
    long awayUs = MachineLoop.nowUs() - healthUs;
    if (awayUs > STUCK_US) {
      return Optional.of("its disk has not answered for " + awayUs / 1_000_000 + " s");
    }
    return storage
        .tableDamage()
        .map(damage -> "a file is damaged, so start it with an empty folder (" + damage + ")")
        .or(() -> Optional.ofNullable(health.obstacle()));
  }

  private void publishMetrics() {
    gauge("caught.up", h -> h.caughtUp() ? 1 : 0);
    gauge("has.room", h -> h.hasRoom() ? 1 : 0);
    gauge("voting", h -> h.votes() ? 1 : 0);
    gauge("unpurged.deletes", StoreHealth::unpurgedDeletes);
    gauge("linked.peers", StoreHealth::linkedPeers);
    gauge("entries", StoreHealth::entries);
    gauge("peers.behind", StoreHealth::peersBehind);
    gauge("waiting", StoreHealth::waiting);
    counter("saved", StoreHealth::saved);
    counter("refused", StoreHealth::refused);
    counter("turned.away", StoreHealth::turnedAway);
    counter("failed.writes", StoreHealth::failedWrites);
    counter("failed.purges", StoreHealth::failedPurges);
    counter("dropped.map.queries", StoreHealth::droppedMapQueries);
    counter("bad.messages", StoreHealth::badMessages);
  }

  private void gauge(String name, ToDoubleFunction<StoreHealth> value) {
    Gauge.builder("lumen.traces." + name, () -> value.applyAsDouble(health))
        .register(node.metrics());
  }

  private void counter(String name, ToDoubleFunction<StoreHealth> value) {
    FunctionCounter.builder("lumen.traces." + name, this, s -> value.applyAsDouble(s.health))
        .register(node.metrics());
  }
}
