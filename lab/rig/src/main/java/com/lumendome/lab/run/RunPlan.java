package com.lumendome.lab.run;

import com.lumendome.config.SteeringMode;
import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.run.disk.ThrottledDisk;
import com.lumendome.lab.run.shows.WarmDisks;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.scenario.TraceReview;
import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scenario, and the choices with which it is played.
 *
 * @param policyJars hold policies from outside the project
 * @param plain whether connections go without TLS
 * @param steering null for the scenario's own
 * @param slowdown how many seconds each of the run's seconds takes
 */
public record RunPlan(
    Path scenarioFile,
    String policy,
    List<Path> policyJars,
    double linkScale,
    boolean plain,
    double slowdown,
    @Nullable SteeringMode steering) {

  /** Reads the scenario, and refuses anything wrong with it, its trace files or the policy. */
  Scenario checkedScenario() {
    new Policies(policyJars).forRun(policy);
    Scenario scenario = TraceReview.checked(ScenarioReader.read(scenarioFile)).steered(steering);
    ThrottledDisk.refuseIfLeftOut(scenario.faults());
    if (scenario.backend().cache().kept()) {
      throw new BadInputException("'cache.kept' is only simulated");
    }
    if (scenario.backend().cache().mirrored() && !WarmDisks.areNeededFor(scenario)) {
      throw new BadInputException(
          "in a real run 'cache.mirrored' needs 'warm' and a pooled catalogue; otherwise sites mirror by themselves from their second minute on");
    }
    return scenario;
  }

  RunFacts facts(
      Scenario scenario,
      String network,
      List<Fault> faults,
      Map<String, RunFacts.Site> sites,
      @Nullable OriginLoad origins) {
    return new RunFacts(
        scenario, "run", policy, network, linkScale, slowdown, faults, sites, origins);
  }

  /**
   * Whether the clocks are so slow that viewers notice neither cold code nor a collector's pauses.
   */
  boolean isLeisurely() {
    return slowdown >= 3;
  }

  /** How an edge or a crowd is told the policy. */
  List<String> policyOptions() {
    List<String> options = new ArrayList<>(List.of("--policy=" + policy));
    policyJars.forEach(jar -> options.add("--policy-jar=" + jar.toAbsolutePath()));
    return options;
  }
}
