package com.lumendome.edge.site.link;

/**
 * Holds sharp tiles back behind a proxy, which takes whatever TCP gives it. The player's count of
 * received bytes stands in for TCP's acknowledgements. Its measure of the link's rate will not do,
 * since a short burst may arrive all at once on the slowest link.
 */
final class ReportWindow {
  /** Three times the longest gap between bids, and under half of the base layer in hand. */
  private static final long WINDOW_US = 1_500_000;

  /** Over a shorter time, a burst or a late report would count for too much. */
  private static final long SAMPLE_US = 400_000;

  private static final double MEMORY_US = 10e6;

  private final double leastBytesPerSecond;
  private double shownBytesPerSecond;
  private long receivedBytes;
  private long sampledBytes;
  private long sampledAtUs;

  ReportWindow(double leastBytesPerSecond, long nowUs) {
    this.leastBytesPerSecond = leastBytesPerSecond;
    sampledAtUs = nowUs;
  }

  void report(long bytes, long nowUs) {
    receivedBytes = Math.max(receivedBytes, bytes);
    long sinceUs = nowUs - sampledAtUs;
    if (sinceUs >= SAMPLE_US) {
      shownBytesPerSecond =
          Math.max(
              (receivedBytes - sampledBytes) * 1e6 / sinceUs,
              shownBytesPerSecond * Math.max(0, 1 - sinceUs / MEMORY_US));
      sampledBytes = receivedBytes;
      sampledAtUs = nowUs;
    }
  }

  long roomBytes(long sentBytes) {
    double bytesPerSecond = Math.max(leastBytesPerSecond, shownBytesPerSecond);
    return (long) (bytesPerSecond * WINDOW_US / 1e6) - (sentBytes - receivedBytes);
  }
}
