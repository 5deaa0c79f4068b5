package com.lumendome.edge.site.load;

import com.lumendome.edge.site.link.LinkBudget;

/**
 * What a site can send at present: the least of its link, what the network carries, what its CPU
 * writes, and what its sources supply. The auction, admission, steering and the status all read
 * this one figure.
 *
 * <p>The signs of the CPU are skipped ticks and the writers' queue. Each tick sells the recent
 * share of the link, less while the queue is long and more while it is short, so the share settles
 * where the writers are just kept busy. Nothing that a viewer says counts. See
 * journal/one-capacity.md.
 */
public final class Capacity {
  /** Which of them is the least. */
  public enum Limit {
    LINK,
    CPU,
    SOURCES,
    NETWORK
  }

  /**
   * The queue that a site aims for while CPU is short. A compilation or a collection fits in it.
   */
  private static final long TARGET_LATE_US = 40_000;

  /** A queue that is this much above the target takes the whole link from a tick. */
  private static final double CATCH_UP_US = 150_000;

  /** With an empty queue, the figure then rises from nothing to the whole link in 0.9 s. */
  private static final double MEMORY_TICKS = 10;

  /**
   * A site that sent less than this part of its figure, as while its cache is cold, has not caused
   * a queue by selling too much. It takes one for a pause, until it has lasted {@link
   * #PAUSE_TICKS}.
   */
  private static final double WELL_USED = 0.25;

  private static final int PAUSE_TICKS = 14;

  /** A tick's bursts reach this far into the next one, since the clearing comes before them. */
  private static final long USUAL_BOOKING_US = 5_000;

  /** Any more that is booked on the wire is made up for over two ticks. */
  private static final double WIRE_CATCH_UP_US = 2.0 * LinkBudget.TICK_US;

  /** A figure above this share of the link is the link's, give or take a passing delay. */
  private static final double NEARLY_ALL = 0.9;

  /** A network queues about this much, and drops the rest. */
  private static final double MOST_DEBT_S = 0.05;

  /** Skipped ticks are remembered for about this long. */
  private static final double AWAKE_MEMORY_US = 1_500_000;

  /** One pause, however long, leaves the figure above {@link #NEARLY_ALL}. */
  private static final double MOST_PAUSE_WEIGHT = 0.09;

  private double linkBytesPerSecond;

  /** The share of the time in which the site's thread has had its ticks. */
  private double awakeShare = 1;

  private double networkShare = 1;
  private double cpuShare = 1;
  private double sourcesShare = 1;
  private double tickShare = 1;
  private double wireShare = 1;
  private double networkBytes;
  private long sentBytes;
  private double usedShare;
  private int lateTicks;
  private long shortTicks;

  public Capacity(double linkBytesPerSecond) {
    this.linkBytesPerSecond = linkBytesPerSecond;
  }

  /** Follows a change of the link, or of this machine's slice of it. */
  public void resize(double bytesPerSecond) {
    linkBytesPerSecond = Math.max(1, bytesPerSecond);
  }

  /**
   * Call it before each clearing.
   *
   * @param lateUs how long the oldest burst that is due has waited for CPU
   * @param bookedUs how far ahead the wire is booked
   * @param networkBytesPerSecond see {@code NetworkRate}
   * @param sourcesBytesPerSecond the base layer, and the sharp tiles that the sources allow
   */
  public void tick(
      long lateUs, long bookedUs, double networkBytesPerSecond, double sourcesBytesPerSecond) {
    double byCpu = Math.max(0, cpuShare + (TARGET_LATE_US - lateUs) / CATCH_UP_US);
    lateTicks = lateUs > TARGET_LATE_US ? lateTicks + 1 : 0;
    if (lateTicks == 0) {
      usedShare +=
          (sentBytes * 1e6 / LinkBudget.TICK_US / linkBytesPerSecond - usedShare) / MEMORY_TICKS;
    }
    sentBytes = 0;
    if (lateTicks == 0 || lateTicks > PAUSE_TICKS || usedShare > WELL_USED * cpuShare) {
      cpuShare = Math.min(1, cpuShare + (byCpu - cpuShare) / MEMORY_TICKS);
    }
    sourcesShare = sourcesBytesPerSecond / linkBytesPerSecond;
    networkShare = Math.min(1, networkBytesPerSecond / linkBytesPerSecond);
    tickShare = Math.min(1, byCpu);
    networkBytes =
        networkShare < 1
            ? Math.min(0, networkBytes) + networkBytesPerSecond * LinkBudget.TICK_US / 1e6
            : linkBytesPerSecond;
    wireShare = Math.clamp(1 - (bookedUs - USUAL_BOOKING_US) / WIRE_CATCH_UP_US, 0.5, 1);
    shortTicks += byCpu < 1 ? 1 : 0;
  }

  /** Takes the time since the last tick. The link's time in a skipped one is lost for good. */
  public void ticked(long sinceUs) {
    long skippedUs = sinceUs > 2 * LinkBudget.TICK_US ? sinceUs - LinkBudget.TICK_US : 0;
    awakeShare *= 1 - Math.min(MOST_PAUSE_WEIGHT, skippedUs / AWAKE_MEMORY_US);
    awakeShare += (1 - awakeShare) * (sinceUs - skippedUs) / AWAKE_MEMORY_US;
  }

  /** The figure, in message bytes a second. */
  public double bytesPerSecond() {
    return linkBytesPerSecond * share();
  }

  /** The figure as a share of the link, from 0 to 1. */
  public double share() {
    return Math.min(networkShare, Math.min(byCpu(), sourcesShare));
  }

  public double awakeShare() {
    return awakeShare;
  }

  public Limit limit() {
    if (share() >= NEARLY_ALL) {
      return Limit.LINK;
    }
    if (networkShare < Math.min(byCpu(), sourcesShare)) {
      return Limit.NETWORK;
    }
    return byCpu() <= sourcesShare ? Limit.CPU : Limit.SOURCES;
  }

  /** The part of this tick that earlier bursts leave free on the wire. Nothing may pass it. */
  public double wireShare() {
    return wireShare;
  }

  /**
   * The share of that part that the CPU can write. Only urgent base layer may pass it. The sources
   * do not lower it, since what is at hand costs them nothing.
   */
  public double tickShare() {
    return tickShare;
  }

  /** Books what a tick has put on the network, with its overhead. */
  public void sent(long bytes) {
    sentBytes += bytes;
    networkBytes = Math.max(networkBytes - bytes, -mostDebtBytes());
  }

  /** What the network has room for in this tick. */
  public long networkBytes() {
    return (long) networkBytes;
  }

  /** The same for urgent base layer, which may queue there. Later ticks make up for that. */
  public long urgentNetworkBytes() {
    return (long) (networkBytes + mostDebtBytes());
  }

  /** How many ticks have sold less than the link because CPU was short. */
  public long shortTicks() {
    return shortTicks;
  }

  private double byCpu() {
    return Math.min(cpuShare, awakeShare);
  }

  private double mostDebtBytes() {
    return networkShare * linkBytesPerSecond * MOST_DEBT_S;
  }
}
