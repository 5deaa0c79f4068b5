package com.lumendome.lab.trials;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.media.Assets;
import java.io.IOException;
import java.nio.file.Path;

/** The schedules in {@code scenarios/schedules}, each named for the seed that first drew it. */
final class SavedTrials {

  private static final Assets ASSETS = new Assets();

  private SavedTrials() {}

  static Trial named(long seed) throws IOException {
    return TrialFile.read(Path.of("../../scenarios/schedules", seed + ".json"));
  }

  static Simulation.Checked play(Trial trial, int draw, Path record) throws IOException {
    return trial.drawn(draw).simulation(new LumenPolicy(), ASSETS).check(record);
  }
}
