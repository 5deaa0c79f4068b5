package com.lumendome.edge.site.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class FetchShareTest {
  private static final long TICK_US = 12_500;
  private static final double BASE = 0.25;

  private final FetchShare fetches = new FetchShare();

  @Test
  void aPauseCostsASiteWithAnIdleLinkLittle() {
    pass(2_000, 5, 0.4);
    pass(300, 300, 0.4);

    assertThat(fetches.share()).isCloseTo(0.85, within(0.01));
    pass(800, 5, 0.4);
    assertThat(fetches.share()).isOne();
  }

  @Test
  void aQueueThatLastsBringsItDownToWhatIsSent() {
    pass(3_000, 5, 0.6);
    pass(375, 50, 0.6);

    assertThat(fetches.share()).isCloseTo(0.66, within(0.01));
  }

  @Test
  void itLeavesTheBaseLayerAndSomeSharpTiles() {
    pass(5_000, 500, 0);

    assertThat(fetches.share()).isCloseTo(BASE + 0.05, within(1e-9));
  }

  private void pass(long ms, long lateMs, double sentShare) {
    fetches.fetchesBehind(lateMs * 1_000, BASE);
    for (long atUs = 0; atUs < ms * 1_000; atUs += TICK_US) {
      fetches.tick(TICK_US, sentShare);
    }
  }
}
