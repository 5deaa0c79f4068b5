package com.lumendome.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShowingTallyTest {
  @Test
  void countsTheLargestGroupThatNeverLeftOneWindowOfATenthOfASecond() {
    ShowingTally tally = new ShowingTally();
    tally.watched(-300_000, -290_000);
    tally.watched(-250_000, -200_000);
    tally.watched(-300_000, -200_000);
    tally.watched(-210_000, -199_999);
    tally.watched(-900_000, -250_000);

    assertThat(tally.figures()).isEqualTo(new ShowingTally.Figures(5, 0.6));
  }
}
