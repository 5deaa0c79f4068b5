package com.lumendome.edge.site.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {10, 2_000})
  void aSiteWhoseTicksAreOftenLateLosesNoneOfItsLink(int capacity) {
    TickLength length = new TickLength(capacity);
    long tickUs = length.us();
    LinkBudget budget = new LinkBudget(1e9, length);
    SplittableRandom random = new SplittableRandom(1);
    for (int tick = 0; tick < 400; tick++) {
      long lateUs = random.nextLong(10_000);
      if (!budget.open(tick * tickUs, tick * tickUs + lateUs)) {
        // A short tick that began so late has taken this one in.
        assertThat(tickUs).isLessThan(LinkBudget.TICK_US);
        assertThat(budget.untilUs()).isGreaterThan(tick * tickUs + lateUs);
        continue;
      }

      budget.lead.tickTook(lateUs + 8_000);
      if (tick > 20) {
        assertThat(budget.lostUs()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2_000})
  void theWholeLinkIsBookedAgainSoonAfterAnyTwoLateCalls(int capacity) {
    TickLength length = new TickLength(capacity);
    long tickUs = length.us();
    for (long firstLateUs = 0; firstLateUs < tickUs; firstLateUs += 500) {
      for (long secondLateUs = 0; secondLateUs < tickUs; secondLateUs += 500) {
        LinkBudget budget = new LinkBudget(1e9, length);
        budget.open(0, 0);
        budget.open(0, tickUs + firstLateUs);
        budget.open(0, 2 * tickUs + secondLateUs);
        for (int tick = 3; tick < 7; tick++) {
          budget.open(0, tick * tickUs);
        }

        assertThat(budget.open(0, 7 * tickUs)).isTrue();
        assertThat(budget.untilUs() - budget.fromUs())
            .as("after calls %d and %d us late", firstLateUs, secondLateUs)
            .isEqualTo(tickUs);
      }
    }
  }
}
