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
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An open file that Linux does not read ahead, for one thread. A {@code FileChannel} cannot ask for
 * that, and through one the disk read 2.7 bytes for each that was wanted.
 */
final class RandomReader implements Closeable {
  /** One in so many enters the page cache, so that what is popular is soon there. */
  private static final int READS_FOR_ONE_CACHED = 16;

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;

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

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
  private final Path path;
  private final int file;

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
   * Fills what remains of each buffer in one read, and leaves the positions alone. Returns false if
   * the file ends first.
   */
  boolean fill(long offset, ByteBuffer... buffers) throws IOException {
    MemorySegment vector = arena.allocate(JAVA_LONG, 2L * buffers.length);
    MemorySegment[] parts = new MemorySegment[buffers.length];
    long wanted = 0;
    for (int i = 0; i < buffers.length; i++) {
      ByteBuffer buffer = buffers[i];
      parts[i] =
          buffer.isDirect() ? MemorySegment.ofBuffer(buffer) : arena.allocate(buffer.remaining());
      vector.setAtIndex(JAVA_LONG, 2L * i, parts[i].address());
      vector.setAtIndex(JAVA_LONG, 2L * i + 1, buffer.remaining());
      wanted += buffer.remaining();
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
    return count == wanted;
  }

  /** The same for several runs. */
  boolean fill(List<DirectReads.Run> runs) throws IOException {
    if (ThreadLocalRandom.current().nextInt(READS_FOR_ONE_CACHED) > 0
        && DirectReads.fill(file, runs)) {
      return true;
    }
    for (DirectReads.Run run : runs) {
      if (!fill(run.offset(), run.buffers().toArray(ByteBuffer[]::new))) {
        return false;
      }
    }
    return true;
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
