package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While one of a site's two machines is paused, the capacity falls and the other restarts. */
class OverbookedLinkTest {
  @Test
  void theMachinesPromiseNoMoreThanTheLinkCarries(@TempDir Path folder) throws IOException {
    Trial trial = SavedTrials.named(2_900_002_027L);

    assertThat(trial.objections(SavedTrials.play(trial, 0, folder))).isEmpty();
  }
}
