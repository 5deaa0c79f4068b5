package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.sim.Assets;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of two narrow origins is gone, and then sites are cut off. */
class SecondFaultTest {
  /** Most draws fail, and the test ends at the first. */
  private static final int DRAWS = 16;

  @Test
  @KnownBug(journal = "second-fault-behind-narrow-origins", failsWith = "base_deadline: broken")
  void nobodyStalls(@TempDir Path folder) throws IOException {
    Trial trial = Trial.of(140_005_790);
    Assets assets = new Assets();

    for (int draw = 0; draw < DRAWS; draw++) {
      Simulation drawn = Draws.of(trial, draw, trial.scenario().backend(), assets);
      assertThat(trial.objections(drawn.check(folder))).as("draw %d", draw).isEmpty();
    }
  }
}
