package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FillWatchTest {
  @Test
  void backgroundCopiesUseTheLinkButAreNoMissesAndARestartBeginsAnew() {
    FillWatch watch = new FillWatch();
    watch.update(alone(9_000, 0, 0, 9_000), false, 0);
    watch.update(alone(10_000, 800, 400, 9_400), false, 2_000);
    assertThat(watch.rates()).isEqualTo(new FillWatch.Rates(500.0, 200.0, 0.75));
    watch.update(alone(10, 0, 0, 10), true, 2_500);
    assertThat(watch.rates()).isNull();
  }

  private static FillWatch.Totals alone(long fetched, long background, long toSites, long sent) {
    return new FillWatch.Totals(
        fetched, background, toSites, sent, new FillWatch.LinkBytes(fetched, toSites));
  }
}
