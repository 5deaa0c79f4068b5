package com.lumendome.edge.cache.machine.port;

/**
 * What a cache may use, and the site that it must keep fed.
 *
 * @param heapBytes the part of the memory that indexes may take; pieces use what they leave
 * @param viewers how many the site admits
 */
public record CacheLimits(
    long memoryBytes, long heapBytes, long diskBytes, int viewers, double linkBytesPerSecond) {
  /** One viewer's share of a full site's link. It shrinks with the byte scale, as tiles do. */
  public double viewerBytesPerSecond() {
    return linkBytesPerSecond / Math.max(1, viewers);
  }
}
