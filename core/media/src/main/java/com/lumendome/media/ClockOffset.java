package com.lumendome.media;

/**
 * How far another machine's clock is ahead of this one's. Each exchange of messages bounds that on
 * both sides, and the tightest bounds are kept, so one quick exchange outweighs any number that
 * waited in queues.
 */
public final class ClockOffset {
  /** Two quartz clocks part by less than one part in so many, and old bounds widen as fast. */
  private static final long DRIFT = 5_000;

  private long leastUs = Long.MIN_VALUE / 4;
  private long mostUs = Long.MAX_VALUE / 4;
  private long atUs;
  private boolean known;

  /** Takes bounds that hold now. If they contradict the earlier ones, a clock has been set. */
  public void liesBetween(long fromUs, long toUs, long nowUs) {
    long driftUs = Math.abs(nowUs - atUs) / DRIFT;
    leastUs = Math.max(leastUs - driftUs, fromUs);
    mostUs = Math.min(mostUs + driftUs, toUs);
    if (leastUs > mostUs) {
      leastUs = fromUs;
      mostUs = toUs;
    }
    atUs = nowUs;
    known = true;
  }

  public boolean isKnown() {
    return known;
  }

  public long leastUs() {
    return leastUs;
  }

  public long mostUs() {
    return mostUs;
  }
}
