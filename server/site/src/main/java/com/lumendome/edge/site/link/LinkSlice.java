package com.lumendome.edge.site.link;

import com.lumendome.protocol.SiteCodec;

/**
 * One shard's account with the {@link LinkBudget}. While the tick is divided, it spends only the
 * bytes that it was given, and touches nothing that another shard does. Otherwise it draws on the
 * whole tick, on the site's thread.
 */
public final class LinkSlice {
  private final LinkBudget tick;
  private final int index;
  long own;
  long owed;
  long baseBytes;
  long grantedBytes;
  int grants;

  LinkSlice(LinkBudget tick, int index) {
    this.tick = tick;
    this.index = index;
  }

  void spendOnBase(int bytes) {
    spend(bytes);
    baseBytes += bytes;
  }

  void spendOnGrant(int bytes) {
    spend(bytes);
    grantedBytes += bytes;
  }

  /** Framing, control messages and retransmissions are known only later, so the next tick pays. */
  void spendOnOverhead(long bytes) {
    owed += bytes;
  }

  long nextGrantNumber() {
    return tick.grantNumber(index, grants++);
  }

  /** When the present tick was opened. */
  public long nowUs() {
    return tick.nowUs();
  }

  public TickLength length() {
    return tick.length;
  }

  public long fromUs() {
    return tick.fromUs();
  }

  public long untilUs() {
    return tick.untilUs();
  }

  public long left() {
    return own + tick.left();
  }

  public long baseBytes() {
    return baseBytes;
  }

  /** Whether what is left holds a tile's head and some of the tile. */
  public boolean startsTiles() {
    return mayGrant(SiteCodec.tileHeadBytes(0) + 1);
  }

  /** Half of a tick may go to the overhead of earlier ones, so only the other half is sure. */
  boolean mayExceedEveryTick(int bytes) {
    return 2 * bytes > tick.bytesPerSecond() * tick.length.us() / 1e6;
  }

  boolean mayGrant(int bytes) {
    return bytes <= left();
  }

  private void spend(int bytes) {
    if (bytes <= own) {
      own -= bytes;
    } else {
      tick.spend(bytes); // which has nothing while it is divided
    }
  }
}
