package com.lumendome.control.replica;

import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.RaftLetter;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.RaftNodeFatalException;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the Raft library on a {@link LogHost}, from when a member has joined until it steps out. */
final class RaftVoter implements RaftNodeExecutor, Transport, StateMachine {
  /** The library counts heartbeats in whole seconds, so it is handed a clock this much faster. */
  private static final int SPEED_UP = 5;

  private static final int HEARTBEAT_MS = 200;
  private static final int LEADER_SILENCE_MS = 1_000;

  /** Each further member waits longer, so that two never split their votes twice. */
  private static final int ELECTION_MS = 500;

  private static final int ELECTION_STEP_MS = 200;

  /**
   * The library keeps about this many entries in a ring, and overwrites them without a word if it
   * is handed more at its start. So a longer log gets a larger ring, and is then compacted.
   */
  private static final int RING_ENTRIES = 20_000;

  /** A step that takes this long, as a rule for its sync, has held up the reads. */
  private static final int SLOW_STEP_MS = 100;

  private static final String READ = "read";

  private final LogHost host;
  private final RaftStorage storage;
  private final Compactor compactor;
  private final LogPosition start;
  private final Runnable afterStep;
  private final Consumer<Throwable> onDiskFailure;
  private final ControlState state;
  private final Generation generation;
  private final RaftNode node;
  private final Map<Long, CompletableFuture<ControlState.Applied>> proposed = new HashMap<>();
  private final Map<String, Long> reachedMs = new HashMap<>();
  private boolean stopped;
  private long clockReadMs;
  private double clockMs;
  private long changesWaitUntilMs = Long.MIN_VALUE;

  /** {@code state} is at the snapshot of {@code storage}, or at one of its entries. */
  RaftVoter(
      String self,
      LogHost host,
      RaftStorage storage,
      Compactor compactor,
      ControlState state,
      Runnable afterStep,
      Consumer<Throwable> onDiskFailure) {
    this.host = host;
    this.storage = storage;
    this.compactor = compactor;
    start = state.at();
    this.afterStep = afterStep;
    this.onDiskFailure = onDiskFailure;
    this.state = state;
    generation = state.generation();
    long electionMs = ELECTION_MS + (long) ELECTION_STEP_MS * host.members().indexOf(self);
    clockReadMs = host.nowMs();
    clockMs = (double) clockReadMs * SPEED_UP;
    InstantSource fast = this::libraryTime;
    node =
        RaftNode.newBuilder()
            .setGroupId(RaftLetter.GROUP)
            .setRestoredState(storage.restored(self, host.members(), start))
            .setConfig(
                RaftConfig.newBuilder()
                    .setLeaderHeartbeatPeriodSecs(HEARTBEAT_MS * SPEED_UP / 1_000)
                    .setLeaderHeartbeatTimeoutSecs(LEADER_SILENCE_MS * SPEED_UP / 1_000)
                    .setLeaderElectionTimeoutMillis(electionMs * SPEED_UP)
                    .setCommitCountToTakeSnapshot(
                        Math.max(RING_ENTRIES, storage.history().entries().size()))
                    .build())
            .setExecutor(this)
            .setTransport(this)
            .setStateMachine(this)
            .setStore(storage)
            .setRandom(host.random())
            .setClock(fast.withZone(ZoneOffset.UTC))
            .build();
    node.start();
  }

  /** The library tells a leader's silence by it. */
  private Instant libraryTime() {
    long nowMs = host.nowMs();
    clockMs += (nowMs - clockReadMs) * SPEED_UP / storage.patience.withSilence();
    clockReadMs = nowMs;
    return Instant.ofEpochMilli((long) clockMs);
  }

  Generation generation() {
    return generation;
  }

  @Nullable String leader() {
    RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
    return leader == null ? null : leader.getId().toString();
  }

  /** Its answers travel on connections of its own, so to hear a member is not to reach it. */
  boolean reaches(String member) {
    return reachedMs.getOrDefault(member, Long.MIN_VALUE) > host.nowMs() - LEADER_SILENCE_MS;
  }

  void receive(RaftLetter letter) {
    storage.patience.received(letter, host.nowMs());
    node.handle(letter.message(start));
  }

  CompletableFuture<LogPosition> read() {
    return node.<LogPosition>query(
            READ, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
        .thenApply(Ordered::getResult);
  }

  /** A repeat of a change that is still on its way adds no entry. */
  CompletableFuture<ControlState.Applied> propose(LogChange change) {
    CompletableFuture<ControlState.Applied> earlier = proposed.get(change.id());
    if (earlier != null) {
      return earlier;
    }
    CompletableFuture<ControlState.Applied> answer = replicate(change);
    proposed.put(change.id(), answer);
    answer.whenComplete((_, _) -> proposed.remove(change.id()));
    return answer;
  }

  /**
   * A read takes several turns on this thread. After a slow sync, changes wait a while and then
   * share the next one, or each of those turns would wait behind a sync of its own.
   */
  private CompletableFuture<ControlState.Applied> replicate(LogChange change) {
    if (host.nowMs() >= changesWaitUntilMs) {
      return node.<ControlState.Applied>replicate(new RaftLetter.Parcel(change))
          .thenApply(Ordered::getResult);
    }
    return host.delay(changesWaitUntilMs - host.nowMs()).thenCompose(_ -> replicate(change));
  }

  /** From now on it sends and stores nothing, as after a crash. */
  void stop() {
    stopped = true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(task, 0, TimeUnit.MILLISECONDS);
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayMs = unit.toMillis(delay) / SPEED_UP;
    // Heartbeats keep their pace, since the others may be less patient.
    double stretch = delayMs >= ELECTION_MS ? storage.patience.withElections() : 1;
    host.after((long) (delayMs * stretch), () -> step(task));
  }

  private void step(Runnable task) {
    if (stopped) {
      return;
    }
    long beganMs = host.nowMs();
    try {
      task.run();
    } catch (RaftNodeFatalException e) {
      // It throws only some of these, and ends itself for all.
    }
    if (host.nowMs() - beganMs >= SLOW_STEP_MS) {
      changesWaitUntilMs = host.nowMs() + SLOW_STEP_MS;
    }
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      onDiskFailure.accept(storage.lastFailure());
      return;
    }
    afterStep.run();
    if (!stopped && isDueForCompaction()) {
      compactor.begin(state, this::compact);
    }
  }

  private boolean compact(LogSnapshot snapshot) {
    if (stopped) {
      return false;
    }
    try {
      storage.compact(snapshot);
    } catch (IOException e) {
      onDiskFailure.accept(e);
    }
    return true;
  }

  private boolean isDueForCompaction() {
    long applied = state.at().index();
    return state.isDueToBeSaved(storage.history())
        || applied - storage.history().snapshot().at().index() >= RING_ENTRIES;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    RaftLetter letter = RaftLetter.of(message, storage.history(), generation.epoch());
    if (storage.patience.isHasty(letter, host.nowMs())) {
      return;
    }
    storage.patience.sent(letter, host.nowMs());
    String member = target.getId().toString();
    host.ask(member, LogCall.RAFT, letter, LEADER_SILENCE_MS)
        .thenRun(() -> reachedMs.put(member, host.nowMs()));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    return operation.equals(READ) ? state.at() : state.apply(storage.history().entry(index));
  }

  /**
   * The library's snapshots only trim its ring. Real ones are taken by size, and go by the feed.
   */
  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(RaftStorage.NO_STATE);
  }

  /** Called only at the start, with the snapshot that the state was made from. */
  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return new RaftLetter.Parcel(LogChange.newTerm(host.random().nextLong(), host.members()));
  }
}
