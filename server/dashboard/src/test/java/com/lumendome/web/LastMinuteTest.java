package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LastMinuteTest {
  @Test
  void stallsOutliveASitesCrashAndLastAMinute() {
    LastMinute site = new LastMinute();
    site.update(stalls(100), false, 0);
    site.update(stalls(103), false, 1_000);
    site.update(null, false, 2_000);
    site.update(stalls(2), true, 5_000);
    assertThat(site.total().stalls()).isEqualTo(5);
    site.update(stalls(2), false, 61_000);
    assertThat(site.total().stalls()).isEqualTo(2);
  }

  @Test
  void whatALongSilenceHasAddedIsNotTakenForNew() {
    LastMinute site = new LastMinute();
    site.update(stalls(0), false, 0);
    site.update(stalls(1), false, 90_000);
    assertThat(site.total().stalls()).isZero();
    site.update(stalls(3), false, 90_500);
    assertThat(site.total().stalls()).isEqualTo(2);
  }

  private static ExperienceSums stalls(long count) {
    return new ExperienceSums(0, 0, 0, count, 0, 0, 0, 0, 0, Map.of());
  }
}
