package com.lumendome.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspendAwareClockTest {
  private long awakeNs = 5_000_000;
  private long asleepNs = 70_000_000;
  private long pauseAfterReadingNs;
  private final SuspendAwareClock clock =
      new SuspendAwareClock(
          () -> awakeNs,
          () -> (awakeNs + asleepNs) / 1_000_000,
          () -> read(0),
          () -> read(asleepNs));

  private long read(long aheadNs) {
    long valueNs = awakeNs + aheadNs;
    awakeNs += pauseAfterReadingNs;
    return valueNs;
  }

  @Test
  void runsOnThroughASuspend() {
    assertThat(clock.nowUs()).isEqualTo(5_000);
    asleepNs += 2_000_000_000;
    assertThat(clock.nowUs()).isEqualTo(2_005_000);
  }

  @Test
  void aPauseBetweenReadingsCountsOnce() {
    pauseAfterReadingNs = 1_000_000_000;
    assertThat(clock.nowUs()).isEqualTo(2_005_000);
  }

  @Test
  void theSystemsClockIsTheJvmsWhileTheMachineIsAwake() {
    long beforeUs = System.nanoTime() / 1_000;
    long nowUs = SuspendAwareClock.SYSTEM.nowUs();
    assertThat(nowUs).isBetween(beforeUs, System.nanoTime() / 1_000);
  }
}
