package com.lumendome.traces.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.host.Causes;
import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.Node;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.map.MapState;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.LeftOutRun;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.ChunkCount;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.operator.ShowErasure;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.ShowDelete;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * A store's routes for the operator; see the module's README. They run on their requests' threads.
 * Those that delete only propose that to the control log, and wait until the store has followed it.
 */
final class TraceRoutes {
  /** Reading it holds uploads back for a millisecond or two. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Less than a command waits for a store, and more than a follower needs to find a new source. */
  private static final long FOLLOW_US = 5_000_000;

  private static final Duration STORE_SILENCE = Duration.ofSeconds(7);

  private static final Duration LOOK = Duration.ofMillis(10);

  private final Node node;
  private final TraceStore store;
  private final ControlLog log;
  private final NodeErasureLog erasures;
  private final MapCallers callers;
  private final Supplier<Optional<String>> problem;

  TraceRoutes(
      Node node,
      TraceStore store,
      ControlLog log,
      MapCallers callers,
      Supplier<Optional<String>> problem) {
    this.node = node;
    this.store = store;
    this.log = log;
    this.erasures = new NodeErasureLog(log);
    this.callers = callers;
    this.problem = problem;
  }

  void install() {
    String show = TraceServer.SHOWS_PATH + "{show}";
    node.routes()
        .get(TraceServer.READ_PATH, Access.OPERATOR, this::read)
        .get(
            TraceServer.LINEAGE_PATH, Access.OPERATOR, _ -> Response.json(fromDisk(store::lineage)))
        .get(
            TraceServer.ERASED_PATH,
            Access.OPERATOR,
            request -> Response.json(awaitErased(request)))
        .get(TraceServer.MAPS_PATH + "{show}/{window}", Access.ORIGIN_OR_OPERATOR, this::maps)
        .post(TraceServer.DELETE_PATH, Access.OPERATOR, this::delete)
        .post(TraceServer.COUNT_PATH, Access.OPERATOR, this::count)
        .get(TraceServer.AT_RISK_PATH, Access.OPERATOR, this::showsAtRisk)
        .get(TraceServer.SHOW_LIST_PATH, Access.OPERATOR, this::listShows)
        .get(TraceServer.GENERATIONS_PATH + "{show}", Access.NODE_OR_OPERATOR, this::generations)
        .get(show, Access.OPERATOR, this::describeShow)
        .delete(show + "/before/{generation}", Access.OPERATOR, this::deleteShow)
        .post(TraceServer.RESTORE_PATH, Access.OPERATOR, this::restore)
        .post(TraceServer.RESTORE_LEFT_OUT_PATH, Access.OPERATOR, this::restoreLeftOut);
  }

