package com.lumendome.edge.cache.machine.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import org.junit.jupiter.api.Test;

class FillWindowTest {
  private static final long FIRST_BYTES = 300_000;

  private final CacheTime time = new CacheTime(0);
  private final FillWindow window = newWindow();
  private long nowUs;

  @Test
  void itDoublesWithEachWindowfulThatMeetsNoQueue() {
    carry(false, false, window);
    carry(false, false, window);

    assertThat(window.bytes()).isEqualTo(4 * FIRST_BYTES);
    assertThat(window.isCrowded()).isFalse();
  }

  @Test
  void oneThatIsNotUsedDoesNotGrow() {
    window.inFlight(0, FIRST_BYTES / 2 - 1);
    window.answered(true, FIRST_BYTES / 2 - 1, time.nowMs(), FillWindow.Queue.NONE, false);

    assertThat(window.bytes()).isEqualTo(FIRST_BYTES);
  }

  @Test
  void aQueueOnThePathNarrowsIt() {
    carry(true, false, window);

    assertThat(window.bytes()).isEqualTo(FIRST_BYTES * 9 / 10);
    assertThat(window.isCrowded()).isTrue();
  }

  @Test
  void lateAnswersHalveItOnceMostAreLate() {
    for (int i = 0; i < 3; i++) {
      carry(false, true, window);
    }
    assertThat(window.bytes()).isEqualTo(FIRST_BYTES);
    carry(false, true, window);

    assertThat(window.bytes()).isEqualTo(FIRST_BYTES / 2);
  }

  @Test
  void aSiteThatCameLateGetsAsMuchAsOneThatHadTheLinkToItself() {
    FillWindow late = newWindow();
    long linkHoldsBytes = 8_000_000;
    while (window.bytes() < linkHoldsBytes) {
      carry(false, false, window);
    }
    for (int i = 0; i < 100; i++) {
      carry(window.bytes() + late.bytes() > linkHoldsBytes, false, window, late);
    }

    assertThat((double) late.bytes() / window.bytes()).isBetween(0.9, 1.1);
  }

  @Test
  void itBeginsWithOneBaseLayerAndItsIndexUnlessThePathIsKnownToBeWider() {
    FillWindow cold = new FillWindow(new CacheLimits(0, 0, 0, 2_000, 1.25e9), time);
    cold.measured(10_000);
    assertThat(cold.bytes()).isEqualTo(150_000 + 16_416);
    cold.measured(2_000_000);
    assertThat(cold.bytes()).isEqualTo(2_000_000);
  }

  @Test
  void aBaseLayerThatAQueueHoldsForOverASecondShutsIt() {
    long askedAtMs = time.nowMs();
    time.set(1_001_000);
    window.answered(false, 166_000, askedAtMs, FillWindow.Queue.SEEN, true);
    assertThat(window.bytes()).isEqualTo(60_000);
  }

  private FillWindow newWindow() {
    FillWindow made = new FillWindow(new CacheLimits(0, 0, 0, 100, 100e6), time);
    made.measured(FIRST_BYTES);
    return made;
  }

  /** One windowful each, for sites of equal demand. */
  private void carry(boolean queued, boolean late, FillWindow... windows) {
    long askedAtMs = time.nowMs();
    nowUs += 200_000;
    time.set(nowUs);
    for (FillWindow each : windows) {
      each.inFlight(0, each.bytes());
      each.tick(40e6);
      each.answered(
          true,
          each.bytes(),
          askedAtMs,
          queued ? FillWindow.Queue.SEEN : FillWindow.Queue.NONE,
          late);
    }
  }
}
