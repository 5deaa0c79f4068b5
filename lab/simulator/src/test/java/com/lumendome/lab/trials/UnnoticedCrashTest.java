package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site crashes just after it has welcomed a viewer who is moving to it. */
class UnnoticedCrashTest {
  /** Few of them fail, and the test ends at the first. */
  private static final int DRAWS = 260;

  /** One that fails at present. About one in a hundred does, and any change of timing moves it. */
  private static final int FIRST_DRAW = 126;

  @Test
  @KnownBug(journal = "unnoticed-crash-resumes-late", failsWith = "resume: broken")
  void theViewerGetsItsNextBaseLayerInTime(@TempDir Path folder) throws IOException {
    for (int turn = 0; turn < DRAWS; turn++) {
      int draw = (FIRST_DRAW + turn) % DRAWS;
      for (long seed : List.of(3_100_000_358L, 3_100_001_454L)) {
        Trial trial = SavedTrials.named(seed).mirrored();
        assertThat(trial.objections(SavedTrials.play(trial, draw, folder)))
            .as("schedule %d, draw %d", seed, draw)
            .isEmpty();
      }
    }
  }
}