  private Response read(Request request) throws InterruptedException, ExecutionException {
    awaitErased(request);
    if (request.query("sealed").isPresent() && !fromDisk(store::isSealed)) {
      throw new HttpError(503, "it has yet to take up the map that seals its group");
    }
    boolean withGenerations = request.query("generations").isPresent();
    byte[] after =
        request
            .query("after")
            .map(TraceRoutes::parseKey)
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

  private Response maps(Request request) throws InterruptedException, ExecutionException {
    MapWindow window =
        new MapWindow(DeleteRequest.showId(request.path("show")), request.pathInt("window"));
    awaitErased(request);
    checkIntact();
    CompletableFuture<List<byte[]>> maps = new CompletableFuture<>();
    String caller = callers.enter(maps);
    node.loop()
        .execute(
            nowUs ->
                store.receive(
                    caller, TraceCodec.encode(new MapQuery(window, MapQuery.FRESH, nowUs)), nowUs));
    List<byte[]> built = maps.completeOnTimeout(List.of(), FOLLOW_US, TimeUnit.MICROSECONDS).get();
    if (built.isEmpty()) {
      throw new HttpError(503, problem.get().orElse("it is too busy to build these crowd maps"));
    }
    return Response.json(built);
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

  private Response listShows(Request request) throws InterruptedException, ExecutionException {
    checkIntact();
    return Response.json(fromDisk(store::shows).stream().map(Digest::toString).toList());
  }

  private Response showsAtRisk(Request request) throws InterruptedException, ExecutionException {
    ErasuresClient.awaitRead(log);
    Erasures logged = Erasures.in(log);
    return Response.json(
        fromDisk(
            () ->
                store.shows().stream()
                    .filter(
                        show ->
                            logged.countedGeneration(show) > store.deletes().generation(show)
                                || !logged.generations().of(show).erased().isEmpty())
                    .map(Digest::toString)
                    .toList()));
  }

  private Response describeShow(Request request) throws InterruptedException, ExecutionException {
    Digest show = DeleteRequest.showId(request.path("show"));
    checkIntact();
    return Response.json(
        new ShowTraces(fromDisk(() -> deleteCount(show)), total(() -> store.chunksOf(show))));
  }

  /** On the store's thread. */
  private int deleteCount(Digest show) {
    return Math.max(
        store.deletes().generation(show), Erasures.in(log).generations().of(show).begun());
  }

  private Response generations(Request request) throws InterruptedException, ExecutionException {
    Digest show = DeleteRequest.showId(request.path("show"));
    awaitErased(request);
    checkIntact();
    return Response.json(fromDisk(() -> store.generationsOf(show)));
  }

  private Response delete(Request request) throws InterruptedException, ExecutionException {
    Tombstone viewer = request.json(DeleteRequest.class).tombstone();
    long chunks = total(() -> store.chunksUnder(viewer));
    ban(List.of(viewer));
    return deleted(chunks);
  }

  private Response deleteShow(Request request) throws InterruptedException, ExecutionException {
    Digest show = DeleteRequest.showId(request.path("show"));
    int count = new ShowDelete(show, request.pathInt("generation")).generation();
    ErasuresClient.awaitRead(log);
    long chunks = 0;
    if (count > Erasures.in(log).deleteCount(show)) {
      chunks = total(() -> store.chunksOf(show));
      ClusterFile cluster = node.cluster().under(MapState.in(log).latest(), node.clusterFile());
      try (OperatorClient client = OperatorClient.asNode(cluster, node.id(), STORE_SILENCE)) {
        ShowErasure.Stores stores = ShowErasure.Stores.reachedBy(client, cluster.traceIds());
        decide(() -> new ShowErasure(erasures, stores, new SecureRandom()).decide(show, count));
      }
    }
    awaitErased(erasures.position());
    return deleted(chunks);
  }

  private Response deleted(long chunks) {
    return Response.json(
        new DeleteAnswer(
            chunks, node.cluster().traceIds().stream().map(StoreGroups::name).toList()));
  }

  /** Returns once the log has these deletes, and this store has synced them. */
  private void ban(List<Tombstone> viewers) throws InterruptedException, ExecutionException {
    ErasuresClient.awaitRead(log);
    List<Ban> news =
        viewers.stream()
            .map(it -> Ban.of(it.viewer(), it.show()))
            .filter(ban -> !Erasures.in(log).has(ban))
            .toList();
    for (BanViewers batch : BanViewers.inBatches(news, false)) {
      decide(() -> erasures.commit(batch));
    }
    awaitErased(erasures.position());
    for (Tombstone viewer : viewers) {
      // One at a time, since each costs a seek for every show.
      node.loop()
          .call(
              _ -> {
                store.nameBanned(viewer);
                return viewer;
              })
          .get();
    }
  }

  private interface Decision {
    void make() throws IOException;
  }

  private void decide(Decision decision) throws InterruptedException, ExecutionException {
    ErasureSummary now = Erasures.in(log).summary();
    if (now.awaitsImport() || !now.owns(fromDisk(store::lineage))) {
      throw new HttpError(
          503, problem.get().orElse(Causes.describe(FormatGate.closedTo("a delete"))));
    }
    try {
      decision.make();
    } catch (LogUnavailableException | IOException e) {
      throw new HttpError(503, Causes.describe(e));
    }
  }

  private long awaitErased(Request request) throws InterruptedException, ExecutionException {
    EntryName entry = new EntryName(numberIn(request, "epoch"), numberIn(request, "log"));
    if (entry.index() < 0) {
      throw new BadInputException("'log' is an index of the control log");
    }
    if (entry.index() > 0 && entry.epoch() == Ancestry.NO_EPOCH) {
      // While this store is cut off, a restored log may have used the index again.
      ErasuresClient.awaitRead(log);
    }
    awaitErased(entry);
    return entry.index();
  }

  private static long numberIn(Request request, String name) {
    try {
      return Long.parseLong(request.query(name).orElse("0"));
    } catch (NumberFormatException e) {
      throw new BadInputException("'" + name + "' is a whole number", e);
    }
  }

  private void awaitErased(EntryName entry) throws InterruptedException, ExecutionException {
    long untilUs = MachineLoop.nowUs() + FOLLOW_US;
    while (!fromDisk(() -> store.hasErasedThrough(entry))) {
      if (MachineLoop.nowUs() >= untilUs) {
        throw new HttpError(503, problem.get().orElse("it lags behind the control log"));
      }
      Thread.sleep(LOOK);
    }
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

  /** How many chunks a delete with this body would take from this store. */
  private Response count(Request request) throws InterruptedException, ExecutionException {
    Tombstone tombstone = request.json(DeleteRequest.class).tombstone();
    checkIntact();
    return Response.json(total(() -> store.chunksUnder(tombstone)));
  }

  /** A disk that may be old or empty would answer "none" for chunks that it has confirmed. */
  private void checkIntact() throws InterruptedException, ExecutionException {
    if (!node.loop().call(_ -> store.isIntact()).get()) {
      throw notReady();
    }
  }

  private long total(Supplier<ChunkCount> begin) throws InterruptedException, ExecutionException {
    ChunkCount count = fromDisk(begin);
    OptionalLong total = OptionalLong.empty();
    while (total.isEmpty()) {
      total = fromDisk(count::step);
    }
    return total.getAsLong();
  }

  private Response restore(Request request) throws InterruptedException, ExecutionException {
    List<Entry.Chunk> chunks = new ArrayList<>();
    List<Tombstone> viewers = new ArrayList<>();
    for (Entry entry : entriesIn(request)) {
      switch (entry) {
        case Entry.Chunk chunk -> chunks.add(chunk);
        case Tombstone note when Deletes.holdsNotes(note.show()) ->
            throw new BadInputException("no show has the id " + note.show());
        case Tombstone viewer -> viewers.add(viewer);
      }
    }
    if (!viewers.isEmpty()) {
      ban(viewers);
    }
    return Response.json(
        viewers.size()
            + awaitSaved(
                chunks.size(),
                (done, nowUs) -> chunks.forEach(chunk -> store.save(asSaved(chunk), done, nowUs))));
  }

  private Response restoreLeftOut(Request request) throws InterruptedException, ExecutionException {
    List<Entry.Chunk> chunks = new ArrayList<>();
    for (Entry entry : entriesIn(request)) {
      if (!(entry instanceof Entry.Chunk chunk)) {
        throw new BadInputException("only a chunk can be left out of crowd maps");
      }
      TraceChunk _ = TraceChunk.decode(chunk.bytes());
      chunks.add(chunk);
    }
    return Response.json(
        awaitSaved(
            chunks.size(),
            (done, nowUs) ->
                store.saveLeftOut(chunks.stream().map(this::asSaved).toList(), done, nowUs)));
  }

  /** On the store's thread. A caller may give the generation that {@link #describeShow} told it. */
  private Entry.Chunk asSaved(Entry.Chunk chunk) {
    Digest show = chunk.show();
    return chunk.generation() == deleteCount(show)
        ? chunk.inGeneration(store.generation(show))
        : chunk;
  }

  private static List<Entry> entriesIn(Request request) {
    List<Entry> entries = Entry.readAll(request.body());
    if (entries.stream()
        .anyMatch(entry -> entry.viewer().getBytes(UTF_8).length > Ticket.MAX_VIEWER_BYTES)) {
      throw new BadInputException("a viewer's name is too long");
    }
    return entries;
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
        throw new HttpError(503, problem.get().orElse("no second store confirmed it"));
      }
      saved += result == UploadResult.SAVED ? 1 : 0;
    }
    return saved;
  }

  private HttpError notReady() {
    return new HttpError(503, problem.get().orElse("it is not ready"));
  }

  private static byte[] parseKey(String hex) {
    try {
      return HexFormat.of().parseHex(hex);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("'after' is a key in hex", e);
    }
  }
}
