package com.lumendome.lab.run.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls into the C library. */
@SuppressWarnings("restricted")
public final class SystemCalls {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final MethodHandle KILL =
      function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private SystemCalls() {}

  public static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  /** Freezes or thaws a process, if it lives. To start {@code kill} would take milliseconds. */
  public static void setFrozen(Process process, boolean frozen) {
    try {
      if (process.isAlive()) {
        int _ = (int) KILL.invokeExact((int) process.pid(), frozen ? SIGSTOP : SIGCONT);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a signal could not be sent", e);
    }
  }
}
