package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A viewer joins two machines that are each paused for three quarters of the time. */
class FlappingSitesTest {
  /** About one in twelve fails, and the test ends at the first. */
  private static final int DRAWS = 48;

  @Test
  @KnownBug(journal = "storm-stalls-in-mid-play", failsWith = "base_deadline: broken")
  void theViewerFindsASoundSiteBeforeItStalls(@TempDir Path folder) throws IOException {
    Trial trial = SavedTrials.named(3_400_001_638L);
    for (int draw = 0; draw < DRAWS; draw++) {
      assertThat(trial.objections(SavedTrials.play(trial, draw, folder)))
          .as("draw %d", draw)
          .isEmpty();
    }
  }
}
