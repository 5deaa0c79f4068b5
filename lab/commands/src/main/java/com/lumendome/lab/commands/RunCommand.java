package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.run.JudgedRun;
import com.lumendome.lab.run.NetworkMode;
import com.lumendome.lab.run.RunPlan;
import com.lumendome.lab.run.Runner;
import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.os.SlowClock;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = "Plays a scenario on real processes and sockets, and reports on it.")
final class RunCommand implements Callable<Integer> {
  @Mixin RunOptions options;

  @Option(
      names = "--network",
      paramLabel = "kernel|far|packet|loopback",
      description = {
        "kernel: namespaces and tc; the default where that is allowed.",
        "far: the same, and TCP feels each viewer's round trip and rate.",
        "packet: TCP feels loss too, for sites of up to about 1 Gbps.",
        "loopback: needs no rights, and shapes in user space."
      })
  @Nullable NetworkMode network;

  @Option(
      names = "--upgrade-from",
      paramLabel = "OLD.jar",
      description = "Nodes begin on that earlier build, and a restart brings this one.")
  @Nullable Path earlierJar;

  @Option(
      names = "--replay-bids",
      description =
          "The crowd sends bids from a simulation, and its players run only afterwards. It takes"
              + " less CPU, but cannot follow a fault.")
  boolean replayBids;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (OwnNamespace.entered()) {
      return run(Objects.requireNonNullElse(network, NetworkMode.KERNEL));
    }
    if (network == NetworkMode.LOOPBACK) {
      return run(NetworkMode.LOOPBACK);
    }
    Optional<String> obstacle = OwnNamespace.obstacle();
    if (obstacle.isEmpty()) {
      return OwnNamespace.enterWith(
          new SlowClock(options.plan().slowdown(), Instant.now()).launcher(),
          spec.root().commandLine().getParseResult().originalArgs());
    }
    String cause = "this machine allows no kernel network (" + obstacle.get() + ")";
    if (network != null) {
      throw new BadInputException(cause + "; see docs/tasks/running.md, or use --network loopback");
    }
    spec.commandLine().getErr().println("Using loopback, since " + cause + ".");
    return run(NetworkMode.LOOPBACK);
  }

  private int run(NetworkMode mode) throws IOException, InterruptedException {
    RunPlan plan = options.plan();
    try (RunProgress progress = new RunProgress(spec.commandLine().getErr())) {
      Runner runner = new Runner(plan, mode, options.out, progress);
      if (earlierJar != null) {
        runner.upgradeFrom(earlierJar);
      }
      if (replayBids) {
        runner.replayBids(this::tapeBids);
      }
      return print(runner.run(), spec);
    }
  }

  /** On the whole link, since a viewer that stalled would bid for other times. */
  private void tapeBids(Scenario scenario, Path file) throws IOException {
    Policy policy = options.policies.policies().forRun(options.policy);
    int threads = Runtime.getRuntime().availableProcessors();
    SimulationSettings settings =
        new SimulationSettings(policy, Math.max(1, options.linkScale), threads);
    new Simulation(scenario, settings, new Assets()).tapeBids(file);
  }

  static int print(JudgedRun outcome, CommandSpec spec) {
    spec.commandLine().getOut().println();
    spec.commandLine().getOut().println(outcome.summary().stripTrailing());
    return CheckCommand.status(outcome.verdict(), ExitStatus.FAILED);
  }
}
