package com.lumendome.lab.trials;

import com.lumendome.check.Tally;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.SimulatedConditions;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.ViewerAction;
import com.lumendome.lab.sim.media.Assets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A small scenario with random faults, all of which follows from its seed.
 *
 * @param wild whether it goes beyond what the promises of timeliness assume
 */
public record Trial(
    Scenario scenario, SimulatedConditions weather, List<ViewerAction> antics, boolean wild) {
  private static final Set<String> TIMELINESS = Set.of("base_deadline", "resume");

  /** In under a minute a viewer is steered away from home at most six times, and back as often. */
  private static final int MOST_MOVES = 12;

  /** Odd seeds give wild trials. */
  public static Trial of(long seed) {
    Trial trial = new TrialMaker(seed).make();
    return new Trial(
        trial.scenario,
        trial
            .weather
            .withOwnerFaults(OwnerFaultMaker.draw(seed, trial.scenario))
            .withMapEdits(MapEditMaker.draw(seed, trial.scenario, trial.wild)),
        trial.antics,
        trial.wild);
  }

  /** The same schedule with other jitter and loss. Draw 0 is its own. */
  Trial drawn(int draw) {
    return with(scenario.seed() + draw, scenario.backend());
  }

  /** The same schedule, in a fleet that has run long enough to hold every base layer. */
  public Trial mirrored() {
    Scenario.Backend own = scenario.backend();
    return with(
        scenario.seed(),
        new Scenario.Backend(
            own.registrarGroups(), own.traceGroups(), own.cache().withMirror(), own.originLink()));
  }

  Trial with(long seed, Scenario.Backend backend) {
    return new Trial(
        TrialMaker.scenario(seed, scenario.sites(), scenario.viewers(), scenario.faults(), backend),
        weather,
        antics,
        wild);
  }

  Simulation simulation(Policy policy, Assets assets) {
    return new Simulation(scenario, new SimulationSettings(policy, 1, 1, weather, antics), assets);
  }

  /** Why a play with objections failed. */
  Set<FailureCause> causes(Map<String, Tally> promises, List<String> objections) {
    Set<FailureCause> causes = EnumSet.noneOf(FailureCause.class);
    for (String objection : objections) {
      String promise = objection.replaceFirst("(?s):.*", "");
      Tally tally = promises.get(promise);
      causes.addAll(
          tally == null ? Set.of(FailureCause.OTHER) : FailureCause.of(promise, tally, scenario));
    }
    return causes;
  }

  boolean isJudgedOn(String promise) {
    return !(wild && TIMELINESS.contains(promise));
  }

  /**
   * The promises that were broken or left undecided. A wild trial's round trips can be longer than
   * the gap between two seats, which no record can decide; there the true times of the grants do,
   * provided that they cover as many grants as the viewers held.
   */
  public List<String> objections(Simulation.Checked result) {
    List<String> objections = new ArrayList<>();
    result
        .verdict()
        .promises()
        .forEach(
            (name, tally) -> {
              boolean oneSite = name.equals("one_site");
              if (oneSite && result.timedGrants() < tally.checked()) {
                objections.add(
                    "one_site: true times cover only %d of %d grants"
                        .formatted(result.timedGrants(), tally.checked()));
              }
              long undecided = wild && oneSite ? 0 : tally.undecided();
              if (isJudgedOn(name) && tally.violations() + undecided > 0) {
                objections.add(name + ": " + tally.examples().getFirst());
              }
            });
    objections.addAll(result.doubleGrants());
    int moves = result.report().steering().mostForOneViewer();
    if (moves > MOST_MOVES) {
      objections.add("steering moved one viewer " + moves + " times");
    }
    return objections;
  }
}
