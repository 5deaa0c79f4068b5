package com.lumendome.edge.cache.machine;

/** Tells the operator of a source or a disk whose failures last. A lone failure is not news. */
final class PartHealth {
  private static final long LASTING_MS = 1_000;

  /** A part that is no longer asked for anything cannot show that it has been mended. */
  private static final long FORGOTTEN_MS = 60_000;

  /** Of each outcome in the share of failures. */
  private static final double WEIGHT = 0.25;

  /** One success ends a lone failure, and six end a long run. */
  private static final double WELL_SHARE = 0.2;

  private final String part;
  private final HealthPort port;
  private final CacheTime time;
  private double failedShare;
  private long firstAtMs;
  private long lastAtMs;
  private volatile boolean reported;

  PartHealth(String part, HealthPort port, CacheTime time) {
    this.part = part;
    this.port = port;
    this.time = time;
  }

  /** Any thread may ask. */
  boolean isFailing() {
    return reported;
  }

  void failed(String why) {
    if (hasFailedLong()) {
      port.fails(part, why);
    }
  }

  void silent(String why) {
    if (hasFailedLong()) {
      port.isSilent(part, why);
    }
  }

  /** Counts one more failure. */
  private boolean hasFailedLong() {
    lastAtMs = time.nowMs();
    firstAtMs = failedShare < WELL_SHARE ? lastAtMs : firstAtMs;
    failedShare += WEIGHT * (1 - failedShare);
    boolean lasting = lastAtMs - firstAtMs >= LASTING_MS;
    if (lasting) {
      reported = true;
    }
    return lasting;
  }

  void worked() {
    failedShare *= 1 - WEIGHT;
    if (failedShare < WELL_SHARE) {
      clear();
    }
  }

  void clear() {
    failedShare = 0;
    if (reported) {
      reported = false;
      port.works(part);
    }
  }

  void tick() {
    if (time.nowMs() - lastAtMs > FORGOTTEN_MS) {
      clear();
    }
  }
}
