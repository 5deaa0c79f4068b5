package com.lumendome.player;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DialBudgetTest {
  @Test
  void aSecondOfGoodServiceRestoresASpentBudget() {
    DialBudget budget = new DialBudget();
    for (int dial = 0; dial < 3; dial++) {
      budget.spend(0);
    }
    budget.observe(false, 500_000);

    budget.observe(true, 1_499_999);
    assertThat(budget.allows(3, 1_499_999)).isFalse();
    budget.observe(true, 1_500_000);
    budget.spend(1_500_000);
    budget.spend(1_500_000);
    assertThat(budget.allows(3, 1_500_000)).isTrue();
  }
}
