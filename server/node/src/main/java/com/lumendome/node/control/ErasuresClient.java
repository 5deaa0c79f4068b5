package com.lumendome.node.control;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.LostChanges;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.host.Causes;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureLog;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** The {@link Erasures} as the operator's commands reach them. Calls block. */
public final class ErasuresClient implements ErasureLog, AutoCloseable {
  private static final String PATH = "/v1/erasures";
  private static final String GENERATIONS_PATH = PATH + "/generations";
  private static final String BANS_PATH = PATH + "/bans/";

  /** A registrar tries to read the log for 3 s. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private final ClusterFile cluster;
  private final ControlClient log;
  private final OperatorClient client;

  public ErasuresClient(ClusterFile cluster) {
    this.cluster = cluster;
    client = new OperatorClient(cluster, SILENCE);
    log = new ControlClient(cluster);
  }

  /** For a member of the log that has not started yet. */
  public static void serve(Node node, ControlLog log) {
    serveRead(node, log, PATH, () -> Erasures.in(log).summary());
    serveRead(node, log, GENERATIONS_PATH, () -> Erasures.in(log).generations());
    node.routes()
        .get(
            BANS_PATH + "{viewer}/{show}",
            Access.OPERATOR,
            request -> {
              Ban ban =
                  new Ban(Digest.parse(request.path("viewer")), Digest.parse(request.path("show")));
              awaitRead(log);
              return Response.json(Erasures.in(log).has(ban));
            });
  }

  private static void serveRead(Node node, ControlLog log, String path, Supplier<?> answer) {
    node.routes()
        .get(
            path,
            Access.OPERATOR,
            _ -> {
              awaitRead(log);
              return Response.json(answer.get());
            });
  }

  /** For a node's route: returns once its copy has every delete that was committed before. */
  public static long awaitRead(ControlLog log) {
    try {
      return log.read().join();
    } catch (CompletionException e) {
      throw new HttpError(503, Causes.describe(e));
    }
  }

  /** With every change that was committed before the call. */
  public ErasureSummary summary() throws IOException {
    return read(PATH, ErasureSummary.class);
  }

  /** As {@link Erasures#bans}, with every change that was committed before the call. */
  public boolean bans(String viewer, Digest show) throws IOException {
    for (Ban ban : Ban.covering(viewer, show)) {
      if (has(ban)) {
        return true;
      }
    }
    return false;
  }

  public boolean has(Ban ban) throws IOException {
    return read(BANS_PATH + ban.key(), Boolean.class);
  }

  private <T> T read(String path, Class<T> type) throws IOException {
    try {
      return NodePoll.any(cluster.registrarGroups().getFirst(), id -> client.get(id, path, type));
    } catch (IOException e) {
      throw unread(e);
    }
  }

  @Override
  public EntryName position() throws IOException {
    try {
      return log.lastEntry();
    } catch (LogUnavailableException e) {
      throw unread(e);
    }
  }

  @Override
  public Generations generations() throws IOException {
    return generationsPastGate().orElseThrow(() -> FormatGate.closedTo("a show's delete"));
  }

  public Optional<Generations> generationsPastGate() throws IOException {
    return view().has(Format.OF_0_8)
        ? Optional.of(read(GENERATIONS_PATH, Generations.class))
        : Optional.empty();
  }

  private ControlView view() throws IOException {
    try {
      return log.view();
    } catch (LogUnavailableException e) {
      throw unread(e);
    }
  }

  @Override
  public void commit(ErasureChange change) {
    change.proposeTo(log).join().orThrow();
  }

  /**
   * Keeps a question for the operator, which {@code lumen status} repeats until it is dismissed.
   */
  public void ask(String text) {
    log.propose(LostChanges.KIND, LostChanges.noting(text)).join().orThrow();
  }

  private static IOException unread(Exception cause) {
    return new IOException(
        "the control log, which says what was deleted, cannot be read: " + Causes.describe(cause),
        cause);
  }

  @Override
  public void close() {
    log.close();
    client.close();
  }
}
