package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.source.OwnerRank;

/**
 * By when something is wanted, and for whom.
 *
 * @param dueAtMs on the {@code CacheTime}
 * @param hasLastResort whether any site may be asked when all else fails. That is only for this
 *     site's own viewers
 * @param rank the highest as which another site has asked this one for it
 * @param price at which such a site has bought it
 */
public record Need(long dueAtMs, boolean hasLastResort, OwnerRank rank, float price) {
  private static final long NEVER = Long.MAX_VALUE;

  public static final Need NOW = by(0);
  public static final Need SOME_TIME = by(NEVER);

  /** What it brings takes no memory. */
  public static final Need FOR_DISK = new Need(NEVER, false, OwnerRank.NONE, 0);

  public static Need by(long dueAtMs) {
    return new Need(dueAtMs, true, OwnerRank.NONE, 0);
  }

  public static Need relayed(long dueAtMs, OwnerRank rank, float price) {
    return new Need(dueAtMs, false, rank, price);
  }

  public boolean hasDeadline() {
    return dueAtMs != NEVER;
  }

  /**
   * Whether another site waits for it. It has then had its turn in that site's window, and two
   * sites whose windows were full of requests to each other would wait for ever for a second.
   */
  boolean isRelayed() {
    return rank != OwnerRank.NONE;
  }

  /**
   * Of the show's own files, for a segment with this need. They never wait for a segment, so they
   * may go through owners whatever the segment's rank.
   */
  public Need forShowFiles() {
    return new Need(dueAtMs, hasLastResort, isRelayed() ? OwnerRank.SITE : rank, price);
  }

  Need plus(Need other) {
    return new Need(
        Math.min(dueAtMs, other.dueAtMs),
        hasLastResort || other.hasLastResort,
        other.rank.isAbove(rank) ? other.rank : rank,
        Math.max(price, other.price));
  }
}
