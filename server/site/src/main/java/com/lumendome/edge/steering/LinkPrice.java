package com.lumendome.edge.steering;

import com.lumendome.routing.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * The price at which a site would clear if each viewer had its show's base rate to spend: a viewer
 * gets that rate divided by the price, or all that it can use. Unlike the auction's, this price
 * means the same at every site and under any policy, follows a join at once, and ignores fireworks.
 *
 * <p>As viewers come and go, the price holds back more or fewer of the others. Each way of dividing
 * them gives a line that lies on or above the true price, so the lowest of a few is close to it.
 *
 * @param lines the first is exact for the present viewers
 */
record LinkPrice(List<Line> lines) {
  static final double AMPLE = Router.AMPLE_PRICE;

  /** Each pass finds the viewers that the last price left with enough. It settles in about four. */
  private static final int MAX_PASSES = 8;

  /** The other lines are exact at these multiples of the price, or of the ample one. */
  private static final double[] OTHER_PRICES = {0.7, 1.4, 3};

  static final int MAX_LINES = 1 + OTHER_PRICES.length;

  /**
   * One division of the viewers.
   *
   * @param budgets the base rates of those that the price holds back
   * @param supply the bytes a second that the others leave to them
   */
  record Line(double budgets, double supply) {
    double with(double budget) {
      return Math.max(0, budgets + budget) / supply;
    }
  }

  LinkPrice(double budgets, double supply) {
    this(List.of(new Line(budgets, supply)));
  }

  /** What some viewers have to spend, and can use. */
  static final class Rates {
    private final double[] bases;
    private final double[] usables;

    Rates(List<Steerable> viewers) {
      bases = new double[viewers.size()];
      usables = new double[viewers.size()];
      for (int i = 0; i < bases.length; i++) {
        bases[i] = viewers.get(i).baseRate();
        usables[i] = viewers.get(i).usableRate();
      }
    }
  }

  /** Prices a site that can send {@code rate} bytes a second. */
  static LinkPrice of(List<Rates> viewers, double rate) {
    Line exact = at(Double.POSITIVE_INFINITY, viewers, rate);
    for (int pass = 0; pass < MAX_PASSES && exact.budgets > 0; pass++) {
      Line next = at(exact.with(0), viewers, rate);
      if (next.budgets == exact.budgets) {
        break;
      }
      exact = next;
    }
    List<Line> lines = new ArrayList<>(List.of(exact));
    for (double multiple : OTHER_PRICES) {
      lines.add(at(multiple * Math.max(AMPLE, exact.with(0)), viewers, rate));
    }
    // A line with no supply left says nothing: it would be 0 once its few viewers had gone.
    return new LinkPrice(
        lines.stream().filter(line -> line.supply > 1 || line.equals(lines.getFirst())).toList());
  }

  private static Line at(double price, List<Rates> viewers, double rate) {
    double budgets = 0;
    double supply = rate;
    for (Rates some : viewers) {
      for (int i = 0; i < some.bases.length; i++) {
        if (some.usables[i] <= some.bases[i] / price) {
          supply -= some.usables[i];
        } else {
          budgets += some.bases[i];
        }
      }
    }
    return new Line(budgets, Math.max(1, supply));
  }

  double value() {
    return valueWith(0);
  }

  /** The price after viewers with this budget have come or, if it is negative, gone. */
  double valueWith(double budget) {
    double lowest = Double.POSITIVE_INFINITY;
    for (Line line : lines) {
      lowest = Math.min(lowest, line.with(budget));
    }
    return lowest;
  }

  LinkPrice with(double budget) {
    return new LinkPrice(
        lines.stream().map(it -> new Line(Math.max(0, it.budgets + budget), it.supply)).toList());
  }
}
