package com.lumendome.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.ChangeId;
import com.lumendome.control.ControlLog;
import com.lumendome.control.ControlPart;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.wire.LogCaller;
import com.lumendome.control.wire.LogHost;
import com.lumendome.host.Background;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What members and followers share: the applied state, and those who wait for it. */
public abstract class LogReplica implements ControlLog {
  static final int READ_MS = 3_000;

  static final String PARTED =
      "it has changes that the registrars have lost. Run 'lumen control rebuild' to merge them, or set its folder aside and restart it to drop them";

  private record Waiter(long index, CompletableFuture<Long> reached) {}

  final String self;
  final LogHost host;
  final List<PartKind<?>> kinds;
  public volatile ControlState state;

  final LogCaller caller;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile boolean caughtUp;
  private volatile @Nullable String refusal;
  private boolean refusedOwnCluster;
  private long fitUntilMs = Long.MIN_VALUE;

  LogReplica(String self, LogHost host, List<PartKind<?>> kinds, ControlState state) {
    this.self = self;
    this.host = host;
    this.kinds = kinds;
    this.state = state;
    caller = new LogCaller(host, READ_MS);
  }

  public abstract void start();

  public abstract LogHealth health();

  /** It has just shown that it does its part. That counts for as long as an election may take. */
  void noteFit() {
    fitUntilMs = host.nowMs() + LogHealth.QUIET_MS;
  }

  /**
   * The first nodes of a new cluster on one machine have missed nothing, and only wait for the
   * others.
   */
  void noteFitIfClusterIsNew() {
    if (index() == 0 && host.followers().stream().allMatch(node -> host.isBlank(node, Map.of()))) {
      noteFit();
    }
  }

  boolean wasLatelyFit() {
    return host.nowMs() < fitUntilMs;
  }

  /** A read has found that this member has entries which this copy lacks. */
  void hurry(String member) {}

  @Override
  public <P extends ControlPart> P part(PartKind<P> kind) {
    return state.part(kind);
  }

  @Override
  public long index() {
    return state.at().index();
  }

  @Override
  public Ancestry ancestry() {
    return state.ancestry();
  }

  @Override
  public Ancestry.EntryName lastEntry() {
    return state.lastEntry();
  }

  @Override
  public String clusterId() {
    return state.at().cluster();
  }

  @Override
  public boolean caughtUp() {
    return caughtUp && refusal == null;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public CompletableFuture<Long> await(long index) {
    return host.submit(() -> reach(index, READ_MS));
  }

  @Override
  public CompletableFuture<Long> read() {
    return host.submit(() -> catchUpWith(caller.read()));
  }

  @Override
  public CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change) {
    return host.submit(() -> caller.propose(checked(caller.read()), part, change));
  }

  @Override
  public CompletableFuture<Outcome> propose(ChangeId id, PartKind<?> part, byte[] change) {
    return host.submit(() -> caller.propose(checked(caller.read()), _ -> id, part, change));
  }

  /** Completes when this copy has reached the position that a read, begun just now, gives. */
  CompletableFuture<Long> catchUpWith(CompletableFuture<LogPosition> read) {
    long untilMs = host.nowMs() + READ_MS;
    return checked(read)
        .thenCompose(
            at -> {
              if (at.index() > index()) {
                hurry(caller.lastHelpful());
              }
              return reach(at.index(), untilMs - host.nowMs());
            })
        .thenApply(
            index -> {
              becomeCaughtUp();
              return index;
            });
  }

  /** The log has all that this copy had before the read began, unless it is another log. */
  private CompletableFuture<LogPosition> checked(CompletableFuture<LogPosition> read) {
    LogPosition before = state.at();
    return read.thenApply(
        at -> {
          if (at.equals(before)) {
            accept();
          } else if (at.isForeignTo(before) || at.index() <= before.index()) {
            refuse(at);
          }
          if (refusal != null) {
            throw new LogUnavailableException(self + " refuses the control log: " + refusal);
          }
          return at;
        });
  }

  /** The log that is at this position does not continue this copy. */
  void refuse(LogPosition log) {
    refusedOwnCluster = !log.isForeignTo(state.at());
    refusal =
        refusedOwnCluster
            ? PARTED
            : "its data folder is from the cluster %s, and the registrars hold %s. If it was brought from another cluster, set it aside and restart the node. If the registrars are wrong, run 'lumen control rebuild --from %s'"
                .formatted(clusterId(), log.cluster(), self);
    changed();
  }

  boolean hasParted() {
    return refusal != null && refusedOwnCluster;
  }

  /** The log has turned out to continue this copy. */
  void accept() {
    if (refusal != null) {
      refusal = null;
      caughtUp = false;
    }
  }

  @Nullable String refusal() {
    return refusal;
  }

  void becomeCaughtUp() {
    if (!caughtUp) {
      caughtUp = true;
      changed();
    }
  }

  private CompletableFuture<Long> reach(long index, long withinMs) {
    Waiter waiter = new Waiter(index, new CompletableFuture<>());
    if (isReached(waiter)) {
      return completedFuture(index());
    }
    waiters.add(waiter);
    host.after(
        withinMs,
        () -> {
          if (!waiter.reached().isDone()) {
            waiters.remove(waiter);
            String why = self + " has not reached index " + index + " of the control log";
            waiter.reached().completeExceptionally(new LogUnavailableException(why));
          }
        });
    return waiter.reached();
  }

  private boolean isReached(Waiter waiter) {
    return refusal == null && waiter.index() <= index();
  }

  /** Listeners first, so that whoever has waited finds the change in force. */
  void changed() {
    listeners.forEach(listener -> Background.guarded(listener).run());
    List<Waiter> due = waiters.stream().filter(this::isReached).toList();
    waiters.removeIf(this::isReached);
    due.forEach(waiter -> waiter.reached().complete(index()));
  }
}
