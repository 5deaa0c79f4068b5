package com.lumendome.traces.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.machine.PeerMachine;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.NotedTraceGroups;
import com.lumendome.node.keys.Ticket;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.LeftOutRun;
import com.lumendome.traces.MeasuredTime;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.ChunkCount;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.RocksStorage;
import com.lumendome.traces.disk.SharedMemoryWitness;
import com.lumendome.traces.store.StoreConfig;
import com.lumendome.traces.store.StoreHealth;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Runs a {@link TraceStore} on a node. The loop's thread owns the store and its disk. */
public final class TraceServer implements PeerMachine {
  public static final String READ_PATH = "/v1/traces";
  public static final String DELETE_PATH = "/v1/traces/delete";
  public static final String COUNT_PATH = "/v1/traces/count";
  public static final String SHOW_LIST_PATH = "/v1/traces/shows";
  public static final String SHOWS_PATH = "/v1/traces/shows/";
  public static final String LINEAGE_PATH = "/v1/traces/origin";

  public static final String HEADS_PATH = "/v1/traces/heads";
  public static final String FORGET_PATH = "/v1/traces/forget";

  public static final String RESTORE_PATH = "/v1/traces/restore";

  /** Not a parameter of that path, which a store of 0.6.0 would ignore. */
  public static final String RESTORE_LEFT_OUT_PATH = "/v1/traces/restore/left-out";

  /**
   * In an earlier version's backup, a tombstone's name may be the decomposed form of a viewer's,
   * which is up to three times as long.
   */
  private static final int MAX_NAME_BYTES = 3 * Ticket.MAX_VIEWER_BYTES;

  private static final long EXPIRY_CHECK_US = 1_000_000;
  private static final long TICK_US = 25_000;
  private static final long MAX_GATHER_US = 100_000;

  /** Reading it holds uploads back for a millisecond or two. */
  private static final int PAGE_BYTES = 1 << 20;

  /** A store whose thread has been away for this long has been given up by every site. */
  private static final long STUCK_US = 5_000_000;

