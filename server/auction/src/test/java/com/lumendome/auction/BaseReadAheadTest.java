package com.lumendome.auction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BaseReadAheadTest {
  private static final double BASE_BYTES_PER_SECOND = 1e6;
  private static final int USUAL = 90;

  private final BaseReadAhead reservoir = new BaseReadAhead();
  private final HalfFull market = new HalfFull();

  @Test
  void itReadsAheadWhileThePriceIsLowAndStopsWhileItIsHigh() {
    pace(USUAL, 0, 400);
    assertThat(pace(USUAL - 2, 0, 10)).isGreaterThan(1.5);
    assertThat(pace(USUAL + 4, 0, 10)).isZero();
  }

  @Test
  void theDearSecondAfterASpikeDoesNotLookCheap() {
    pace(USUAL, 0, 400);
    pace(USUAL + 24, 0, 1);
    assertThat(pace(USUAL + 12, 0, 40)).isZero();
  }

  @Test
  void theSecondsAfterAPauseDoNotLookCheap() {
    double before = pace(USUAL, 0, 800);
    market.pausedUs += 1_000_000;
    pace(USUAL + 24, 0, 40);
    assertThat(pace(USUAL, 0, 80)).isBetween(before - 0.1, before + 0.1);
  }

  @Test
  void aRiseThatLastsBecomesUsual() {
    pace(USUAL, 0, 400);
    pace(USUAL + 24, 0, 800);
    assertThat(pace(USUAL + 24, 0, 40)).isBetween(0.8, 1.2);
  }

  @Test
  void aPriceThatFallsOnlyByHabitIsNotCheap() {
    double before = pace(USUAL, 0, 400);
    assertThat(pace(USUAL - 4, 4, 400)).isBetween(before - 0.01, before + 0.01);
  }

  /** How fast the base layer is sent over these ticks, where 1 is as fast as it is played. */
  private double pace(int price, double offset, int ticks) {
    market.sentBytes = 0;
    for (int tick = 0; tick < ticks; tick++) {
      reservoir.open(market, offset);
      reservoir.sent(market.readAhead(reservoir.wantedBytes(market, price)));
    }
    return market.sentBytes / (BASE_BYTES_PER_SECOND * ticks * market.tickUs() / 1e6);
  }

  private static final class HalfFull extends FakeSite {
    long sentBytes;
    long pausedUs;

    HalfFull() {
      super(3 * BASE_BYTES_PER_SECOND);
    }

    @Override
    public long nowUs() {
      return pausedUs;
    }

    @Override
    public double baseBytesPerSecond() {
      return BASE_BYTES_PER_SECOND;
    }

    @Override
    public long readAhead(long maxBytes) {
      sentBytes += Math.max(0, maxBytes);
      return Math.max(0, maxBytes);
    }

    @Override
    public double readAheadFill() {
      return 0.5;
    }
  }
}
