package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static ExperienceSums stalls(long count) {
    return new ExperienceSums(0, 0, 0, count, 0, 0, 0, 0, 0);
  }
}
