package com.lumendome.cli;

import com.lumendome.lab.run.RunPlan;
import com.lumendome.lab.sim.Settings;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What to play on real processes, and where to write. */
final class RunOptions {
  @Parameters(paramLabel = "SCENARIO.yaml", description = "The scenario to play.")
  Path scenario;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The run's folder.")
  Path out;

  @Option(names = "--policy", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String policy = "lumen";

  @Mixin PolicyOptions policies;

  @Option(
      names = "--link-scale",
      paramLabel = "F",
      description = "Multiplies site links, but not the number of viewers that a site admits.")
  double linkScale = 1;

  @Option(names = "--plain", description = "No TLS on any connection. For benchmarks.")
  boolean plain;

  RunPlan plan(double slowdown) {
    Settings.checkLinkScale(linkScale);
    return new RunPlan(scenario, policy, policies.jars, linkScale, plain, slowdown);
  }
}
