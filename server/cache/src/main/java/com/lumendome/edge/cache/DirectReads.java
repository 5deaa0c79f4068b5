package com.lumendome.edge.cache;

import static com.lumendome.edge.cache.Libc.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Reads several parts of a file at once, past the page cache, by Linux's asynchronous I/O. A burst
 * then costs one call to the disk and one wake-up. See journal/disk-extents.md.
 */
final class DirectReads {
  private static final int MOST_RUNS = 32;
  private static final int MOST_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 4_096;

  private static final long SYS_FCNTL = 72;
  private static final long SYS_IO_SETUP = 206;
  private static final long SYS_IO_GETEVENTS = 208;
  private static final long SYS_IO_SUBMIT = 209;
  private static final long SYS_CACHESTAT = 451;
  private static final long F_SETFL = 4;
  private static final long O_DIRECT = 0x4000;
  private static final long IOCB_BYTES = 64;
  private static final long EVENT_BYTES = 32;
  private static final MethodHandle SYSCALL =
      link(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  /** There are as many as threads have read at once. The kernel frees them with the process. */
  private static final Deque<DirectReads> IDLE = new ConcurrentLinkedDeque<>();

  /** Bytes that lie end to end in a file, for what remains of each buffer. */
  record Run(long offset, List<ByteBuffer> buffers) {
    private int skipped() {
      return (int) (offset % PAGE_BYTES);
    }

    /** From the start of its first page. */
    private long reach() {
      long bytes = skipped();
      for (ByteBuffer buffer : buffers) {
        bytes += buffer.remaining();
      }
      return bytes;
    }

    private long pageBytes() {
      return Math.ceilDiv(reach(), PAGE_BYTES) * PAGE_BYTES;
    }
  }

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment pages = arena.allocate(MOST_BYTES, PAGE_BYTES);
  private final MemorySegment requests = arena.allocate(MOST_RUNS * IOCB_BYTES, Long.BYTES);
  private final MemorySegment events = arena.allocate(MOST_RUNS * EVENT_BYTES, Long.BYTES);
  private final MemorySegment words = arena.allocate(JAVA_LONG, MOST_RUNS);
  private final long context;

  private DirectReads() {
    call(SYS_IO_SETUP, MOST_RUNS, words.address(), 0, 0);
    context = words.get(JAVA_LONG, 0);
  }

  /**
   * Returns whether it has filled every run. It leaves to an ordinary read what is large, what the
   * page cache has, whatever fails, and everything before Linux 6.5.
   */
  static boolean fill(int file, List<Run> runs) {
    DirectReads reads = Objects.requireNonNullElseGet(IDLE.poll(), DirectReads::new);
    boolean filled = false;
    if (reads.suits(file, runs) && call(SYS_FCNTL, file, F_SETFL, O_DIRECT, 0) == 0) {
      filled = reads.read(file, runs);
      call(SYS_FCNTL, file, F_SETFL, 0, 0);
    }
    IDLE.push(reads);
    return filled;
  }

  private boolean suits(int file, List<Run> runs) {
    words.setAtIndex(
        JAVA_LONG, 0, runs.getFirst().offset + runs.getFirst().buffers.getFirst().remaining() / 2);
    words.setAtIndex(JAVA_LONG, 1, 1);
    return call(SYS_CACHESTAT, file, words.address(), events.address(), 0) == 0
        && events.get(JAVA_LONG, 0) == 0 // nr_cache
        && runs.size() <= MOST_RUNS
        && runs.stream().mapToLong(Run::pageBytes).sum() <= MOST_BYTES;
  }

  private boolean read(int file, List<Run> runs) {
    long at = 0;
    for (int i = 0; i < runs.size(); at += runs.get(i++).pageBytes()) {
      Run run = runs.get(i);
      MemorySegment request = requests.asSlice(i * IOCB_BYTES);
      request.set(JAVA_LONG, 0, run.reach()); // aio_data
      request.set(JAVA_INT, 20, file); // aio_fildes
      request.set(JAVA_LONG, 24, pages.address() + at); // aio_buf
      request.set(JAVA_LONG, 32, run.pageBytes()); // aio_nbytes
      request.set(JAVA_LONG, 40, run.offset - run.skipped()); // aio_offset
      words.setAtIndex(JAVA_LONG, i, request.address());
    }
    if (await(call(SYS_IO_SUBMIT, context, runs.size(), words.address(), 0)) < runs.size()) {
      return false;
    }
    at = 0;
    for (Run run : runs) {
      long from = at + run.skipped();
      for (ByteBuffer buffer : run.buffers) {
        MemorySegment.copy(pages, from, MemorySegment.ofBuffer(buffer), 0, buffer.remaining());
        from += buffer.remaining();
      }
      at += run.pageBytes();
    }
    return true;
  }

  /** Returns how many reads were whole. Only a signal makes the wait fail, so it goes on. */
  private int await(long submitted) {
    int whole = 0;
    for (long left = submitted; left > 0; ) {
      long count = call(SYS_IO_GETEVENTS, context, left, left, events.address());
      for (long at = 0; at < count * EVENT_BYTES; at += EVENT_BYTES, left--) {
        whole += events.get(JAVA_LONG, at + 16) >= events.get(JAVA_LONG, at) ? 1 : 0; // res, data
      }
    }
    return whole;
  }

  private static long call(long number, long first, long second, long third, long fourth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable e) {
      throw new LinkageError("syscall", e);
    }
  }
}
