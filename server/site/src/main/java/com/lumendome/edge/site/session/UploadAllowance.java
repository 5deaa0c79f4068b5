package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.TokenBucket;

/**
 * How much trace a viewer may still upload. Saved traces never expire, so without this one viewer
 * could fill the stores' disks, or the relay's queue, and nobody's trace would be saved.
 */
public final class UploadAllowance {
  /** Twice what a player keeps in flight. */
  private static final int MAX_IN_FLIGHT = 8;

  /** Several times the backlog of a player that could save nothing for an hour. */
  private static final double FULL_BYTES = 4e6;

  /** A player records 163 bytes a second. */
  private static final double BYTES_PER_SECOND = 2_000;

  private final TokenBucket bytes;
  private int inFlight;

  UploadAllowance(long nowUs) {
    bytes = new TokenBucket(BYTES_PER_SECOND, FULL_BYTES, nowUs);
  }

  /** Returns whether the upload may go ahead. If so, {@link #finish} must follow. */
  public boolean start(int chunkBytes, long nowUs) {
    bytes.refill(nowUs);
    if (inFlight == MAX_IN_FLIGHT || bytes.left() < chunkBytes) {
      return false;
    }
    inFlight++;
    return true;
  }

  /** Only what was saved counts, so that retries through an outage cost nothing. */
  public void finish(int savedBytes) {
    inFlight--;
    bytes.spend(savedBytes);
  }
}
