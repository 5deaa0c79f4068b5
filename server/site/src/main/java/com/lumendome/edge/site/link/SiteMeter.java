package com.lumendome.edge.site.link;

import com.lumendome.media.Grid;

/** Measures how the link is used over the last second. */
public final class SiteMeter {
  private static final int TICKS = (int) (Grid.SEGMENT_US / LinkBudget.TICK_US);

  private final long[] baseBytes = new long[TICKS];
  private final long[] grantedBytes = new long[TICKS];
  private final long[] lengthsUs = new long[TICKS];
  private final long[] linkBytes = new long[TICKS];
  private int slot;

  public void record(LinkBudget tick) {
    slot = (slot + 1) % TICKS;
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
    for (int i = 0; i < TICKS; i++) {
      total += bytes[i];
      totalUs += lengthsUs[i];
    }
    return total * 1e6 / totalUs;
  }
}
