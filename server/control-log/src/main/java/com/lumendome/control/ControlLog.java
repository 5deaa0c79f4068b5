package com.lumendome.control;

import java.util.concurrent.CompletableFuture;

/**
 * A node's copy of the control state, which holds committed changes only. Any thread may call it,
 * and nothing blocks. Futures complete, and listeners run, on the log's thread, so what they start
 * must not block.
 */
public interface ControlLog extends ControlView, Proposer {
  /**
   * Whether this copy may be acted on. It is false from the start until the copy has all that was
   * committed by then or, if the log is out of reach, all that a caught-up origin or site has. It
   * is false for a copy that the log does not continue, such as another cluster's.
   */
  boolean caughtUp();

  /** Whether this follower hears the leader now, if only through other nodes. */
  default boolean followsLeader() {
    return false;
  }

  /**
   * A linearizable read: completes with an index that this copy has reached, and that is at least
   * that of every change committed before the call. Callers of one moment share one request. It
   * fails with {@link LogUnavailableException} after 3 s.
   */
  CompletableFuture<Long> read();

  /** Proposes one try of a change that other nodes may be trying too. */
  CompletableFuture<Outcome> propose(ChangeId id, PartKind<?> part, byte[] change);

  /** Completes once this copy has reached the index, or fails like {@link #read}. */
  CompletableFuture<Long> await(long index);

  /** Whether this member started while no member ran the log. */
  default boolean startedCold() {
    return false;
  }

  /** Runs after each batch of changes, after a snapshot, and when {@link #caughtUp} changes. */
  void onChange(Runnable listener);
}