  private final Node node;
  private final RocksStorage storage;
  private final TraceStore store;
  private final AgesFeed ages;
  private final ForgottenFeed forgotten;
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
    this.store =
        new TraceStore(
            new StoreConfig(
                node.id(),
                node.cluster().traceIds(),
                new SecureRandom().nextLong(),
                node.cluster().settings().crowdMapViewers(),
                node.membership().self().address().canonical() + " " + node.dataFolder(),
                NotedTraceGroups.problem(node.cluster()),
                id ->
                    node.cluster().find(id).map(member -> member.address().canonical().toString())),
            storage,
            node.own(new SharedMemoryWitness(node.dataFolder())),
            node.peers(),
            node.own(
                Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().name("crowd-maps").daemon().factory())));
    this.ages = new AgesFeed(node, store);
    this.forgotten = new ForgottenFeed(node, store);
    this.disk = new StoreDiskWatch(node.parts(), node.dataFolder());
    this.commits = node.metrics().timer("lumen.traces.commit");
    this.health = store.health(MachineLoop.nowUs());
  }

  /** Opens the disk and the port. Closing the node stops the store. */
  public static void start(Node node) throws IOException {
    node.cluster().traceGroups().forEach(TraceServer::checkApart);
    TraceServer server = new TraceServer(node);
    node.routes()
        .get(READ_PATH, Access.OPERATOR, server::read)
        .get(LINEAGE_PATH, Access.OPERATOR, server::lineage)
        .get(HEADS_PATH, Access.OPERATOR, server::heads)
        .post(DELETE_PATH, Access.OPERATOR, server::delete)
        .post(COUNT_PATH, Access.OPERATOR, server::count)
        .get(SHOW_LIST_PATH, Access.OPERATOR, server::listShows)
        .get(SHOWS_PATH + "{show}", Access.OPERATOR, server::describeShow)
        .delete(SHOWS_PATH + "{show}/before/{generation}", Access.OPERATOR, server::deleteShow)
        .post(RESTORE_PATH, Access.OPERATOR, server::restore)
        .post(RESTORE_LEFT_OUT_PATH, Access.OPERATOR, server::restoreLeftOut)
        .post(FORGET_PATH, Access.OPERATOR, server::forget);
    DeletesFeed.install(node, server.store, server::readClocks, server::save);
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
      forgotten.ask();
      store.heedOnly(id -> node.membership().find(id).isPresent());
      if (store.isInTheWay()) {
        // Peers answer on the newest connection, so the store that they expect would hear nothing.
        node.hangUpOnPeers();
      }
    }
    if (nowUs >= nextCommitUs) {
      store.expire(readClocks());
      store.tick(nowUs);
      forgotten.update();
      report(store.health(nowUs));
      long tookUs = MachineLoop.nowUs() - nowUs;
      nextCommitUs = nowUs + tookUs + Math.min(tookUs, MAX_GATHER_US);
      commits.record(tookUs, TimeUnit.MICROSECONDS);
    }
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

  private HttpError notReady() {
    return new HttpError(503, problem().orElse("it is not ready"));
  }

  private Response read(Request request) throws InterruptedException, ExecutionException {
    boolean withGenerations = request.query("generations").isPresent();
    byte[] after =
        request
            .query("after")
            .map(TraceServer::parseKey)
            .map(key -> withGenerations ? key : Layout.inLastGeneration(key))
            .orElse(null);
    boolean withNotes = request.query("groups").isPresent();
    boolean withMarks = request.query("marks").isPresent();
    List<Entry> page =
        fromDisk(
                () ->
                    store
                        .read(after, PAGE_BYTES, withNotes)
                        .map(plain -> withMarks ? marked(plain) : plain))
            .orElseThrow(this::notReady);
    ByteArrayOutputStream body = new ByteArrayOutputStream(PAGE_BYTES);
    for (Entry entry : page) {
      body.writeBytes(
          (entry instanceof Entry.Chunk chunk && !withGenerations ? chunk.inGeneration(0) : entry)
              .encode());
    }
    return Response.bytes("application/octet-stream", body.toByteArray());
  }

  private List<Entry> marked(List<Entry> page) {
    List<Entry> marked = new ArrayList<>();
    for (Entry entry : page) {
      if (entry instanceof Entry.Chunk chunk && store.isLeftOut(chunk)) {
        marked.add(LeftOutRun.MARK);
      }
      marked.add(entry);
    }
    return marked;
  }

  private Response heads(Request request) throws InterruptedException, ExecutionException {
    return Response.json(Map.of("by_stream", fromDisk(store::heads)));
  }

  private Response lineage(Request request) throws InterruptedException, ExecutionException {
    return Response.json(fromDisk(store::lineage));
  }

  private Response delete(Request request) throws InterruptedException, ExecutionException {
    return delete(request.json(DeleteRequest.class).tombstone());
  }

  private Response listShows(Request request) throws InterruptedException, ExecutionException {
    checkIntact();
    return Response.json(fromDisk(store::shows).stream().map(Digest::toString).toList());
  }

  private Response describeShow(Request request) throws InterruptedException, ExecutionException {
    Digest show = DeleteRequest.showId(request.path("show"));
    int generation = fromDeletes(deletes -> deletes.highestGeneration(show));
    return Response.json(
        new ShowTraces(generation, chunksUnder(new ShowDelete(show, generation + 1).tombstone())));
  }

  private Response deleteShow(Request request) throws InterruptedException, ExecutionException {
    Digest show = DeleteRequest.showId(request.path("show"));
    ShowDelete delete = new ShowDelete(show, request.pathInt("generation"));
    if (fromDeletes(deletes -> deletes.generation(show)) < delete.generation()) {
      DeleteIntent intent =
          fromDeletes(deletes -> deletes.intents(delete)).stream()
              .findFirst()
              .orElseGet(() -> new DeleteIntent(delete, timeOfDelete(request)));
      saveOrFail(intent.tombstone());
    }
    return delete(delete.tombstone());
  }

  /**
   * The request may have waited through a pause, and a later time would pass for another delete.
   */
  private static Instant timeOfDelete(Request request) {
    Optional<String> atMs = request.query("at");
    if (atMs.isPresent() && !atMs.get().matches("[0-9]{1,15}")) {
      throw new BadInputException("'at' must be in milliseconds since 1970");
    }
    return atMs.map(Long::parseLong).map(Instant::ofEpochMilli).orElseGet(Instant::now);
  }

  /** A read changes nothing, so the store stays up to say which file is damaged. */
  private <T> T fromDisk(Supplier<T> read) throws InterruptedException, ExecutionException {
    return node.loop()
        .call(
            _ -> {
              try {
                return read.get();
              } catch (UncheckedIOException e) {
                throw new HttpError(500, String.valueOf(e.getMessage()));
              }
            })
        .get();
  }

  private <T> T fromDeletes(Function<Deletes, T> question)
      throws InterruptedException, ExecutionException {
    return node.loop().call(_ -> store.deletes().map(question)).get().orElseThrow(this::notReady);
  }

  private Response delete(Tombstone tombstone) throws InterruptedException, ExecutionException {
    long chunks = chunksUnder(tombstone);
    saveOrFail(tombstone);
    return Response.json(
        new DeleteAnswer(chunks, node.loop().call(_ -> store.knownGroups().names()).get()));
  }

  /** How many chunks a delete with this body would take from this store. */
  private Response count(Request request) throws InterruptedException, ExecutionException {
    Tombstone tombstone = request.json(DeleteRequest.class).tombstone();
    checkIntact();
    return Response.json(chunksUnder(tombstone));
  }

  /** A disk that may be old or empty would answer "none" for chunks that it has confirmed. */
  private void checkIntact() throws InterruptedException, ExecutionException {
    if (!node.loop().call(_ -> store.isIntact()).get()) {
      throw notReady();
    }
  }

  private long chunksUnder(Tombstone tombstone) throws InterruptedException, ExecutionException {
    ChunkCount count = fromDisk(() -> store.chunksUnder(tombstone));
    OptionalLong total = OptionalLong.empty();
    while (total.isEmpty()) {
      total = fromDisk(count::step);
    }
    return total.getAsLong();
  }

  private Response forget(Request request) throws InterruptedException, ExecutionException {
    String group = request.json(ForgetRequest.class).group();
    if (node.cluster().traceIds().stream()
        .map(KnownGroups::name)
        .anyMatch(name -> name.equals(group))) {
      throw new HttpError(409, "it still runs with a cluster file that lists " + group);
    }
    if (!node.loop().call(_ -> store.knownGroups().everHad(group)).get()) {
      throw new HttpError(404, "it knows no group " + group);
    }
    saveOrFail(node.loop().call(_ -> store.knownGroups().note(group, false)).get());
    return Response.text("forgotten");
  }

  private Response restore(Request request) throws InterruptedException, ExecutionException {
    return Response.json(save(entriesIn(request)));
  }

  private Response restoreLeftOut(Request request) throws InterruptedException, ExecutionException {
    List<Entry> chunks = entriesIn(request);
    for (Entry entry : chunks) {
      if (!(entry instanceof Entry.Chunk chunk)) {
        throw new BadInputException("only a chunk can be left out of crowd maps");
      }
      TraceChunk _ = TraceChunk.decode(chunk.bytes());
    }
    return Response.json(
        awaitSaved(chunks.size(), (done, nowUs) -> store.saveLeftOut(chunks, done, nowUs)));
  }

  private static List<Entry> entriesIn(Request request) {
    List<Entry> entries = Entry.readAll(request.body());
    if (entries.stream()
        .anyMatch(entry -> entry.viewer().getBytes(UTF_8).length > MAX_NAME_BYTES)) {
      throw new BadInputException("a viewer's name is too long");
    }
    return entries;
  }

  private void saveOrFail(Tombstone tombstone) throws InterruptedException, ExecutionException {
    if (save(List.of(tombstone)) == 0) {
      throw new HttpError(503, "the store has refused it");
    }
  }

  private long save(List<? extends Entry> entries) throws InterruptedException, ExecutionException {
    return awaitSaved(
        entries.size(), (done, nowUs) -> entries.forEach(entry -> store.save(entry, done, nowUs)));
  }

  /** Returns how many of so many entries are saved. The others are refused for good. */
  private long awaitSaved(int entries, ObjLongConsumer<Consumer<UploadResult>> saving)
      throws InterruptedException, ExecutionException {
    BlockingQueue<UploadResult> results = new LinkedBlockingQueue<>();
    node.loop()
        .call(
            nowUs -> {
              saving.accept(results::add, nowUs);
              return entries;
            })
        .get();
    long saved = 0;
    for (int i = 0; i < entries; i++) {
      UploadResult result = results.take();
      if (result == UploadResult.RETRY) {
        throw new HttpError(503, problem().orElse("no second store confirmed it"));
      }
      saved += result == UploadResult.SAVED ? 1 : 0;
    }
    return saved;
  }

  private static byte[] parseKey(String hex) {
    try {
      return HexFormat.of().parseHex(hex);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("'after' is a key in hex", e);
    }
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
