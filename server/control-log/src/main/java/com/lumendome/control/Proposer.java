package com.lumendome.control;

import java.util.concurrent.CompletableFuture;

/** Changes the control state. Any thread may call it, and nothing blocks. */
public interface Proposer {
  /** A larger change is refused. */
  int MAX_CHANGE_BYTES = 256 << 10;

  /**
   * Tries the members for a few seconds; a change takes effect at most once however often it is
   * sent. The future never fails. A node's own copy may not hold the change yet when it completes.
   */
  CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change);
}
