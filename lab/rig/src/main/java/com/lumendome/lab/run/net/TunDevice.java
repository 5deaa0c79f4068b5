package com.lumendome.lab.run.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.lumendome.lab.run.os.SystemCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A network device whose far end is this process: it reads what the kernel sends there, and writes
 * what the kernel receives. It may be moved to another namespace, and goes when it is closed.
 */
@SuppressWarnings("restricted")
public final class TunDevice implements AutoCloseable {
  /** What a packet starts with. */
  public enum Kind {
    IP(0x1),
    ETHERNET(0x2),

    /** IP behind a virtio header, with TCP's segments in batches as below. */
    IP_BATCHES(0x1 | 0x4000),

    /**
     * Ethernet behind a virtio header. TCP's segments stay together in batches of up to 64 KiB, as
     * on their way to a network card, so a pump carries many times the rate.
     */
    ETHERNET_BATCHES(0x2 | 0x4000);

    private final int flag;

    Kind(int flag) {
      this.flag = flag;
    }

    /** The length of the virtio header, or 0 if there is none. */
    int headBytes() {
      return (flag & 0x4000) == 0 ? 0 : 10;
    }
  }

  /** Room for a whole tick of a fast site, which a pump then reads. */
  static final int QUEUE_PACKETS = 30_000;

  // From linux/if_tun.h, fcntl.h and poll.h.
  private static final long TUNSETIFF = 0x400454ca;
  private static final long TUNSETOFFLOAD = 0x400454d0;
  private static final MemorySegment CHECKSUMS_AND_TSO4 = MemorySegment.ofAddress(0x1 | 0x2);
  private static final int IFF_NO_PI = 0x1000;
  private static final int IFREQ_BYTES = 40;
  private static final int IFNAMSIZ = 16;
  private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final short POLLIN = 1;

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ = SystemCalls.function("read", TRANSFER);
  private static final MethodHandle WRITE = SystemCalls.function("write", TRANSFER);
  private static final MethodHandle OPEN =
      SystemCalls.function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle IOCTL =
      SystemCalls.function("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  private static final MethodHandle POLL =
      SystemCalls.function("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      SystemCalls.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  final Kind kind;
  private final int fd;
  private final MemorySegment pollRequest = Arena.ofAuto().allocate(8, 4);

  private interface Call {
    long make() throws Throwable;
  }

  /** Makes the device, down, in this process's namespace. */
  public TunDevice(String name, Kind kind) {
    this.kind = kind;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment path = arena.allocateFrom("/dev/net/tun");
      fd = (int) call(() -> (int) OPEN.invokeExact(path, O_RDWR_NONBLOCK_CLOEXEC));
      MemorySegment request = arena.allocate(IFREQ_BYTES, 8);
      request.setString(0, name);
      request.set(JAVA_SHORT, IFNAMSIZ, (short) (kind.flag | IFF_NO_PI));
      if (fd < 0 || call(() -> (int) IOCTL.invokeExact(fd, TUNSETIFF, request)) < 0) {
        String cause = "the device " + name + " cannot be made; is /dev/net/tun there, and open?";
        throw new UncheckedIOException(cause, new IOException(cause));
      }
    }
    if (kind.headBytes() > 0) {
      call(() -> (int) IOCTL.invokeExact(fd, TUNSETOFFLOAD, CHECKSUMS_AND_TSO4));
    }
    pollRequest.set(JAVA_INT, 0, fd);
    pollRequest.set(JAVA_SHORT, 4, POLLIN);
  }

  /** The length of the next packet, or less than 1 if there is none. */
  int read(MemorySegment into) {
    return transfer(READ, into, into.byteSize());
  }

  /** A device that is down loses the packet, as a cable would. */
  void write(MemorySegment packet, int length) {
    transfer(WRITE, packet, length);
  }

  /** Returns when there is a packet to read, or after the time. */
  void await(int timeoutMs) {
    call(() -> (int) POLL.invokeExact(pollRequest, 1L, timeoutMs));
  }

  @Override
  public void close() {
    call(() -> (int) CLOSE.invokeExact(fd));
  }

  /** Unlike {@link #call}, it makes no garbage. */
  private int transfer(MethodHandle function, MemorySegment bytes, long length) {
    try {
      return (int) (long) function.invokeExact(fd, bytes, length);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static long call(Call call) {
    try {
      return call.make();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
