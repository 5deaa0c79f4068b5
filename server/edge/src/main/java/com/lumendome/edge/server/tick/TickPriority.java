package com.lumendome.edge.server.tick;

import com.lumendome.host.ThreadPriority;
import java.util.function.IntConsumer;

/**
 * Lets the site's thread and the writers go before handshakes and compilers, since every answer
 * waits for them. On few cores they do so only while the site sells no sharp tiles, which would
 * leave too little for anything else. Java has no call for this that leaves the JVM's own threads
 * as they are. See journal/far-herding.md.
 */
public final class TickPriority {
  /**
   * Three times another thread's share of a core. With nine times, a rush's last viewers start late
   * on a slow host. See journal/late-writers.md.
   */
  private static final int NICE = -5;

  /** Every viewer waits while the site's thread has no core, so it goes before the writers too. */
  private static final int SITE_NICE = -15;

  /**
   * Every fetch passes the cache's one thread. Behind the writers it waited for a core longer than
   * it ran, and a cold site sold less while cores idled. See journal/site-time.md.
   */
  private static final int BUSY_CACHE_NICE = -10;

  private static final int AMPLE_CORES = 4;

  private final boolean ample;
  private final IntConsumer setNice;
  private final IntConsumer setCacheNice;
  private boolean raised;
  private boolean cacheRaised;

  /** Takes ways to give a nice value to the site's thread and the writers, and to the cache's. */
  public TickPriority(int cores, IntConsumer setNice, IntConsumer setCacheNice) {
    ample = cores >= AMPLE_CORES;
    this.setNice = setNice;
    this.setCacheNice = setCacheNice;
  }

  /** On the site's thread, which keeps the usual value if the system allows it no more. */
  public static void setForSite(int nice) {
    ThreadPriority.set(nice);
    if (nice < 0) {
      ThreadPriority.set(SITE_NICE);
    }
  }

  /** Call it after each tick. */
  public void follow(boolean cpuOnlyForBase, boolean fetchesWaitForCpu) {
    if (raised != (ample || cpuOnlyForBase)) {
      raised = !raised;
      setNice.accept(raised ? NICE : 0);
    }
    if (cacheRaised != (ample && fetchesWaitForCpu)) {
      cacheRaised = !cacheRaised;
      setCacheNice.accept(cacheRaised ? BUSY_CACHE_NICE : 0);
    }
  }
}
