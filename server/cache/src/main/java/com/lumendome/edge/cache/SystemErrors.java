package com.lumendome.edge.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;

/** Linux's error numbers in the words, and the language, that Java's exceptions have. */
final class SystemErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final int LONGEST_BYTES = 1_024;

  @SuppressWarnings("restricted")
  private static final MethodHandle STRERROR =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("strerror"),
              FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private SystemErrors() {}

  /** Whether blocks, inodes or quota have run out, which Java tells only in words. */
  static boolean isLackOfRoom(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains(describe(ENOSPC)) || message.contains(describe(EDQUOT));
  }

  @SuppressWarnings("restricted")
  static String describe(int errno) {
    try {
      return ((MemorySegment) STRERROR.invokeExact(errno))
          .reinterpret(LONGEST_BYTES)
          .getString(0, Charset.forName(System.getProperty("native.encoding")));
    } catch (Throwable e) {
      throw new LinkageError("strerror", e);
    }
  }
}
