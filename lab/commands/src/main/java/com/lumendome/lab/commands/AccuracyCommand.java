package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.lab.compare.Accuracy;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.scenario.TraceReview;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen accuracy}. */
@Command(
    name = "accuracy",
    description = "Scores policies' predictors on a scenario's traces, with no site or link.")
final class AccuracyCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin PolicyOptions policyOptions;

  @Parameters(paramLabel = "SCENARIO.yaml")
  Path scenarioFile;

  @Option(
      names = {"--policy", "--policies"},
      split = ",",
      paramLabel = "NAME",
      defaultValue = "lumen",
      description = "May be repeated. Default: ${DEFAULT-VALUE}.")
  List<String> names;

  @Override
  public Integer call() {
    List<Policy> policies = policyOptions.named(names);
    Accuracy accuracy = new Accuracy(TraceReview.checked(ScenarioReader.read(scenarioFile)));
    spec.commandLine().getOut().println(accuracy.text(policies));
    return ExitStatus.OK;
  }
}
