package com.lumendome.lab.run.meters;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DriftMeterTest {
  @Test
  void aLongRunShowsEachTenthsPictureAndMemory() {
    assertThat(play(600).strip().lines().map(line -> line.strip().replaceAll(" +", " ")))
        .containsExactly(
            "Until minute 1 2 3 4 5 6 7 8 9 10",
            "mean_db 40.00 39.00 38.00 37.00 36.00 35.00 34.00 33.00 32.00 31.00",
            "s1, MB 60 120 - 240 300 360 420 480 540 600");
  }

  @Test
  void aShortOneShowsNothing() {
    assertThat(play(599)).isEmpty();
  }

  /** The picture loses 1 dB a minute, and a site that is once down gains 1 MB a second. */
  private static String play(int seconds) {
    DriftMeter drift = new DriftMeter(seconds * 1_000_000L);
    for (long second = 1; second <= seconds; second++) {
      if (drift.isDue(second * 1_000_000)) {
        drift.sample(Map.of("s1", Optional.of(second).filter(it -> it != 180)));
      }
    }
    List<Timeline.Point> timeline =
        IntStream.range(0, seconds)
            .mapToObj(it -> new Timeline.Point(it, 40 - Math.floor(it / 60.0), 0, 0))
            .toList();
    return drift.summary(timeline);
  }
}
