package com.lumendome.edge.server.write;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.site.link.LinkBudget;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.util.IntSupplier;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy network thread sleep through arriving bids, and read many at once. Waking for a bid
 * costs more than reading it, and the site could not act on it before its next tick anyway. Just
 * before a tick the thread wakes for every one, so a nap never makes a bid miss a tick.
 */
public final class BatchedReads implements SelectStrategyFactory {
  /** A full socket is refilled after a nap at the latest: 160 KiB in this time is 160 Mbps. */
  private static final long LONGEST_US = 8_000;

  /** Time to read a nap's bids, with some to spare for waking late. */
  private static final long ALERT_US = 2_000;

  private final Set<Thread> threads = new CopyOnWriteArraySet<>();
  private final ThreadLocal<Long> endByUs = ThreadLocal.withInitial(() -> Long.MAX_VALUE);
  private volatile long tickedAtUs = nowUs();
  private volatile long tickUs = LinkBudget.TICK_US;

  public void ticked(long nowUs, long lengthUs) {
    tickUs = lengthUs;
    tickedAtUs = nowUs;
  }

  /** The next time at which a tick is near, if ticks go on at their rate. */
  long nextAlertUs(long nowUs) {
    return nowUs + Math.floorMod(tickedAtUs - ALERT_US - nowUs, tickUs);
  }

  /** Netty's timers do not end a nap, so a thread that sets one must say so. */
  void endBy(long atUs) {
    endByUs.set(atUs);
  }

  /** Netty wakes only a thread that waits on its sockets. */
  public void wake() {
    threads.forEach(LockSupport::unpark);
  }

  @Override
  public SelectStrategy newSelectStrategy() {
    return this::select;
  }

  /** If a nap brings nothing, the thread waits on its sockets, so an idle one does not poll. */
  private int select(IntSupplier readySockets, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return readySockets.get();
    }
    long napUs = Math.min(tickedAtUs + tickUs - ALERT_US, endByUs.get()) - nowUs();
    if (napUs <= 0) {
      return SelectStrategy.SELECT;
    }
    threads.add(Thread.currentThread());
    LockSupport.parkNanos(Math.min(napUs, LONGEST_US) * 1_000);
    int ready = readySockets.get();
    return ready > 0 ? ready : SelectStrategy.SELECT;
  }
}
