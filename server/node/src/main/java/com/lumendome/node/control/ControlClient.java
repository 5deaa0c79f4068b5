package com.lumendome.node.control;

import com.lumendome.node.config.ClusterFile;
import java.util.concurrent.CompletableFuture;

/** The control log as the operator's commands reach it, with the operator credential. */
public final class ControlClient implements Proposer, AutoCloseable {
  public ControlClient(ClusterFile cluster) {}

  @Override
  public CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change) {
    return CompletableFuture.completedFuture(new Outcome.NotCommitted("no control log runs"));
  }

  /** The index of a linearizable read. It fails like {@link ControlLog#read}. */
  public CompletableFuture<Long> readIndex() {
    return CompletableFuture.failedFuture(new LogUnavailableException("no control log runs"));
  }

  @Override
  public void close() {}
}
