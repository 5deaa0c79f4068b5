package com.lumendome.node.control;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.control.LostChanges;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.Causes;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** The {@link Erasures} as the operator's commands reach them. Calls block. */
public final class ErasuresClient implements AutoCloseable {
  private static final String PATH = "/v1/erasures";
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
    node.routes()
        .get(
            PATH,
            Access.OPERATOR,
            _ -> {
              awaitRead(log);
              return Response.json(Erasures.in(log).summary());
            });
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
      if (read(BANS_PATH + ban.key(), Boolean.class)) {
        return true;
      }
    }
    return false;
  }

  private <T> T read(String path, Class<T> type) throws IOException {
    try {
      return NodePoll.any(cluster.registrarGroups().getFirst(), id -> client.get(id, path, type));
    } catch (IOException e) {
      throw unread(e);
    }
  }

  /** One that is at least that of every change committed before the call. */
  public long index() throws IOException {
    try {
      return log.readIndex().join();
    } catch (CompletionException e) {
      throw unread(e);
    }
  }

  /** Returns its index, or throws as {@link com.lumendome.control.Outcome#orThrow} does. */
  public long commit(ErasureChange change) {
    return change.proposeTo(log).join().orThrow().index();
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
