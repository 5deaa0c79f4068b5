package com.lumendome.edge.cache;

import static com.lumendome.edge.cache.Libc.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;

/**
 * Memory outside the heap that Linux is asked to back with huge pages. A site touches gigabytes at
 * random, and on small pages nearly every 4 kB costs a walk of the page tables.
 */
final class HugePages {
  static final int BYTES = 2 << 20;

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

  private HugePages() {}

  /**
   * The collector frees it, as it does any direct buffer. Less than a huge page gets small ones.
   */
  @SuppressWarnings("restricted")
  static ByteBuffer allocate(int bytes) {
    if (bytes < BYTES) {
      return ByteBuffer.allocateDirect(bytes);
    }
    long address = map(bytes);
    if (address == MAP_FAILED) {
      throw new OutOfMemoryError("the cache cannot map " + bytes + " more bytes");
    }
    return MemorySegment.ofAddress(address)
        .reinterpret(bytes, Arena.ofAuto(), _ -> unmap(address, bytes))
        .asByteBuffer();
  }

  /** Has Linux supply the pages now, which it does since version 5.14. No byte changes. */
  static void populate(ByteBuffer buffer) {
    advise(buffer, MADV_POPULATE_WRITE);
  }

  /** Gives the pages back now, since the collector may be long in coming. */
  static void discard(ByteBuffer buffer) {
    advise(buffer, MADV_DONTNEED);
  }

  private static void advise(ByteBuffer buffer, int advice) {
    try {
      if (buffer.capacity() >= BYTES) {
        MADVISE.invokeExact(
            MemorySegment.ofBuffer(buffer).address(), (long) buffer.capacity(), advice);
      }
    } catch (Throwable e) {
      throw new LinkageError("madvise", e);
    } finally {
      Reference.reachabilityFence(buffer);
    }
  }

  private static long map(long bytes) {
    try {
      long address = (long) MMAP.invokeExact(0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
      MADVISE.invokeExact(address, bytes, MADV_HUGEPAGE);
      return address;
    } catch (Throwable e) {
      throw new LinkageError("mmap", e);
    }
  }

  private static void unmap(long address, long bytes) {
    try {
      MUNMAP.invokeExact(address, bytes);
    } catch (Throwable e) {
      throw new LinkageError("munmap", e);
    }
  }
}
