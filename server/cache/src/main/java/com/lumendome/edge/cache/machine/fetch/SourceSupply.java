package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.source.Remotes;
import com.lumendome.media.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What the sources can supply. The machine's thread keeps it, and any thread may ask. */
public final class SourceSupply {
  /** Longer than a request that gets no answer lasts, so that a shortage does not flicker. */
  private static final long REMEMBERED_MS = 2_000;

  /** A cold start is over sooner, and must not raise the site's price. */
  private static final long LASTING_MS = 4_000;

  /** Over what is being sent, so that the site goes on asking for a little more than it gets. */
  private static final double HEADROOM = 1.25;

  /**
   * How slowly the most that was sent in a shortage is forgotten. The bound lowers what is sent, so
   * one that followed every dip would deepen it. See journal/bugs/refuge-sells-less-and-less.md.
   */
  private static final double FORGETTING_MS = 10_000;

  /** Of the site's link. It is what a neighbor gives at most. */
  private static final double LEAST_SHARE = 0.02;

  private static final String PART = "the supply of shows";

  private final Map<Digest, Long> lackedAtMs = new HashMap<>();
  private final double leastBytesPerSecond;
  private final HealthPort health;
  private final Remotes remotes;
  private final CacheTime time;
  private long tickedAtMs;
  private long keptUpAtMs;
  private long sharpFailedAtMs;
  private volatile Set<Digest> lacked = Set.of();
  private volatile boolean cutOff;
  private volatile boolean scarce;
  private volatile double sentBytesPerSecond;
  private volatile double mostSentBytesPerSecond;

  SourceSupply(CacheLimits limits, HealthPort health, Remotes remotes, CacheTime time) {
    this.health = health;
    this.remotes = remotes;
    this.time = time;
    leastBytesPerSecond = limits.linkBytesPerSecond() * LEAST_SHARE;
  }

  public boolean lacks(Digest show) {
    return lacked.contains(show);
  }

  /**
   * Notes what the site sends, and gives its bound. A site that is cut off is taken to have nothing
   * until it shows that it has.
   */
  public double sharpBytesPerSecond(double sendingBytesPerSecond) {
    sentBytesPerSecond = sendingBytesPerSecond;
    double shownBytesPerSecond = Math.max(sendingBytesPerSecond, mostSentBytesPerSecond);
    return scarce || (cutOff && sendingBytesPerSecond < leastBytesPerSecond)
        ? Math.max(leastBytesPerSecond, shownBytesPerSecond * HEADROOM)
        : Double.POSITIVE_INFINITY;
  }

  void baseLacked(Digest show) {
    lackedAtMs.put(show, time.nowMs());
    publish();
  }

  void baseCame(Digest show) {
    lackedAtMs.remove(show);
    publish();
  }

  private void publish() {
    if (lacked.size() != lackedAtMs.size()) {
      lacked = Set.copyOf(lackedAtMs.keySet());
    }
  }

  void sharpFailed() {
    sharpFailedAtMs = time.nowMs();
  }

  /** {@code keepsUp} is whether the sources bring all that viewers would buy. */
  void tick(boolean keepsUp) {
    long nowMs = time.nowMs();
    lackedAtMs.values().removeIf(atMs -> nowMs - atMs > REMEMBERED_MS);
    publish();
    keptUpAtMs = keepsUp ? nowMs : keptUpAtMs;
    cutOff = remotes.isCutOff();
    double remembered = mostSentBytesPerSecond * Math.exp((tickedAtMs - nowMs) / FORGETTING_MS);
    mostSentBytesPerSecond = keepsUp || cutOff ? 0 : Math.max(sentBytesPerSecond, remembered);
    tickedAtMs = nowMs;
    scarce = nowMs - keptUpAtMs > LASTING_MS || (cutOff && nowMs - sharpFailedAtMs < REMEMBERED_MS);
    if (!lackedAtMs.isEmpty() && remotes.areAllOutOfReach()) {
      health.failsAndStopsSite(PART, "viewers wait for a base layer that no source gives");
    } else {
      health.works(PART);
    }
  }
}
