package com.lumendome.edge.viewings;

import com.lumendome.control.ControlLog;
import com.lumendome.control.FormatGate;
import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.Retention;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.host.Background;
import com.lumendome.host.Causes;
import com.lumendome.node.Node;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.traces.MeasuredTime;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.upgrade.DeletesImport;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Joins the {@link Viewings} and their {@link ViewingArchive} to an edge's node. */
public final class ViewingDesk implements AutoCloseable {
  private static final String PART = "the folder of viewing records";

  /** A disk that hangs must not keep the edge from stopping. */
  private static final long CLOSING_S = 2;

  private static final long ASKING_S = 10;

  /** Each holds one file of records in memory. */
  private static final int QUERIES = 4;

  /** A full archive takes this long at 4 Mbps. */
  private static final long QUERY_S = 600;

  private static final int STALL_MS = 2_000;

  /** An arrival's report reaches the metrics after this, and the wait for silent sites. */
  private static final int ARRIVALS_MS = 500;

  private final AgreedClock wall = new AgreedClock(InstantSource.system(), MachineLoop::nowUs);
  private final Turns queries = new Turns(QUERIES, "queries for viewing records");
  private final ExecutorService readers =
      Executors.newFixedThreadPool(
          QUERIES, Thread.ofPlatform().name("viewings-query").daemon().factory());
  private final Node node;
  private final ControlLog log;
  private final StoreClocks storeClocks;
  private final Viewings viewings;
  private final ViewingArchive archive;
  private final ScheduledExecutorService thread = Background.timer("viewings");
  private final ScheduledExecutorService asking = Background.timer("store-clocks");
  private final ScheduledExecutorService settling = Background.timer("arrivals");

  /** When it was last seen to follow the control log, or else when it started. */
  private volatile long informedUs = MachineLoop.nowUs();

  /** Whether a step of erasing is queued. Only {@link #thread} uses it. */
  private boolean erasesOn;

  /** For a node that has not started yet. Close it after the viewer port. */
  public ViewingDesk(Node node, NodeAccess access) {
    this.node = node;
    log = access.log();
    storeClocks =
        new StoreClocks(
            () -> node.cluster().traceIds(),
            store -> node.client().get(store, TraceServer.CLOCK_PATH, STALL_MS),
            wall);
    viewings =
        new Viewings(
            node.id(),
            show -> access.log().part(ShowCatalogue.KIND).listing(show.toString()).title(),
            wall,
            MachineLoop::nowUs,
            node.metrics());
    archive =
        new ViewingArchive(
            viewings,
            node.dataFolder().resolve("viewings"),
            ViewingArchive.MAX_BYTES,
            () -> Erasures.in(log));
    Gauge.builder("lumen.viewings.erasing", () -> archive.isErasing() ? 1 : 0)
        .register(node.metrics());
    Gauge.builder(
            "lumen.viewings.deletes.unheard.seconds",
            () -> (MachineLoop.nowUs() - informedUs) / 1e6)
        .register(node.metrics());
    node.describeOnRequest("audience", viewings.audience()::snapshot);
    HeldReports arrivals = new HeldReports(viewings, this::askSites);
    settling.scheduleWithFixedDelay(
        arrivals::settle, ARRIVALS_MS, ARRIVALS_MS, TimeUnit.MILLISECONDS);
    node.routes()
        .post(
            HeldReports.PATH,
            Access.NODE,
            request -> Response.json(arrivals.answer(request.json(HeldReports.Question.class))))
        .get(ViewingQuery.PATH, Access.CERTIFIED_ORIGIN_OR_REPORTS, this::answer)
        .get(
            DeletesImport.SITE_PATH,
            Access.OPERATOR,
            _ -> Response.json(new DeletesImport.SiteList(archive.oldDeletes())));
    Retention retention =
        new Retention(wall, MeasuredTime.thisBoot(), node.dataFolder().resolve("viewing-ages"));
    viewings.onEnd(this::ended);
    thread.scheduleWithFixedDelay(() -> attempt(() -> keepUp(retention)), 0, 1, TimeUnit.SECONDS);
    asking.scheduleWithFixedDelay(storeClocks::refresh, 0, ASKING_S, TimeUnit.SECONDS);
  }

  public Viewings viewings() {
    return viewings;
  }

  @Override
  public void close() {
    readers.shutdownNow();
    asking.shutdownNow();
    settling.shutdownNow();
    thread.execute(() -> attempt(archive::finish));
    thread.shutdown();
    try {
      thread.awaitTermination(CLOSING_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepUp(Retention retention) throws IOException {
    AccessState keys = log.part(AccessState.KIND);
    keys.ticketKeyIds().stream()
        .map(id -> keys.use(id).passSecret())
        .filter(secret -> !secret.isEmpty())
        .findFirst()
        .ifPresent(viewings.audience()::hideNamesBehind);
    if (log.followsLeader()) {
      informedUs = MachineLoop.nowUs();
    }
    Duration keep = storeClocks.keep(node.cluster().settings().keepTraces());
    archive.keepUp(wall, keep, retention.due(keep));
    retention.save();
    eraseOn();
  }

  /** Each step queues behind the saves that have become due. A failure waits for the next round. */
  private void eraseOn() {
    if (archive.isErasing() && !erasesOn) {
      erasesOn = true;
      soon(
          () -> {
            erasesOn = false;
            archive.eraseSome();
            eraseOn();
          });
    }
  }

  private List<CompletableFuture<byte[]>> askSites(SiteRing ring, byte[] question) {
    return ring.around(node.id(), node.cluster().sites()).stream()
        .map(site -> node.client().post(site, HeldReports.PATH, question, STALL_MS))
        .toList();
  }

  private void ended(Ending ending) {
    if (archive.noteEnd(ending)) {
      soon(archive::saveEndings);
    }
  }

  /** A success says nothing of the rounds' other work, so only they call the folder sound again. */
  private void soon(DiskWork work) {
    try {
      thread.execute(
          () -> {
            try {
              work.run();
            } catch (IOException | UncheckedIOException e) {
              node.parts().fails(PART, Causes.describe(e));
            }
          });
    } catch (RejectedExecutionException closing) {
      // The last save takes every record, and the next start erases.
    }
  }

  private Response answer(Request request) throws InterruptedException {
    ViewingQuery query = ViewingQuery.of(request);
    ErasuresClient.awaitRead(log);
    if (Erasures.in(log).summary().awaitsImport()) {
      throw new HttpError(503, Causes.describe(FormatGate.closedTo("a list of viewings")));
    }
    return Response.stream("application/jsonl", out -> apart(() -> archive.find(query, out)))
        .whenDone(queries.take());
  }

  /** A read that hangs would take a virtual thread's carrier with it, and so silence the port. */
  private void apart(DiskWork work) throws IOException {
    Callable<Boolean> task =
        () -> {
          work.run();
          return true;
        };
    try {
      readers.invokeAny(List.of(task), QUERY_S, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new IOException("the records cannot be read", e);
    }
  }

  private interface DiskWork {
    void run() throws IOException;
  }

  private void attempt(DiskWork work) {
    try {
      work.run();
      node.parts().works(PART);
    } catch (IOException | UncheckedIOException e) {
      node.parts().fails(PART, Causes.describe(e));
    }
  }
}
