package com.lumendome.lab.link;

import java.util.SplittableRandom;

/**
 * A viewer's own link as packets meet it: a queue in front of a rate on the way down, and outages
 * and random loss both ways. Times count from the start of the run. Any thread may use it.
 */
public final class AccessLink {
  /** In place of a time, for a packet that never arrives. */
  public static final long LOST = Long.MIN_VALUE;

  /** 500 full packets, as in a home router with no queue management. */
  private static final double QUEUE_BYTES = 500 * 1_514;

  private final LinkTrace trace;
  private final long joinUs;
  private final double byteScale;
  private final double loss;
  private final long batchUs;
  private final SplittableRandom random;

  /** Where the end of the queue is in {@link LinkTrace#bytesBy}. */
  private double queuedUpTo = Double.NEGATIVE_INFINITY;

  public AccessLink(LinkTrace trace, long joinUs, double byteScale, double lossPct, long seed) {
    this(trace, joinUs, byteScale, lossPct, 0, seed);
  }

  /** One that hands over what has crossed only at every multiple of {@code batchUs}, unless 0. */
  public AccessLink(
      LinkTrace trace, long joinUs, double byteScale, double lossPct, long batchUs, long seed) {
    this.batchUs = batchUs;
    this.trace = trace;
    this.joinUs = joinUs;
    this.byteScale = byteScale;
    this.loss = lossPct / 100;
    this.random = new SplittableRandom(seed);
  }

  /** A link like this one, with its queue as it is now, and losses of its own. */
  public synchronized AccessLink copy(long seed) {
    AccessLink copy = new AccessLink(trace, joinUs, byteScale, loss * 100, batchUs, seed);
    copy.queuedUpTo = queuedUpTo;
    return copy;
  }

  /** When a packet that reaches the queue at this time has crossed, or {@link #LOST}. */
  public synchronized long down(double wireBytes, long atUs) {
    double carried = trace.bytesBy(atUs - joinUs);
    if (trace.drops(atUs - joinUs) || queuedUpTo - carried > QUEUE_BYTES) {
      return LOST;
    }
    queuedUpTo = Math.max(queuedUpTo, carried) + wireBytes / byteScale;
    long crossedUs = Math.max(atUs - joinUs, trace.timeOf(queuedUpTo));
    long heldUs = batchUs == 0 ? 0 : Math.floorMod(-crossedUs, batchUs);
    return lostAtRandom() ? LOST : joinUs + crossedUs + heldUs;
  }

  public long batchUs() {
    return batchUs;
  }

  /** What the link carries in so long, from a time on. */
  public double bytesIn(long us, long fromUs) {
    return (trace.bytesBy(fromUs + us - joinUs) - trace.bytesBy(fromUs - joinUs)) * byteScale;
  }

  /** Whether a packet that the viewer sends at this time gets across. */
  public synchronized boolean up(long atUs) {
    return !trace.drops(atUs - joinUs) && !lostAtRandom();
  }

  private boolean lostAtRandom() {
    return loss > 0 && random.nextDouble() < loss;
  }
}
