package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadTimesTest {
  private final ReadTimes times = new ReadTimes();
  private long nowUs;

  @Test
  void aDiskIsQuickThoughEveryFourthReadLosesItsCore() {
    IntStream.range(0, 100).forEach(i -> read(i % 4 == 0 ? 60_000 : 100));
    assertThat(times.areQuick(nowUs)).isTrue();

    IntStream.range(0, 12).forEach(_ -> read(6_000));
    assertThat(times.areQuick(nowUs)).isFalse();
  }

  @Test
  void oneReadThatHangsIsEnough() {
    times.begin(0);

    assertThat(times.areQuick(99_000)).isTrue();
    assertThat(times.areQuick(101_000)).isFalse();
  }

  private void read(long takesUs) {
    times.begin(nowUs);
    nowUs += takesUs;
    times.end(nowUs);
  }
}
