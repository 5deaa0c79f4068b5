package com.lumendome.player.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.Draws;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialBudgetTest {
  private final DialBudget budget = new DialBudget(new Draws(new Random(1)));

  @Test
  void fiveSitesMayBeDialedAtOnceAndNoSixth() {
    for (int dial = 0; dial < 5; dial++) {
      assertThat(budget.allows(false, 0)).isTrue();
      budget.spend(false, 0);
    }

    assertThat(budget.allows(false, 799_999)).isFalse();
    assertThat(budget.allows(false, 1_200_000)).isTrue();
  }

  @Test
  void aSiteThatDoesNotAnswerLeavesADialForAnother() {
    budget.spend(true, 0);

    assertThat(budget.allows(false, 0)).isTrue();
    assertThat(budget.allows(true, 2_799_999)).isFalse();
    assertThat(budget.allows(true, 3_200_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 108", "true, 32, 35"})
  void aPlayerThatDialsWheneverItMayIsBounded(boolean burdened, int least, int most) {
    int dials = 0;
    for (long nowUs = 0; nowUs < 100_000_000; nowUs += 1_000) {
      if (budget.allows(burdened, nowUs)) {
        budget.spend(burdened, nowUs);
        dials++;
      }
    }

    assertThat(dials).isBetween(least, most);
  }

  /** The bound that the protocol's manual states. */
  @Test
  void theShortestWaitsAllowFiveDialsThenOneIn800MsAndOneOnLoan() {
    DialBudget luckiest =
        new DialBudget(
            new Draws(
                new Random() {
                  @Override
                  public long nextLong(long least, long bound) {
                    return least;
                  }
                }));
    int dials = 0;
    for (long nowUs = 0; nowUs <= 100_000_000; nowUs += 1_000) {
      for (; luckiest.allows(false, nowUs) || luckiest.lends(nowUs); dials++) {
        luckiest.spend(false, nowUs);
      }
    }

    assertThat(dials).isEqualTo(5 + 100_000 / 800 + 1);
  }

  @Test
  void aCrowdThatHasDialedTogetherDoesNotDialAgainTogether() {
    Random seeds = new Random(2);
    long ready =
        LongStream.range(0, 1_000)
            .filter(
                _ -> {
                  DialBudget own = new DialBudget(new Draws(new Random(seeds.nextLong())));
                  own.spend(true, 0);
                  return own.allows(true, 3_000_000);
                })
            .count();

    assertThat(ready).isBetween(450L, 550L);
  }
}
