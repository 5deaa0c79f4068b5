package com.lumendome.edge.server.tick;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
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

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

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

  /** For the calling thread. It stays as it is for a user who may not raise priorities. */
  public static void set(int nice) {
    try {
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, THIS_THREAD, nice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }
}
