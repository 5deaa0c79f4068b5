package com.lumendome.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditTest {
  private static final int CHEAP = 8;
  private static final int DEAR = CHEAP + 3 * Price.STEPS_PER_OCTAVE;

  private final Credit credit = new Credit();
  private final FakeSite site = new FakeSite(0);
  private final List<Book> books =
      IntStream.range(0, 10)
          .mapToObj(i -> new Book(site.join("v" + i, _ -> new float[72]), credit.open("v" + i)))
          .toList();
  private final Credit.Account spender = books.getFirst().account;

  @Test
  void aDebtStandsWhileThePriceDoes() {
    round(CHEAP, 1_000, 0);
    round(CHEAP, 122, 100);
    assertThat(spender.boostSteps()).isEqualTo(-6 * Price.STEPS_PER_OCTAVE);
  }

  /** The two debts, of 9.046 and 9.071 shares, lie on either side of half a step. */
  @ParameterizedTest
  @CsvSource({"128, -48", "131, -49"})
  void aDebtCostsTheNearestStep(int spenderBytes, int steps) {
    round(CHEAP, 1_000, 0);
    round(CHEAP, spenderBytes, 100);
    assertThat(spender.boostSteps()).isEqualTo(steps);
  }

  @ParameterizedTest
  @CsvSource({"110, false", "120, true"})
  void aTenthOverAFairShareIsFreeForEver(int spenderBytes, boolean discounted) {
    for (int second = 0; second < 600; second++) {
      round(CHEAP, spenderBytes, 100);
    }
    assertThat(spender.boostSteps() < 0).isEqualTo(discounted);
  }

  @Test
  void aDebtFromAnEmptySiteShrinksWhenTheSiteFills() {
    round(CHEAP, 1_000, 0);
    round(DEAR, 100, 100);
    assertThat(spender.boostSteps()).isZero();
  }

  @Test
  void nothingIsOwedAndDebtsAreRepaidWhileTheLinkIsFree() {
    round(CHEAP, 1_000, 0);
    for (int second = 0; second < 6; second++) {
      round(0, 1_000, 0);
    }
    assertThat(spender.boostSteps()).isZero();
  }

  @Test
  void whatWasBoughtIsSettledThoughTheViewerIsAwayWhenTheRoundEnds() {
    for (int round = 0; round < 10; round++) {
      spender.pay(1_000, DEAR);
      credit.open("dodger").pay(9_000, DEAR);
      settle(DEAR);
    }
    assertThat(credit.open("dodger").boostSteps()).isLessThan(-4 * Price.STEPS_PER_OCTAVE);
    assertThat(spender.boostSteps()).isZero();
  }

  private void round(int price, int spenderBytes, int othersBytes) {
    for (Book book : books) {
      book.account.bids();
      book.account.pay(book.equals(books.getFirst()) ? spenderBytes : othersBytes, price);
    }
    settle(price);
  }

  private void settle(int price) {
    credit.settle(List.of(new ArrayList<>(books)), price, (_, work) -> work.accept(0));
  }
}
