package com.lumendome.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Sets the nice value of one thread, for which Java has no call. */
public final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriority() {}

  /** For the calling thread. It stays as it is for a user who may not raise priorities. */
  public static void set(int nice) {
    try {
      int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, THIS_THREAD, nice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }
}
