package com.lumendome.edge.site.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class SiteMeterTest {
  @Test
  void aSliceThatShrinksIsAveragedOverTheSameSecondAsWhatIsBooked() {
    LinkBudget budget = new LinkBudget(4e6, new TickLength(10));
    SiteMeter meter = new SiteMeter(budget.length);
    for (long nowUs = 0; nowUs < 2_000_000; nowUs += LinkBudget.TICK_US) {
      budget.open(0, nowUs);
      budget.fill(nowUs < 1_500_000 ? 3e6 : 1e6);
      meter.record(budget);
    }
    assertThat(meter.linkRate()).isCloseTo(2e6 * LinkBudget.PAYLOAD_SHARE, withinPercentage(0.1));
  }
}
