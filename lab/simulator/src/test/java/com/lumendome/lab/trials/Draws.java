package com.lumendome.lab.trials;

import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Assets;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.SimulationSettings;

/** Plays one schedule of faults with other jitter and loss. Draw 0 is the schedule's own. */
final class Draws {
  private Draws() {}

  static Simulation of(Trial trial, int draw, Scenario.Backend backend, Assets assets) {
    Scenario own = trial.scenario();
    Scenario drawn =
        new Scenario(
            own.name(),
            own.seed() + draw,
            own.durationUs(),
            own.byteScale(),
            own.shows(),
            own.sites(),
            own.viewers(),
            own.faults(),
            backend,
            own.steering(),
            own.headset());
    return new Simulation(
        drawn,
        new SimulationSettings(new LumenPolicy(), 1, 1, trial.weather(), trial.antics()),
        assets);
  }
}
