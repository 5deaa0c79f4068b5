package com.lumendome.control.client;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ChangeId;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogCaller;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.control.wire.StrayNodes;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The control log as the operator's commands reach it, with the operator credential. Any thread may
 * call it.
 */
public final class ControlClient implements Proposer, AutoCloseable {
  /** Longer than a node's, since a command's first request also loads its code. */
  private static final int READ_MS = 5_000;

  private static final int NAMING_TRIES = 100;
  private static final int NAMING_PAUSE_MS = 20;

  private static final Duration SILENCE = Duration.ofSeconds(8);

  private final OperatorClient client;
  private final ThreadHost host;
  private final LogCaller caller;

  public ControlClient(ClusterFile cluster) {
    client = new OperatorClient(cluster, SILENCE);
    host =
        new ThreadHost(() -> cluster) {
          @Override
          public CompletableFuture<byte[]> post(
              String node, String path, byte[] body, int timeoutMs) {
            return CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return client.call(node, "POST", path, body);
                  } catch (IOException e) {
                    throw new CompletionException(e);
                  }
                },
                Thread::startVirtualThread);
          }

          @Override
          public <Q, A> void serve(LogCall<Q, A> call, Function<Q, CompletableFuture<A>> handler) {
            throw new UnsupportedOperationException("a command has no port");
          }

          @Override
          public CompletableFuture<Boolean> takeUpMapOf(ControlState state) {
            throw new UnsupportedOperationException("a command has no copy of the log");
          }
        };
    caller = new LogCaller(host, READ_MS);
  }

  @Override
  public CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change) {
    return host.submit(() -> caller.propose(caller.read(), part, change));
  }

  /** The index of a linearizable read. It fails like {@code ControlLog.read}. */
  public CompletableFuture<Long> readIndex() {
    return host.submit(caller::read).thenApply(LogPosition::index);
  }

  /**
   * Names an entry that is no earlier than any that was committed before the call. It blocks, and
   * throws {@link LogUnavailableException} if the log is out of reach.
   */
  public Ancestry.EntryName lastEntry() {
    return Objects.requireNonNull(standingAfterRead().applied());
  }

  /** The generation of the {@link #lastEntry}. */
  public Generation generation() {
    return standingAfterRead().generation();
  }

  private LogStanding standingAfterRead() {
    try {
      return host.submit(() -> caller.read().thenCompose(at -> standingAt(at, NAMING_TRIES)))
          .join();
    } catch (CompletionException e) {
      throw new LogUnavailableException(Causes.describe(e));
    }
  }

  /** The member that has passed the read on may apply the entry a moment later, or have failed. */
  private CompletableFuture<LogStanding> standingAt(LogPosition read, int triesLeft) {
    if (triesLeft == 0) {
      throw new LogUnavailableException("no registrar has reached the control log's last entry");
    }
    return host.ask(caller.lastHelpful(), LogCall.STANDING, true, READ_MS)
        .exceptionally(_ -> LogStanding.EMPTY)
        .thenCompose(
            member -> {
              Ancestry.EntryName applied = member.applied();
              return applied != null && applied.index() >= read.index()
                  ? CompletableFuture.completedFuture(member)
                  : host.delay(NAMING_PAUSE_MS)
                      .thenCompose(_ -> caller.read())
                      .thenCompose(_ -> standingAt(read, triesLeft - 1));
            });
  }

  /**
   * A copy of the format and of these parts, with every change that was committed before the call.
   * It blocks, and throws {@link LogUnavailableException} if the log is out of reach.
   */
  public ControlView view(PartKind<?>... parts) {
    List<String> names = Stream.of(parts).map(PartKind::name).toList();
    try {
      return new ControlState(List.of(parts), host.submit(() -> caller.view(names)).join());
    } catch (CompletionException e) {
      throw new LogUnavailableException(Causes.describe(e));
    }
  }

  /** As {@link ControlView#require}, for a command that has changed nothing yet. */
  public void require(Format format, String what) {
    ControlView state;
    try {
      state = view();
    } catch (LogUnavailableException e) {
      throw new Outcome.NotCommitted(Causes.describe(e)).failure();
    }
    state.require(format, what);
  }

  /**
   * For a change that origins are to propose, or that rests on what the caller reads next. It
   * blocks, and throws {@link LogUnavailableException} if the log is out of reach.
   */
  public ChangeId newChangeId() {
    try {
      return readIndex().thenApply(after -> new ChangeId(host.random().nextLong(), after)).join();
    } catch (CompletionException e) {
      throw new Outcome.NotCommitted(Causes.describe(e)).failure();
    }
  }

  /** Proposes one change, under this id. */
  public Proposer under(ChangeId id) {
    return (part, change) ->
        host.submit(() -> caller.propose(caller.read(), _ -> id, part, change));
  }

  /** What a member, an origin or a site says of its copy. The metrics credential will do. */
  public static LogStanding standing(OperatorClient client, String node) throws IOException {
    return client.post(node, LogCall.STANDING.path(), true, LogStanding.class);
  }

  /**
   * The {@link StrayNodes#complaint} of the first two members that answer, if they have one. A
   * member of release 0.7.0 has none. It blocks.
   */
  public static Optional<String> strays(OperatorClient client, ClusterFile cluster) {
    Set<String> ids = new ConcurrentSkipListSet<>();
    AtomicInteger answers = new AtomicInteger();
    String path = StrayNodes.CALL.path() + "?format=" + Format.NEWEST.number();
    NodePoll.first(
        cluster.registrarGroups().getFirst(),
        member -> {
          ids.addAll(client.post(member, path, true, StrayNodes.class).ids());
          return answers.incrementAndGet() >= 2;
        });
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(new StrayNodes(List.copyOf(ids)).complaint());
  }

  /** Whether a node says that it runs without a copy of the log. */
  public static boolean lacksLog(OperatorClient client, String node) {
    try {
      client.call(node, "POST", LogCall.STANDING.path(), Json.write(true));
      return false;
    } catch (IOException | HttpError e) {
      return e instanceof HttpError error && error.status() == 404;
    }
  }

  /**
   * Has a member begin the log anew from the best copy that any node has, and says from which.
   *
   * @param from the node whose copy to take instead, also if the log works
   */
  public static String rebuild(
      OperatorClient client, String member, @Nullable String from, boolean skipSilent)
      throws IOException {
    return client.post(
        member, LogCall.REBUILD.path(), new LogCall.Rebuild(from, skipSilent), String.class);
  }

  @Override
  public void close() {
    host.close();
    client.close();
  }
}
