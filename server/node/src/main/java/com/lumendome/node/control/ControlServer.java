package com.lumendome.node.control;

import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.LostChanges;
import com.lumendome.control.client.LocalFolders;
import com.lumendome.control.client.ThreadHost;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogFile;
import com.lumendome.control.replica.LogFollower;
import com.lumendome.control.replica.LogMember;
import com.lumendome.control.replica.LogReplica;
import com.lumendome.control.wire.LogCall;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.keys.FirstRegistrars;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.ControlParts;
import com.lumendome.state.map.MapState;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import com.lumendome.transport.http.Turns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the control log on a node's sockets and disk, and reports on it. */
public final class ControlServer extends ThreadHost {
  /** Longer than any asker waits. */
  private static final int ANSWER_S = 60;

  /** Requests pile up while a member's disk hangs, and must not fill the registrar's heap. */
  private static final int MOST_WAITING_BYTES = 64 << 20;

  private static final int REQUEST_BYTES = 1 << 10;

  /** A node takes up a map within a second, unless it cannot use it. */
  private static final int MAP_MS = 5_000;

  private static final int MAP_LOOK_MS = 100;

  private final Semaphore room = new Semaphore(MOST_WAITING_BYTES);

  /** Their answers are large: up to 100 MB for a view, and 1.4 MB for a piece of a snapshot. */
  private final Map<LogCall<?, ?>, Turns> turns =
      Map.of(
          LogCall.VIEW, new Turns(4, "views of the control log"),
          LogCall.PIECE, new Turns(64, "pieces of the snapshot"));

  private final Node node;
  private volatile @Nullable ControlView copy;

  private ControlServer(Node node) {
    super(node::cluster);
    this.node = node;
  }

  /**
   * For an origin, a site or a trace store, once, before {@link Node#start}. The node closes it.
   */
  public static ControlLog follow(Node node) {
    LogFile file = open(node, "");
    ControlServer host = node.own(new ControlServer(node));
    return host.run(
        new LogFollower(node.id(), host, file, file.load(), ControlParts.all(), host::relays),
        () -> {});
  }

  /** For a registrar, before {@link Node#start}. Only those of the first group hold the log. */
  public static Optional<ControlLog> holdIfInFirstGroup(Node node) throws IOException {
    if (!node.cluster().registrarIds().getFirst().contains(node.id())) {
      return Optional.empty();
    }
    LogFile file;
    try {
      FirstRegistrars.check(node.cluster());
      // A disk from before a change of the group has missed what the group between has done.
      file = open(node, FirstRegistrars.lastChange(node.cluster()).orElse(""));
    } catch (BadInputException | IllegalStateException e) {
      // It still serves seats, which need neither the keys' list nor the folder.
      node.parts().failsAndStopsNode(LogWatch.PART, Causes.describe(e));
      return Optional.empty();
    }
    ControlServer host = node.own(new ControlServer(node));
    return Optional.of(
        host.run(
            new LogMember(node.id(), host, file, file.load(), ControlParts.all()), file::probe));
  }

  /** An edge or a trace store claims its folder first. */
  private static Path folderOf(Node node) {
    Member self = node.membership().self();
    return self.role() == Role.EDGE || self.role() == Role.TRACES
        ? node.dataFolder().resolve("control")
        : LocalFolders.folderOf(node.cluster(), self);
  }

  private static LogFile open(Node node, String groupChange) {
    LogFile file = node.own(new LogFile(folderOf(node), node.id() + groupChange));
    if (!file.lock()) {
      throw new IllegalStateException(
          node.id() + " is already running, and holds " + folderOf(node));
    }
    return file;
  }

  private List<String> relays() {
    List<String> relays =
        new ArrayList<>(node.cluster().origins().stream().map(Member::id).toList());
    if (node.cluster().sites().stream().anyMatch(site -> site.id().equals(node.id()))) {
      relays.addAll(node.cluster().site(node.id()).neighbors());
    }
    relays.remove(node.id());
    return relays;
  }

  /** Even a {@code probe} that does nothing waits for the writes before it, and so shows a hang. */
  private ControlLog run(LogReplica replica, DiskWork probe) {
    copy = replica;
    LogWatch watch =
        new LogWatch(
            node,
            replica.health(),
            () -> submit(() -> CompletableFuture.completedFuture(replica.health())),
            () -> offload(probe));
    MapFeed.followLog(node, replica);
    if (replica instanceof LogMember) {
      MapFounder.start(node, replica);
      node.warnWhile(() -> replica.part(FormatGate.KIND).reminder());
      node.warnWhile(() -> replica.part(LostChanges.KIND).warning());
    }
    after(0, replica::start);
    node.own(watch).start();
    return replica;
  }

  @Override
  public CompletableFuture<byte[]> post(String to, String path, byte[] body, int timeoutMs) {
    return node.client().post(to, path, body, timeoutMs);
  }

  @Override
  public CompletableFuture<Boolean> takeUpMapOf(ControlState state) {
    node.hear(state.part(MapState.KIND).of(state.at().cluster()).general());
    CompletableFuture<Boolean> inForce = new CompletableFuture<>();
    awaitMap(node.lastMapHeard().version(), nowMs() + MAP_MS, inForce);
    return inForce;
  }

  private void awaitMap(int version, long untilMs, CompletableFuture<Boolean> inForce) {
    if (node.cluster().mapVersion() >= version) {
      inForce.complete(true);
    } else if (nowMs() < untilMs) {
      after(MAP_LOOK_MS, () -> awaitMap(version, untilMs, inForce));
    } else {
      inForce.completeExceptionally(
          new LogUnavailableException(
              "it cannot use the cluster's map " + version + "; see 'lumen status'"));
    }
  }

  /** An older program would skip the entries that it cannot read, and act on what is left. */
  private void refuseOlderFormat(Request request) {
    ControlView state = copy;
    if (state == null || state.clusterId().isEmpty()) {
      return;
    }
    Format format = state.part(FormatGate.KIND).format();
    int spoken =
        request
            .query("format")
            .filter(it -> it.matches("[0-9]{1,9}"))
            .map(Integer::parseInt)
            .orElse(Format.OF_0_6.number());
    if (spoken < format.number()) {
      throw new HttpError(
          409,
          "the cluster has been upgraded, and this program must be release %s or later"
              .formatted(format.release()));
    }
  }

  @Override
  public <Q, A> void serve(LogCall<Q, A> call, Function<Q, CompletableFuture<A>> handler) {
    Routes.Handler answering =
        request -> {
          if (!call.equals(LogCall.STANDING) && !call.equals(LogCall.REBUILD)) {
            refuseOlderFormat(request);
          }
          A answer = answer(call, request, handler);
          return call.equals(LogCall.VIEW)
              ? Response.stream("application/json", out -> Json.writeTo(out, answer))
              : Response.json(answer);
        };
    Turns few = turns.get(call);
    node.routes().post(call.path(), call.access(), few == null ? answering : few.around(answering));
  }

  private <Q, A> A answer(
      LogCall<Q, A> call, Request request, Function<Q, CompletableFuture<A>> handler)
      throws InterruptedException {
    Q question = Json.read(request.body(), call.question());
    int bytes = REQUEST_BYTES + request.body().length;
    if (!room.tryAcquire(bytes)) {
      throw new HttpError(503, "too many requests wait for the control log");
    }
    after(0, () -> room.release(bytes));
    try {
      return submit(() -> handler.apply(question)).get(ANSWER_S, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      int status = e.getCause() instanceof BadInputException ? 400 : 503;
      throw new HttpError(status, Causes.describe(e));
    }
  }
}
