package com.lumendome.edge.site.link;

import com.lumendome.media.Grid;

/** Measures how the link is used over the last second. */
public final class SiteMeter {
  private final long[] baseBytes;
  private final long[] grantedBytes;
  private final long[] lengthsUs;
  private final long[] linkBytes;
  private int slot;

  public SiteMeter(TickLength length) {
    int ticks = (int) (Grid.SEGMENT_US / length.us());
    baseBytes = new long[ticks];
    grantedBytes = new long[ticks];
    lengthsUs = new long[ticks];
    linkBytes = new long[ticks];
  }

  public void record(LinkBudget tick) {
    slot = (slot + 1) % lengthsUs.length;
    baseBytes[slot] = tick.baseBytes();
    grantedBytes[slot] = tick.grantedBytes();
    lengthsUs[slot] = tick.untilUs() - tick.fromUs();
    linkBytes[slot] = (long) (tick.bytesPerSecond() * lengthsUs[slot] / 1e6);
  }

  public double linkRate() {
    return rate(linkBytes);
  }

  public double baseRate() {
    return rate(baseBytes);
  }

  public double grantedRate() {
    return rate(grantedBytes);
  }

  private double rate(long[] bytes) {
    long total = 0;
    long totalUs = 1;
    for (int i = 0; i < lengthsUs.length; i++) {
      total += bytes[i];
      totalUs += lengthsUs[i];
    }
    return total * 1e6 / totalUs;
  }
}
