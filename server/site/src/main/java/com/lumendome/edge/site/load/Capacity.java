package com.lumendome.edge.site.load;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.TickLength;

/**
 * What a site can send at present: the least of its link, what the network carries, what its CPU
 * writes, and what its sources supply. The auction, admission, steering and the status all read
 * this one figure. See journal/one-capacity.md.
 */
public final class Capacity {
  /** Which of them is the least. */
  public enum Limit {
    LINK,
    CPU,
    SOURCES,
    NETWORK
  }

  /** What is booked on the wire beyond its lead is made up for over two long ticks. */
  private static final double WIRE_CATCH_UP_US = 2.0 * LinkBudget.TICK_US;

  /** A figure above this share of the link is the link's, give or take a passing delay. */
  private static final double NEARLY_ALL = 0.9;

  /** A network queues about this much, and drops the rest. */
  private static final double MOST_DEBT_S = 0.05;

  private final CpuGovernor cpu;
  private final TickLength tick;
  private double linkBytesPerSecond;

  private double networkShare = 1;
  private double sourcesShare = 1;
  private double wireShare = 1;
  private double networkBytes;
  private long sentBytes;

  public Capacity(double linkBytesPerSecond, CpuGovernor cpu, TickLength tick) {
    this.tick = tick;
    this.cpu = cpu;
    this.linkBytesPerSecond = linkBytesPerSecond;
  }

  /** Follows a change of the link, or of this machine's share of it. */
  public void resize(double bytesPerSecond) {
    linkBytesPerSecond = Math.max(1, bytesPerSecond);
  }

  /**
   * Call it before each clearing.
   *
   * @param overbookedUs how far the wire is booked beyond its {@code WireLead}
   * @param networkBytesPerSecond see {@code NetworkRate}
   * @param sourcesBytesPerSecond the base layer, and the sharp tiles that the sources allow
   */
  public void tick(long overbookedUs, double networkBytesPerSecond, double sourcesBytesPerSecond) {
    sentBytes = 0;
    sourcesShare = sourcesBytesPerSecond / linkBytesPerSecond;
    networkShare = Math.min(1, networkBytesPerSecond / linkBytesPerSecond);
    networkBytes =
        networkShare < 1
            ? Math.min(0, networkBytes) + networkBytesPerSecond * tick.us() / 1e6
            : linkBytesPerSecond;
    wireShare = Math.clamp(1 - overbookedUs / WIRE_CATCH_UP_US, 0.5, 1);
  }

  /** The part of the link that has been booked since the last {@link #tick}. */
  public double sentShare() {
    return sentBytes * 1e6 / tick.us() / linkBytesPerSecond;
  }

  /** The figure, in message bytes a second. */
  public double bytesPerSecond() {
    return linkBytesPerSecond * share();
  }

  /** The figure as a share of the link, from 0 to 1. */
  public double share() {
    return Math.min(networkShare, Math.min(cpu.share(), sourcesShare));
  }

  public double shareOf(double bytesPerSecond) {
    return bytesPerSecond / linkBytesPerSecond;
  }

  /** See {@link CpuGovernor#fetchesAreShort}. */
  public boolean fetchesAreShort() {
    return cpu.fetchesAreShort();
  }

  public double awakeShare() {
    return cpu.awakeShare();
  }

  public Limit limit() {
    if (share() >= NEARLY_ALL) {
      return Limit.LINK;
    }
    if (networkShare < Math.min(cpu.share(), sourcesShare)) {
      return Limit.NETWORK;
    }
    return cpu.share() <= sourcesShare ? Limit.CPU : Limit.SOURCES;
  }

  /** What holds its viewers' picture down. */
  public PictureLimit pictureLimit(boolean soldOut) {
    return switch (limit()) {
      case CPU -> PictureLimit.CPU;
      case SOURCES -> PictureLimit.SOURCES;
      case LINK, NETWORK -> soldOut ? PictureLimit.PRICE : PictureLimit.NONE;
    };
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
    return cpu.tickShare();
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

  private double mostDebtBytes() {
    return networkShare * linkBytesPerSecond * MOST_DEBT_S;
  }
}
