package com.lumendome.control.replica;

import org.jspecify.annotations.Nullable;

/**
 * What a member or follower reports to its operator.
 *
 * @param index of the last change that it has applied
 * @param hearsLeader directly, or through other nodes
 * @param trouble what is amiss, if anything
 * @param refuses whether that keeps the node from its job
 * @param rejectsLog whether the log does not continue this copy, which no waiting need mend
 * @param diskFailure why its last write failed, if it did
 */
public record LogHealth(
    long index,
    boolean hearsLeader,
    boolean leads,
    @Nullable String trouble,
    boolean refuses,
    boolean rejectsLog,
    @Nullable String diskFailure) {
  /** An election takes less, and is no news. */
  static final int QUIET_MS = 3_000;
}
