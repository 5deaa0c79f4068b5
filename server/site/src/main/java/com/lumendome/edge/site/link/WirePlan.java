package com.lumendome.edge.site.link;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Says when to write each burst, so that the wire is not offered more than the link carries. TCP
 * lets a burst out at its own path's pace, so several are on the wire at once: the next may start
 * when those before it leave part of a millisecond free. One thread owns it.
 */
public final class WirePlan {
  private static final long SLOT_US = 1_000;

  /** What would start or last longer than half of this is planned as if it did not. */
  private static final int SLOTS = 512;

  /** A full Ethernet frame with its share of TLS, over the messages in it. */
  public static final double WIRE_FACTOR = 1.047;

  /** Above what the ticks sell, so that a late tick is caught up with. */
  private static final double LINK_SHARE = 0.99;

  /** TCP's timing is foreseen only roughly, so a burst that it paces takes a little more room. */
  private static final double DOUBT_FACTOR = 1.01;

  /** A burst of over half a window may make that window grow, and is foreseen less well still. */
  private static final double SLOW_START_DOUBT = 1.25;

  /** Slow start sends 31 windows in as many rounds. */
  private static final int MAX_ROUNDS = 5;

  /** In slow start, a window leaves within this part of a round trip. */
  private static final double ROUND_SHARE = 0.7;

  private double slotBytes;

  /** How much more each coming slot carries than the one before it. */
  private final double[] steps = new double[SLOTS];

  private long slot = Long.MIN_VALUE / 2;
  private double bytesInSlot;

  /** What earlier slots offered beyond the link's rate, which is still in its queue. */
  private double excessBytes;

  public WirePlan(double wireBytesPerSecond) {
    resize(wireBytesPerSecond);
  }

  /** Follows a change of the link, or of this machine's slice of it. */
  public void resize(double wireBytesPerSecond) {
    slotBytes = LINK_SHARE * wireBytesPerSecond * SLOT_US / 1e6;
  }

  /**
   * Books a burst, and returns when to write it. The answers never go back in time. It is booked
   * from then on even behind the same socket's bursts, which mostly leave sooner than foreseen.
   */
  public long place(int messageBytes, @Nullable TcpState tcp, long earliestUs) {
    advanceTo(Math.floorDiv(earliestUs, SLOT_US));
    double leftBytes = messageBytes + LinkBudget.BURST_OVERHEAD_BYTES;
    if (tcp == null || tcp.near()) {
      book(slot, leftBytes, Double.POSITIVE_INFINITY);
      return slot * SLOT_US;
    }
    leftBytes *= DOUBT_FACTOR;
    long from = slot;
    double windowBytes = (double) tcp.windowBytes();
    double pace = tcp.pacingBytesPerSecond();
    double doubt = leftBytes > windowBytes / 2 ? SLOW_START_DOUBT : 1;
    for (int round = 1; leftBytes > 0; round++) {
      double bytes = round == MAX_ROUNDS ? leftBytes : Math.min(leftBytes, windowBytes);
      long after = book(from, doubt * bytes, doubt * pace);
      from = Math.max(after, from + tcp.roundTripUs() / SLOT_US);
      leftBytes -= bytes;
      windowBytes *= 2;
      pace = Math.max(pace, windowBytes * 1e6 / (ROUND_SHARE * tcp.roundTripUs()));
    }
    return slot * SLOT_US;
  }

  /** How long a burst that was placed now would wait, at least. */
  public long backlogUs(long nowUs) {
    return Math.max(0, slot - Math.floorDiv(nowUs, SLOT_US)) * SLOT_US;
  }

  /** Returns the first slot after the bytes. */
  private long book(long fromSlot, double bytes, double bytesPerSecond) {
    long from = Math.min(fromSlot, slot + SLOTS / 2);
    long slots = Math.clamp(Math.round(bytes * 1e6 / bytesPerSecond / SLOT_US), 1, SLOTS / 2 - 1);
    double each = bytes * WIRE_FACTOR / slots;
    if (from == slot) {
      bytesInSlot += each;
    } else {
      steps[Math.floorMod(from, SLOTS)] += each;
    }
    steps[Math.floorMod(from + slots, SLOTS)] -= each;
    return from + slots;
  }

  /** Goes to the first slot from this one on that has room. */
  private void advanceTo(long earliest) {
    if (earliest - slot > SLOTS) {
      Arrays.fill(steps, 0);
      bytesInSlot = 0;
      excessBytes = 0;
      slot = earliest;
    }
    while (slot < earliest || bytesInSlot + excessBytes >= slotBytes) {
      excessBytes = Math.max(0, excessBytes + bytesInSlot - slotBytes);
      int next = Math.floorMod(++slot, SLOTS);
      bytesInSlot += steps[next];
      steps[next] = 0;
    }
  }
}
