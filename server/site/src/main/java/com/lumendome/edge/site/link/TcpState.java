package com.lumendome.edge.site.link;

/**
 * What TCP knows of one connection at a moment.
 *
 * @param unreadableBytes of all that the site has sent, what lies past the last acknowledged byte
 * @param undeliveredBytes the same, less what has arrived behind a gap
 * @param resentBytes since the connection began
 * @param recovering whether it is repairing a loss
 * @param pacingBytesPerSecond infinite until the path {@link #needsPacing}
 * @param deliveryBytesPerSecond a recent flight's bytes over the time until they were acknowledged.
 *     The link is at least this fast
 */
public record TcpState(
    long unreadableBytes,
    long undeliveredBytes,
    long resentBytes,
    long roundTripUs,
    long leastRoundTripUs,
    boolean recovering,
    double pacingBytesPerSecond,
    long windowBytes,
    double deliveryBytesPerSecond) {

  private static final long NEAR_US = 5_000;

  /** A round trip that is this much above the least shows a queue on the way. */
  private static final long QUEUE_US = 20_000;

  /** Here TCP resends for any hiccup of the receiver, and repairs a real loss at once. */
  private static final long SAME_ROOM_US = 1_000;

  /**
   * 2 Gbps. A slower link takes so long over one unpaced burst that a shallow queue overflows, and
   * its pacing costs little CPU.
   */
  private static final double FAST_SITE_BYTES_PER_SECOND = 250e6;

  /**
   * Whether the other end is so close, and the way so clean, that TCP is no limit. It is then often
   * a proxy, and says nothing of the viewer.
   */
  public boolean near() {
    return leastRoundTripUs < (resentBytes == 0 ? NEAR_US : SAME_ROOM_US);
  }

  /** Whether it is near and not held up, so that what is written arrives at once. */
  public boolean nearAndClear() {
    return near() && !queues() && !recovering;
  }

  boolean queues() {
    return roundTripUs > leastRoundTripUs + QUEUE_US;
  }

  /**
   * Whether BBR repays its timer for each packet. Until a path loses something, Reno is in slow
   * start and no limit. See journal/write-path.md.
   */
  public boolean needsPacing(double siteWireBytesPerSecond, boolean hasLost) {
    return !near() && (hasLost || siteWireBytesPerSecond < FAST_SITE_BYTES_PER_SECOND);
  }

  /** With bytes that the site has sent, but that TCP had not been given when it was asked. */
  public TcpState plus(long bytes) {
    return new TcpState(
        unreadableBytes + bytes,
        undeliveredBytes + bytes,
        resentBytes,
        roundTripUs,
        leastRoundTripUs,
        recovering,
        pacingBytesPerSecond,
        windowBytes,
        deliveryBytesPerSecond);
  }

  /** What the congestion control lets through. */
  double allowedBytesPerSecond() {
    return Math.min(pacingBytesPerSecond, windowBytes * 1e6 / roundTripUs);
  }
}
