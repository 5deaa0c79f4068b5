package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which one of a viewer's two sites crashes while the other is busy. */
class SecondSourceTest {
  @ParameterizedTest
  @ValueSource(longs = {138, 9_100_152})
  void theBusySiteServesTheViewerWithinThreeSeconds(long seed, @TempDir Path folder)
      throws IOException {
    Trial trial = SavedTrials.named(seed);

    assertThat(trial.objections(SavedTrials.play(trial, 0, folder))).isEmpty();
  }
}
