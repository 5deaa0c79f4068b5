package com.lumendome.edge.site.link;

import static com.lumendome.edge.site.link.LinkBudget.TICK_US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinkBudgetTest {
  @Test
  void aShardCannotSpendWhatAPausedOneHolds() {
    LinkBudget budget = new LinkBudget(1e6, new TickLength(10));
    LinkSlice running = budget.addSlice();
    LinkSlice paused = budget.addSlice();
    budget.open(0, 0);
    budget.fill(1e6);
    long bytes = budget.left();
    budget.divide(new long[] {1_000, bytes - 1_000});

    running.spendOnGrant(1_000);

    assertThatThrownBy(() -> running.spendOnBase(1)).hasMessageContaining("overbooked");
    assertThat(paused.left()).isEqualTo(bytes - 1_000);
    budget.reunite();
    assertThat(running.left()).isEqualTo(bytes - 1_000);
  }

  @Test
  void aSiteWhoseTicksAreOftenLateLosesNoneOfItsLink() {
    LinkBudget budget = new LinkBudget(1e9, new TickLength(10));
    SplittableRandom random = new SplittableRandom(1);
    for (int tick = 0; tick < 400; tick++) {
      long lateUs = random.nextLong(10_000);

      assertThat(budget.open(tick * TICK_US, tick * TICK_US + lateUs)).isTrue();

      budget.lead.tickTook(lateUs + 8_000);
      if (tick > 20) {
        assertThat(budget.lostUs()).isZero();
      }
    }
  }

  @Test
  void theWholeLinkIsBookedAgainSoonAfterAnyTwoLateCalls() {
    for (long firstLateUs = 0; firstLateUs < TICK_US; firstLateUs += 500) {
      for (long secondLateUs = 0; secondLateUs < TICK_US; secondLateUs += 500) {
        LinkBudget budget = new LinkBudget(1e9, new TickLength(10));
        budget.open(0, 0);
        budget.open(0, TICK_US + firstLateUs);
        budget.open(0, 2 * TICK_US + secondLateUs);
        for (int tick = 3; tick < 7; tick++) {
          budget.open(0, tick * TICK_US);
        }

        assertThat(budget.open(0, 7 * TICK_US)).isTrue();
        assertThat(budget.untilUs() - budget.fromUs())
            .as("after calls %d and %d us late", firstLateUs, secondLateUs)
            .isEqualTo(TICK_US);
      }
    }
  }
}
