package com.lumendome.edge.cache;

import static com.lumendome.edge.cache.Libc.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * An open file that Linux does not read ahead, for one thread. A {@code FileChannel} cannot ask for
 * that, and through one the disk read 2.7 bytes for each that was wanted.
 */
final class RandomReader implements Closeable {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;

  private static final int F_SETFL = 4;
  private static final int O_DIRECT = 0x4000;
  private static final long SYS_CACHESTAT = 451;
  private static final int PAGE_BYTES = 4_096;
  private static final int ENOENT = 2;
  private static final int ENOTDIR = 20;

  private static final Charset NAMES = Charset.forName(System.getProperty("native.encoding"));
  private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
  private static final MethodHandle OPEN =
      link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), ERRNO);
  private static final MethodHandle PREADV =
      link(
          "preadv",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG),
          ERRNO);
  private static final MethodHandle FADVISE =
      link("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE = link("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private static final MethodHandle FCNTL =
      link(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CACHESTAT =
      link(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(1));

  /** A read past the page cache takes whole pages, and puts them here. */
  private static final ThreadLocal<ByteBuffer> PAGES =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(256 << 10, PAGE_BYTES).asByteBuffer());

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
  private final Path path;
  private final int file;
  private boolean direct;

  RandomReader(Path path) throws IOException {
    this.path = path;
    try {
      file =
          (int)
              OPEN.invokeExact(errno, arena.allocateFrom(path.toString(), NAMES), O_RDONLY_CLOEXEC);
    } catch (Throwable e) {
      throw new LinkageError("open", e);
    }
    if (file < 0) {
      try (arena) {
        throw failure();
      }
    }
    try {
      FADVISE.invokeExact(file, 0L, 0L, POSIX_FADV_RANDOM);
    } catch (Throwable e) {
      throw new LinkageError("posix_fadvise", e);
    }
  }

  /**
   * Makes later reads go straight to the disk, unless the page cache has this byte. That takes
   * Linux 6.5, and a file system that allows it.
   */
  void bypassCacheUnlessItHas(long offset) {
    MemorySegment range = arena.allocateFrom(JAVA_LONG, offset, 1);
    MemorySegment pages = arena.allocate(JAVA_LONG, 5);
    try {
      direct |=
          (long) CACHESTAT.invokeExact(SYS_CACHESTAT, file, range, pages, 0) == 0
              && pages.get(JAVA_LONG, 0) == 0
              && (int) FCNTL.invokeExact(file, F_SETFL, O_DIRECT) == 0;
    } catch (Throwable e) {
      throw new LinkageError("cachestat", e);
    }
  }

  /**
   * Fills what remains of each buffer in one read, and leaves the positions alone. Returns false if
   * the file ends first.
   */
  boolean fill(long offset, ByteBuffer... buffers) throws IOException {
    return direct ? fillByPages(offset, buffers) : read(offset, buffers) == remaining(buffers);
  }

  private boolean fillByPages(long offset, ByteBuffer[] buffers) throws IOException {
    long end = Math.ceilDiv(offset + remaining(buffers), PAGE_BYTES) * PAGE_BYTES;
    ByteBuffer pages = PAGES.get().limit(0);
    long at = offset;
    for (ByteBuffer buffer : buffers) {
      for (int filled = buffer.position(); filled < buffer.limit(); ) {
        if (!pages.hasRemaining()) {
          int skipped = (int) (at % PAGE_BYTES);
          pages.clear().limit((int) Math.min(pages.capacity(), end - at + skipped));
          long count = read(at - skipped, pages);
          if (count <= skipped) {
            return false;
          }
          pages.limit((int) count).position(skipped);
        }
        int count = Math.min(pages.remaining(), buffer.limit() - filled);
        buffer.put(filled, pages, pages.position(), count);
        pages.position(pages.position() + count);
        filled += count;
        at += count;
      }
    }
    return true;
  }

  private static long remaining(ByteBuffer[] buffers) {
    long bytes = 0;
    for (ByteBuffer buffer : buffers) {
      bytes += buffer.remaining();
    }
    return bytes;
  }

  private long read(long offset, ByteBuffer... buffers) throws IOException {
    MemorySegment vector = arena.allocate(JAVA_LONG, 2L * buffers.length);
    MemorySegment[] parts = new MemorySegment[buffers.length];

    for (int i = 0; i < buffers.length; i++) {
      ByteBuffer buffer = buffers[i];
      parts[i] =
          buffer.isDirect() ? MemorySegment.ofBuffer(buffer) : arena.allocate(buffer.remaining());
      vector.setAtIndex(JAVA_LONG, 2L * i, parts[i].address());
      vector.setAtIndex(JAVA_LONG, 2L * i + 1, buffer.remaining());
    }
    long count = read(vector, parts, offset);
    if (count < 0) {
      throw failure();
    }
    for (int i = 0; i < buffers.length; i++) {
      if (!buffers[i].isDirect()) {
        MemorySegment.ofBuffer(buffers[i]).copyFrom(parts[i]);
      }
    }
    return count;
  }

  /** Zeros that the kernel can fill without a copy, and that last until the file is closed. */
  ByteBuffer scratch(int bytes) {
    return arena.allocate(bytes).asByteBuffer();
  }

  private long read(MemorySegment vector, MemorySegment[] parts, long offset) {
    try {
      return (long) PREADV.invokeExact(errno, file, vector, parts.length, offset);
    } catch (Throwable e) {
      throw new LinkageError("preadv", e);
    } finally {
      Reference.reachabilityFence(parts); // The kernel has only their addresses.
    }
  }

  private IOException failure() {
    int code = errno.get(JAVA_INT, 0);
    return code == ENOENT || code == ENOTDIR
        ? new NoSuchFileException(path.toString())
        : new IOException("cannot read " + path + ": " + SystemErrors.describe(code));
  }

  @Override
  public void close() {
    try (arena) {
      CLOSE.invokeExact(file);
    } catch (Throwable e) {
      throw new LinkageError("close", e);
    }
  }
}
