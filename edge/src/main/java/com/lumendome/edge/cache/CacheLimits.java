package com.lumendome.edge.cache;

import java.time.Duration;

/**
 * What a cache may use.
 *
 * @param heapBytes the part of the memory that is set aside for indexes
 * @param patience how long a source may take before the next one is asked too
 */
public record CacheLimits(long memoryBytes, long heapBytes, long diskBytes, Duration patience) {
  /** Several round trips to a far origin, and a small part of a player's base buffer. */
  public static final Duration PATIENCE = Duration.ofMillis(200);
}
