package com.lumendome.edge.viewings;

import com.lumendome.node.Background;
import com.lumendome.node.Causes;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Turns;
import com.lumendome.node.tickets.NodeAccess;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.MeasuredTime;
import com.lumendome.traces.server.DeletesFeed;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the {@link Viewings} and their {@link ViewingArchive} to an edge's node. */
public final class ViewingDesk implements AutoCloseable {
  private static final String PART = "the folder of viewing records";

  /** A disk that hangs must not keep the edge from stopping. */
  private static final long CLOSING_S = 2;

  /** How soon a delete begins to leave the disk. A query asks at once. */
  private static final long ASKING_S = 10;

  /** Each holds one file of records in memory. */
  private static final int QUERIES = 4;

  /** A full archive takes this long at 4 Mbps. */
  private static final long QUERY_S = 600;

  private static final int STALL_MS = 2_000;

  /** An arrival's report reaches the metrics after this, and the wait for silent sites. */
  private static final int ARRIVALS_MS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(ViewingDesk.class);

  /** Stores that start or restart with the site are silent for less than this. */
  private static final long QUIET_US = 60_000_000;

  private final AgreedClock wall = new AgreedClock(InstantSource.system(), MachineLoop::nowUs);
  private final Turns queries = new Turns(QUERIES, "queries for viewing records");
  private final ExecutorService readers =
      Executors.newFixedThreadPool(
          QUERIES, Thread.ofPlatform().name("viewings-query").daemon().factory());
  private final Node node;
  private final DeleteWatch deletes;
  private final Viewings viewings;
  private final ViewingArchive archive;
  private final ScheduledExecutorService thread = Background.timer("viewings");
  private final ScheduledExecutorService asking = Background.timer("deletes");
  private final ScheduledExecutorService settling = Background.timer("arrivals");

  /** When it last had every delete, or else when it started. */
  private volatile long informedUs = MachineLoop.nowUs();

  /** The asking thread's. */
  private boolean warned;

  /** For a node that has not started yet. Close it after the viewer port. */
  public ViewingDesk(Node node, NodeAccess access) {
    this.node = node;
    deletes =
        new DeleteWatch(
            () -> node.cluster().traceIds(),
            (store, target) -> node.client().get(store, target, STALL_MS),
            new LostDeletes(
                this::everDeleted,
                (store, body) ->
                    node.client().post(store, DeletesFeed.RECEIPTS_PATH, body, STALL_MS)),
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
            deletes::known);
    Gauge.builder("lumen.viewings.erasing", () -> archive.isErasing() ? 1 : 0)
        .register(node.metrics());
    Gauge.builder(
            "lumen.viewings.deletes.unheard.seconds",
            () -> (MachineLoop.nowUs() - informedUs) / 1e6)
        .register(node.metrics());
    HeldReports arrivals = new HeldReports(viewings, this::askSites);
    settling.scheduleWithFixedDelay(
        arrivals::settle, ARRIVALS_MS, ARRIVALS_MS, TimeUnit.MILLISECONDS);
    node.routes()
        .post(
            HeldReports.PATH,
            Access.NODE,
            request -> Response.json(arrivals.answer(request.json(HeldReports.Question.class))))
        .get(ViewingQuery.PATH, Access.OPERATOR, this::answer)
        .get(DeletesFeed.SITE_PATH, Access.OPERATOR, this::tellDeletes);
    Retention retention =
        new Retention(wall, MeasuredTime.thisBoot(), node.dataFolder().resolve("viewing-ages"));
    viewings.onEnd(this::ended);
    thread.scheduleWithFixedDelay(() -> attempt(() -> keepUp(retention)), 0, 1, TimeUnit.SECONDS);
    asking.scheduleWithFixedDelay(this::askStores, 0, ASKING_S, TimeUnit.SECONDS);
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
    Duration keep = keep();
    archive.keepUp(wall, keep, retention.due(keep));
    retention.save();
  }

  private List<CompletableFuture<byte[]>> askSites(SiteRing ring, byte[] question) {
    return ring.around(node.id(), node.cluster().sites()).stream()
        .map(site -> node.client().post(site, HeldReports.PATH, question, STALL_MS))
        .toList();
  }

  private void ended(Ending ending) {
    if (archive.noteEnd(ending)) {
      try {
        thread.execute(this::saveEndings);
      } catch (RejectedExecutionException closing) {
        // The last save takes every record.
      }
    }
  }

  /** A success says nothing of the rounds' other work, so only they call the folder sound again. */
  private void saveEndings() {
    try {
      archive.saveEndings();
    } catch (IOException | UncheckedIOException e) {
      node.parts().fails(PART, Causes.describe(e));
    }
  }

  private Response answer(Request request) throws InterruptedException {
    ViewingQuery query = ViewingQuery.of(request);
    Optional<String> failure = deletes.refresh();
    if (failure.isPresent()) {
      throw new HttpError(503, failure.get());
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

  /** For a restore, since the stores may have lost theirs. */
  private Response tellDeletes(Request request) throws IOException {
    return Response.json(
        DeletesFeed.News.page(
            "",
            new TreeSet<>(archive.deleted().keys()),
            request.query("after").orElse(""),
            wall.millis()));
  }

  private void askStores() {
    Optional<String> failure = deletes.refresh();
    if (failure.isEmpty()) {
      informedUs = MachineLoop.nowUs();
      warned = false;
    } else if (!warned && MachineLoop.nowUs() - informedUs > QUIET_US) {
      LOG.warn("deletes do not reach this site's viewing records: {}", failure.get());
      warned = true;
    }
  }

  /** No longer than head traces. */
  private Duration keep() {
    return node.cluster()
        .settings()
        .keepTraces()
        .filter(limit -> limit.compareTo(ViewingArchive.MAX_AGE) < 0)
        .orElse(ViewingArchive.MAX_AGE);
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

  /** With a disk that cannot be read, it is what the site has learned since its start. */
  private DeletedViewers everDeleted() {
    try {
      return archive.deleted();
    } catch (IOException e) {
      return deletes.known();
    }
  }
}
