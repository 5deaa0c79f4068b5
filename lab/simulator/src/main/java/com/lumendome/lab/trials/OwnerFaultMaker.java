package com.lumendome.lab.trials;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.OwnerFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the faults of owners, from a stream of its own so that a seed keeps its other faults. */
final class OwnerFaultMaker {
  private OwnerFaultMaker() {}

  /** In half of the trials, any number of sites fail at once: no promise may depend on an owner. */
  static List<OwnerFault> draw(long seed, Scenario scenario) {
    SplittableRandom random = new SplittableRandom(seed ^ "owners".hashCode());
    List<OwnerFault.Kind> kinds = List.of(OwnerFault.Kind.values());
    List<OwnerFault> faults = new ArrayList<>();
    for (int left = random.nextBoolean() ? random.nextInt(1, 7) : 0; left > 0; left--) {
      faults.add(
          new OwnerFault(
              kinds.get(random.nextInt(kinds.size())),
              scenario.sites().get(random.nextInt(scenario.sites().size())).id(),
              random.nextLong(scenario.durationUs()),
              random.nextLong(1, scenario.durationUs())));
    }
    return faults;
  }
}
