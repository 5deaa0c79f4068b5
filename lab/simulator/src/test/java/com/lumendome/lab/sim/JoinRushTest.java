package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JoinRushTest {
  @Test
  void aQueueAtTheOriginsCountsAgainstTheViewersStart() {
    assertThat(stalledS(100)).isZero();
    assertThat(stalledS(1_000_000)).isGreaterThan(1);
  }

  private static double stalledS(int ticketUs) {
    return new Story(12)
        .viewers(10, "A")
        .sellingIn(ticketUs)
        .simulation()
        .measure()
        .quality()
        .stallS();
  }
}
