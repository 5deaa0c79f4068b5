package com.lumendome.edge.cache.machine.read;

import com.lumendome.edge.site.link.LinkBudget;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How many bytes may be sold from one disk and not yet read. It keeps the disk's queue near one
 * tick, so that a disk which is too slow for the link raises the price and loses no read.
 */
final class ReadWindow {
  /** Of the link's bytes in one tick. A disk that keeps up is never held back. */
  private static final double MOST_TICKS = 3;

  /** On a thin link one base layer weighs many ticks, and must not fill the window alone. */
  private static final double THIN_LINK_BYTES = 4 << 20;

  /** Of the window. Less than this is a reader that lost its core, and not a queue. */
  private static final double LATE_SHARE = 0.125;

  private static final double SHRINKS_A_TICK = 0.8;

  /** It is back from a tenth within a second, so a passing delay costs little. */
  private static final double GROWS_A_TICK = 1.06;

  /** Of the most. */
  private static final double LEAST_SHARE = 1.0 / 512;

  /** A disk reads no less, however small the piece. */
  private static final int PAGE_BYTES = 4_096;

  private final AtomicLong unreadBytes = new AtomicLong();
  private final double mostBytes;
  private volatile double bytes;

  /** What this tick has found late. The machine's thread only. */
  private long lateBytes;

  ReadWindow(double linkBytesPerSecond) {
    mostBytes =
        Math.max(THIN_LINK_BYTES, MOST_TICKS * linkBytesPerSecond * LinkBudget.TICK_US / 1e6);
    bytes = mostBytes;
  }

  boolean hasRoom() {
    return unreadBytes.get() < bytes;
  }

  void enter(int pieceBytes) {
    unreadBytes.addAndGet(Math.max(pieceBytes, PAGE_BYTES));
  }

  void leave(int pieceBytes) {
    unreadBytes.addAndGet(-Math.max(pieceBytes, PAGE_BYTES));
  }

  void late(int pieceBytes) {
    lateBytes += Math.max(pieceBytes, PAGE_BYTES);
  }

  void tick() {
    double next = bytes * (lateBytes > LATE_SHARE * bytes ? SHRINKS_A_TICK : GROWS_A_TICK);
    bytes = Math.clamp(next, mostBytes * LEAST_SHARE, mostBytes);
    lateBytes = 0;
  }
}
