package com.lumendome.edge.server.tick;

import java.util.function.IntConsumer;

/**
 * Lets the site's thread and the writers go before handshakes and compilers, since every answer
 * waits for them. On few cores they do so only while the site sells no sharp tiles, which would
 * leave too little for anything else. Java has no call for this that leaves the JVM's own threads
 * as they are. See journal/far-herding.md.
 */
public final class TickPriority {
  /** Three times another thread's share of a core. */
  private static final int NICE = -5;

  private static final int AMPLE_CORES = 4;

  private final boolean ample;
  private final IntConsumer setNice;
  private boolean raised;

  /** Takes a way to give the site's thread and the writers a nice value. */
  public TickPriority(int cores, IntConsumer setNice) {
    ample = cores >= AMPLE_CORES;
    this.setNice = setNice;
  }

  /** Call it after each tick. */
  public void follow(boolean cpuOnlyForBase) {
    if (raised != (ample || cpuOnlyForBase)) {
      raised = !raised;
      setNice.accept(raised ? NICE : 0);
    }
  }
}
