package com.lumendome.lab.trials;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.sim.Assets;
import com.lumendome.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While one of a site's two machines is paused, the capacity falls and the other restarts. */
class OverbookedLinkTest {
  @Test
  void theMachinesPromiseNoMoreThanTheLinkCarries(@TempDir Path folder) throws IOException {
    Trial trial = Trial.of(2_900_002_027L);
    Simulation drawn = Draws.of(trial, 0, trial.scenario().backend(), new Assets());

    assertThat(trial.objections(drawn.check(folder))).isEmpty();
  }
}
