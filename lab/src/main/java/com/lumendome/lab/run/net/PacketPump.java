package com.lumendome.lab.run.net;

import com.lumendome.lab.link.AccessLink;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** A thread that moves packets from one device to another, each at the time that it is given. */
public final class PacketPump implements AutoCloseable {
  /** An MTU of 1,500, and Ethernet's header. */
  private static final int PACKET_BYTES = 1_536;

  /** See {@link TunDevice.Kind#ETHERNET_BATCHES}. */
  private static final int BATCH_BYTES = 66_000;

  /** Past this a packet is lost, and counted. */
  private static final long MAX_HELD_BYTES = 400 << 20;

  /** Reading comes first, so that a sender's bursts keep their shape. */
  private static final int WRITES_BETWEEN_READS = 16;

  /** To sleep and take packets in batches costs far less than to be woken for each. */
  private static final long NAP_NS = 200_000;

  private static final int IDLE_WAIT_MS = 50;
  private static final long LATE_US = 5_000;

  /** Called on the pump's thread. */
  public interface Schedule {
    /** When the packet is to arrive, on the clock of {@link #nowUs}, or {@link AccessLink#LOST}. */
    long arrivalUs(MemorySegment packet, int length, long nowUs);
  }

  /**
   * How well the pump has kept up.
   *
   * @param late packets that it delivered over 5 ms late, or lost for lack of room
   */
  public record Punctuality(long packets, long late) {
    Punctuality plus(Punctuality other) {
      return new Punctuality(packets + other.packets, late + other.late);
    }
  }

  private static final class Packet implements Comparable<Packet> {
    final MemorySegment bytes;
    int length;
    long dueUs;
    long number;

    Packet(MemorySegment bytes) {
      this.bytes = bytes;
    }

    @Override
    public int compareTo(Packet other) {
      return dueUs != other.dueUs
          ? Long.compare(dueUs, other.dueUs)
          : Long.compare(number, other.number);
    }
  }

  private final TunDevice from;
  private final TunDevice to;
  private final Schedule schedule;
  private final CompletableFuture<?> ended;
  private final PriorityQueue<Packet> held = new PriorityQueue<>();
  private final ArrayDeque<Packet> spare = new ArrayDeque<>();
  private final ArrayDeque<Packet> spareBatches = new ArrayDeque<>();
  private volatile boolean closed;

  // Only the pump's thread writes these.
  private long packets;
  private long late;
  private long heldBytes;
  private volatile Punctuality punctuality = new Punctuality(0, 0);

  /** Starts it. The devices stay the caller's, to close after the pump. */
  public PacketPump(TunDevice from, TunDevice to, Schedule schedule) {
    this.from = from;
    this.to = to;
    this.schedule = schedule;
    ended =
        CompletableFuture.runAsync(this::run, Thread.ofPlatform().name("packets").daemon()::start);
  }

  public static long nowUs() {
    return System.nanoTime() / 1_000;
  }

  public Punctuality punctuality() {
    return punctuality;
  }

  @Override
  public void close() {
    closed = true;
    ended.join();
  }

  private void run() {
    try (Arena arena = Arena.ofConfined()) {
      while (!closed) {
        cycle(arena);
      }
    }
  }

  private void cycle(Arena arena) {
    boolean more = true;
    while (more) {
      more = take(arena);
    }
    if (deliver()) {
      return;
    }
    punctuality = new Punctuality(packets, late);
    if (held.isEmpty()) {
      from.await(IDLE_WAIT_MS);
    } else {
      LockSupport.parkNanos(NAP_NS);
    }
  }

  private boolean take(Arena arena) {
    Packet packet = spare(spareBatches, BATCH_BYTES, arena);
    int length = from.read(packet.bytes);
    if (length <= 0) {
      return false;
    }
    if (length <= PACKET_BYTES) {
      MemorySegment read = packet.bytes;
      packet = spare(spare, PACKET_BYTES, arena);
      MemorySegment.copy(read, 0, packet.bytes, 0, length);
    }
    packet.length = length;
    packet.number = packets++;
    packet.dueUs = schedule.arrivalUs(packet.bytes, packet.length, nowUs());
    if (heldBytes >= MAX_HELD_BYTES) {
      late++;
    } else if (packet.dueUs != AccessLink.LOST) {
      held.add(sparesOf(packet).pop());
      heldBytes += packet.bytes.byteSize();
    }
    return true;
  }

  private static Packet spare(ArrayDeque<Packet> spares, int bytes, Arena arena) {
    if (spares.isEmpty()) {
      spares.push(new Packet(arena.allocate(bytes)));
    }
    return spares.element();
  }

  private ArrayDeque<Packet> sparesOf(Packet packet) {
    return packet.length <= PACKET_BYTES ? spare : spareBatches;
  }

  /** Returns whether more is due. */
  private boolean deliver() {
    long nowUs = nowUs();
    for (int i = 0; i < WRITES_BETWEEN_READS; i++) {
      Packet packet = held.peek();
      if (packet == null || packet.dueUs > nowUs) {
        return false;
      }
      late += nowUs - packet.dueUs > LATE_US ? 1 : 0;
      to.write(packet.bytes, packet.length);
      sparesOf(packet).push(held.remove());
      heldBytes -= packet.bytes.byteSize();
    }
    return true;
  }
}
