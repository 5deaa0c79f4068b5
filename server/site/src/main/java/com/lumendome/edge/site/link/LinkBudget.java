package com.lumendome.edge.site.link;

import com.lumendome.protocol.SiteCodec;

/**
 * Divides the site's link into ticks that never overlap, and counts what each has left. Every grant
 * spans one tick and is paid for here, which is what keeps their sum within the link.
 */
public final class LinkBudget {
  /** How often the site clears, and how long a grant lasts. */
  public static final long TICK_US = 25_000;

  /**
   * Full TCP segments carry 95.6% payload and TLS takes 0.15%. The rest keeps the link's queue
   * short: at 100% it fills, and every byte is late.
   */
  public static final double PAYLOAD_SHARE = 0.93;

  /** A burst's last, part-filled packet, its TLS record, and the ACK for a bid. */
  static final int BURST_OVERHEAD_BYTES = 66 + 22 + 66;

  /** A late tick may use this much of the time that has passed, and queue as much on the link. */
  private static final long MAX_BACKDATE_US = 5_000;

  private static final long MIN_LEFT_US = 5_000;

  /** Ticks end just before the driver's next call is due. */
  private static final long JITTER_US = 1_000;

  private double bytesPerSecond;
  private boolean leased = true;
  private boolean started;
  private long calledAtUs;
  private long openedAtUs;
  private long phaseUs;
  private long fromUs;
  private long untilUs;
  private long left;
  private long owed;
  private long repaid;
  private long baseBytes;
  private long grantedBytes;
  private long peerBytes;
  private long grants;

  public LinkBudget(double wireBytesPerSecond) {
    bytesPerSecond = wireBytesPerSecond * PAYLOAD_SHARE;
  }

  /** Opens the next tick, unless the last one is still running. It is empty until it is filled. */
  public boolean open(long nowUs) {
    boolean steady = Math.abs(nowUs - calledAtUs - TICK_US) <= JITTER_US;
    calledAtUs = nowUs;
    if (!started) {
      started = true;
      untilUs = nowUs;
      phaseUs = nowUs - JITTER_US;
    } else if (nowUs < untilUs) {
      phaseUs = nowUs - JITTER_US;
      return false;
    } else if (steady && nowUs - untilUs > MAX_BACKDATE_US) {
      // The phase was taken from a late call, and would waste part of every tick.
      phaseUs = nowUs - JITTER_US;
    }
    openedAtUs = nowUs;
    fromUs = Math.max(untilUs, nowUs - MAX_BACKDATE_US);
    untilUs = phaseUs + Math.ceilDiv(nowUs + MIN_LEFT_US - phaseUs, TICK_US) * TICK_US;
    left = 0;
    return true;
  }

  /** Gives the tick that has just opened its bytes. */
  public void fill(LinkShare share) {
    bytesPerSecond = share.slice() * PAYLOAD_SHARE;
    leased = share.leased();
    long bytes = (long) (bytesPerSecond * (untilUs - fromUs) / 1e6);
    // Overhead never takes a whole tick, so that a flood of it cannot stop the base layer.
    repaid = Math.min(owed, bytes / 2);
    owed = Math.min(owed - repaid, (long) bytesPerSecond);
    left = bytes - repaid;
    baseBytes = 0;
    grantedBytes = 0;
    peerBytes = 0;
  }

  /** Gives up all but so much of what the tick has left. */
  public void keep(long mostBytes) {
    left = Math.min(left, mostBytes);
  }

  void spendOnBase(int bytes) {
    spend(bytes);
    baseBytes += bytes;
  }

  void spendOnGrant(int bytes) {
    if (!leased) {
      throw new IllegalStateException("a grant needs a lease on the link");
    }
    spend(bytes);
    grantedBytes += bytes;
  }

  /** For other sites; see {@link PeerShare}. */
  public void spendOnPeers(long bytes) {
    spend(bytes);
    peerBytes += bytes;
  }

  /** Framing, control messages and retransmissions are known only later, so the next tick pays. */
  public void spendOnOverhead(long bytes) {
    owed += bytes;
  }

  long nextGrantNumber() {
    return ++grants;
  }

  /** How many grants there have been, which is also the number of the last. */
  public long grants() {
    return grants;
  }

  /** When the present tick was opened. */
  public long nowUs() {
    return openedAtUs;
  }

  public double bytesPerSecond() {
    return bytesPerSecond;
  }

  public long fromUs() {
    return fromUs;
  }

  public long untilUs() {
    return untilUs;
  }

  public long left() {
    return left;
  }

  /** Whether what is left holds a tile's head and some of the tile. */
  public boolean startsTiles() {
    return mayGrant(SiteCodec.tileHeadBytes(0) + 1);
  }

  boolean mayGrant(int bytes) {
    return leased && bytes <= left;
  }

  /** What this tick pays for the overhead of earlier ones. */
  public long overheadBytes() {
    return repaid;
  }

  public long baseBytes() {
    return baseBytes;
  }

  public long grantedBytes() {
    return grantedBytes;
  }

  public long peerBytes() {
    return peerBytes;
  }

  private void spend(long bytes) {
    if (bytes > left) {
      throw new IllegalStateException("the link would be overbooked");
    }
    left -= bytes;
  }
}
