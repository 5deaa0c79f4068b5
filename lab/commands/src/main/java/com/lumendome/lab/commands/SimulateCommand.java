package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.lab.compare.Repeats;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.SimulatedConditions;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.lab.trials.FailureCounts;
import com.lumendome.lab.trials.Outcomes;
import com.lumendome.lab.trials.Trial;
import com.lumendome.lab.trials.TrialFile;
import com.lumendome.lab.trials.Trials;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen simulate}. */
@Command(
    name = "simulate",
    description =
        "Plays a scenario, or random fault schedules, in virtual time. The same seed gives the same result.")
final class SimulateCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin PolicyOptions policies;
  @Mixin ScenarioOptions variations;

  @Parameters(arity = "0..1", paramLabel = "SCENARIO.yaml")
  @Nullable Path scenarioFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "For the record and report.json.")
  Path out;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description = "Or PREDICTOR+ALLOCATOR, to mix two. Default: ${DEFAULT-VALUE}.")
  String policyName = "lumen";

  @Option(
      names = "--link-scale",
      paramLabel = "F",
      description = "Multiplies site links, but not how many viewers a site admits.")
  double linkScale = 1;

  @Option(
      names = "--packets",
      description =
          "Plays clean paths packet by packet too, as 'run --network packet' does. Slower.")
  boolean packets;

  @Option(
      names = "--cpu-share",
      paramLabel = "F",
      description = "Each edge has the CPU to write only this share of its link.")
  double cpuShare = Double.POSITIVE_INFINITY;

  @Option(
      names = "--cpu-slowdown",
      paramLabel = "F",
      description = "All work costs F times as much at a site that has 'cores'.")
  double cpuSlowdown = 1;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Each edge has N shards, and not as many as its viewers and cores call for.")
  int shards;

  @Option(
      names = "--no-check",
      description = "Keeps no record, so the promises are not judged. Faster.")
  boolean noCheck;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Never changes the result. Default: every core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--random",
      paramLabel = "N",
      description =
          "In place of a scenario: judges N random fault schedules, and keeps those that fail.")
  @Nullable Integer schedules;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Of the first random schedule. Default: ${DEFAULT-VALUE}.")
  long firstSeed = 0;

  @Option(
      names = "--tame",
      description = "Takes only the even seeds, which are judged on deadlines.")
  boolean tame;

  @Option(names = "--mirrored", description = "The schedules' sites start with every base layer.")
  boolean mirrored;

  @Option(
      names = "--schedules",
      arity = "1..*",
      paramLabel = "FILE",
      description = "In place of a scenario: judges these saved schedules.")
  List<Path> scheduleFiles = List.of();

  @Option(
      names = "--draws",
      paramLabel = "K",
      description = "Plays each schedule K times, with other jitter and loss.")
  int draws = 1;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description = "The failures.json of earlier schedules, to compare failures by cause with.")
  @Nullable Path baselineFile;

  @Override
  public Integer call() throws IOException {
    Policy policy = policies.policies().forSimulation(policyName);
    if (Files.exists(out) && !Files.isDirectory(out)) {
      throw new BadInputException("--out " + out + " is not a folder");
    }
    if (Stream.of(scenarioFile != null, schedules != null, !scheduleFiles.isEmpty())
            .filter(it -> it)
            .count()
        != 1) {
      throw new BadInputException("give either a scenario file or --random N, or --schedules");
    }
    if (scenarioFile == null) {
      refuse(
          "with --random or --schedules",
          "--link-scale",
          "--cpu-share",
          "--cpu-slowdown",
          "--shards",
          "--no-check",
          "--packets",
          "--threads",
          "--steering",
          "--seeds",
          "--cluster");
      return explore(policy);
    }
    refuse("with a scenario, which has its own seed", "--seed");
    refuse("with a scenario", "--tame", "--mirrored", "--draws", "--baseline");
    SimulationSettings settings =
        new SimulationSettings(
                policy,
                linkScale,
                threads,
                SimulatedConditions.CALM
                    .withCpuShare(cpuShare)
                    .withCpuSlowdown(cpuSlowdown)
                    .withShards(shards),
                List.of())
            .withPackets(packets);
    return play(variations.read(scenarioFile), settings);
  }

  private void refuse(String why, String... options) {
    for (String option : options) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new BadInputException(option + " cannot be used " + why);
      }
    }
  }

  private int play(List<Scenario> seeds, SimulationSettings settings) throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (Scenario scenario : seeds) {
      Path folder = seeds.size() == 1 ? out : out.resolve("seed-" + scenario.seed());
      Outcome outcome;
      try (Progress progress = new Progress("Simulating")) {
        Simulation simulation = simulation(scenario, settings, progress);
        outcome = noCheck ? measure(simulation, folder) : check(simulation, folder);
      }
      outcomes.add(outcome);
      console()
          .println((seeds.size() == 1 ? "" : "Seed " + scenario.seed() + " of ") + outcome.text());
    }
    if (seeds.size() > 1) {
      console().println("\n" + new Repeats(outcomes.stream().map(Outcome::report).toList()).text());
    }
    if (variations.clusterFile != null) {
      console().println(fit(outcomes));
    }
    return outcomes.stream().anyMatch(Outcome::broken) ? ExitStatus.PROMISE_BROKEN : ExitStatus.OK;
  }

  private static String fit(List<Outcome> outcomes) {
    if (outcomes.stream().anyMatch(Outcome::stalled)) {
      return "The audience does not fit: some viewers stalled, or waited for a place.";
    }
    return outcomes.stream().anyMatch(Outcome::overloaded)
        ? "The audience does not fit: nobody stalled, but sites went past their capacity."
        : "The audience fits: nobody stalled, and no site went past its capacity.";
  }

  private record Outcome(Report report, String verdict, boolean broken) {
    boolean stalled() {
      return Stream.of(report.quality(), report.slowLinkQuality())
          .anyMatch(quality -> quality != null && quality.stallS() > 0);
    }

    boolean overloaded() {
      return Objects.requireNonNullElse(report.overload(), 0L) > 0;
    }

    String text() {
      return report.summary() + "\n" + verdict;
    }
  }

  private static Outcome measure(Simulation simulation, Path folder) throws IOException {
    return new Outcome(simulation.measure(folder), "The promises were not checked.", false);
  }

  private static Outcome check(Simulation simulation, Path folder) throws IOException {
    Simulation.Checked result = simulation.check(folder);
    String verdict = result.verdict().summary().strip();
    List<String> doubleGrants = result.doubleGrants();
    if (!doubleGrants.isEmpty()) {
      verdict += "\nBy the simulator's own clock, one_site was broken: " + doubleGrants.getFirst();
    }
    return new Outcome(
        result.report(), verdict, !result.verdict().held() || !doubleGrants.isEmpty());
  }

  private static Simulation simulation(
      Scenario scenario, SimulationSettings settings, Progress progress) {
    return new Simulation(scenario, settings, new Assets())
        .reportingTo(done -> progress.show(done, scenario.durationUs() / 1_000_000));
  }

  private int explore(Policy policy) throws IOException {
    FailureCounts baseline = baselineFile == null ? null : FailureCounts.read(baselineFile);
    List<Trial> saved = new ArrayList<>();
    for (Path file : scheduleFiles) {
      refuse("with --schedules", "--seed", "--tame");
      saved.add(TrialFile.read(file));
    }
    int count = schedules == null ? saved.size() : schedules;
    IntFunction<Trial> trials =
        schedules == null
            ? saved::get
            : i -> Trial.of(tame ? ((firstSeed + 1) & ~1L) + 2L * i : firstSeed + i);
    Outcomes results;
    try (Progress progress = new Progress("Schedules")) {
      results =
          new Trials(policy, out)
              .run(
                  count,
                  i -> mirrored ? trials.apply(i).mirrored() : trials.apply(i),
                  draws,
                  done -> progress.show(done, (long) count * draws));
    }
    console().println(results.counts().table(baseline));
    console().println(results.summary());
    return results.failures().isEmpty() ? ExitStatus.OK : ExitStatus.PROMISE_BROKEN;
  }

  private PrintWriter console() {
    return spec.commandLine().getOut();
  }
}
