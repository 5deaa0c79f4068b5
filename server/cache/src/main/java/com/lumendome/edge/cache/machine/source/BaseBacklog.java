package com.lumendome.edge.cache.machine.source;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.transport.pacing.FetchClass;

/**
 * How long base layers wait for each other at the stores and origins. While they do, a second
 * request only makes all of them later. An origin that knows its link says how long; for the others
 * it is a guess. See journal/narrow-origins-on-sockets.md.
 */
public final class BaseBacklog {
  /** Any longer a backlog is no better an excuse, and would take too long to forget. */
  private static final double MOST_STANDING_MS = 3_000;

  /** A full path shows a queue only about half of the time, since TCP backs off after a loss. */
  private static final double FORGETTING = 0.5;

  /** Of a narrow path's rate. Slow start and other sites take the rest. */
  private static final double OWN_SHARE = 0.5;

  private final Remotes remotes;
  private final CacheTime time;
  private double standingMs;
  private long ownMs;
  private long ms;
  private long tickedAtMs;
  private long longAtMs;

  BaseBacklog(Remotes remotes, CacheTime time) {
    this.remotes = remotes;
    this.time = time;
  }

  public long ms() {
    return ms;
  }

  /** Whether it has been longer than a fetch's patience since then. */
  public boolean wasLongSince(long atMs) {
    return longAtMs >= atMs;
  }

  /** Whether a sharp tile would hold base layers up, at a source that cannot put those first. */
  public boolean leavesNoRoom() {
    return (ownMs > FetchClass.DUE_MS || (standingMs > FetchClass.DUE_MS && isQueued()))
        && Double.isInfinite(remotes.statedBytesPerSecond());
  }

  /**
   * A queue that stands although sharp tiles have given way is one of base layers, and has made
   * them about as late as it has lasted.
   */
  public void tick(boolean sharpTilesGaveWay) {
    double spanMs = (double) (time.nowMs() - tickedAtMs);
    tickedAtMs = time.nowMs();
    double stoodMs = sharpTilesGaveWay && isQueued() ? spanMs : -FORGETTING * spanMs;
    standingMs = Math.clamp(standingMs + stoodMs, 0, MOST_STANDING_MS);
    ownMs =
        (long) (1e3 * remotes.flyingBytes(false) / (OWN_SHARE * remotes.narrowBytesPerSecond()));
    ms = Math.max(remotes.statedBacklogMs(), Math.max(ownMs, (long) standingMs));
    longAtMs = ms > Remotes.PATIENCE_MS ? time.nowMs() : longAtMs;
  }

  private boolean isQueued() {
    return remotes.anyHolder(it -> it.isQueued(time.nowMs()));
  }
}
