package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two narrow origins is gone, and then sites are cut off. */
class SecondFaultTest {
  /** About one in eight of the first schedule's fails, and the test ends there. */
  private static final int DRAWS = 64;

  @ParameterizedTest
  @ValueSource(longs = {140_005_790, 510_000_154, 1_082})
  @KnownBug(journal = "second-fault-behind-narrow-origins", failsWith = "base_deadline: broken")
  void nobodyStalls(long seed, @TempDir Path folder) throws IOException {
    play(SavedTrials.named(seed), DRAWS, folder);
  }

  /** More draws are in journal/base-mirror.md. */
  @ParameterizedTest
  @ValueSource(longs = {140_005_790, 510_000_154, 1_082})
  void nobodyStallsOnceTheShowsAreMirrored(long seed, @TempDir Path folder) throws IOException {
    play(SavedTrials.named(seed).mirrored(), 8, folder);
  }

  private static void play(Trial trial, int draws, Path folder) throws IOException {

    for (int draw = 0; draw < draws; draw++) {

      assertThat(trial.objections(SavedTrials.play(trial, draw, folder)))
          .as("draw %d", draw)
          .isEmpty();
    }
  }
}
