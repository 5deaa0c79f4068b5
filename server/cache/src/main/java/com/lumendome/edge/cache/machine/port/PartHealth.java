package com.lumendome.edge.cache.machine.port;

/** Tells the operator of a source or a disk whose failures last. A lone failure is not news. */
public final class PartHealth {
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

  public PartHealth(String part, HealthPort port, CacheTime time) {
    this.part = part;
    this.port = port;
    this.time = time;
  }

  /** Any thread may ask. */
  public boolean isFailing() {
    return reported;
  }

  public void failed(String why) {
    if (hasFailedLong()) {
      port.fails(part, why);
    }
  }

  public void silent(String why) {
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

  public void worked() {
    failedShare *= 1 - WEIGHT;
    if (failedShare < WELL_SHARE) {
      clear();
    }
  }

  public void clear() {
    failedShare = 0;
    if (reported) {
      reported = false;
      port.works(part);
    }
  }

  public void tick() {
    if (time.nowMs() - lastAtMs > FORGOTTEN_MS) {
      clear();
    }
  }
}
