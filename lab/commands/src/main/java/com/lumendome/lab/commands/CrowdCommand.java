package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdLines;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "crowd",
    description = "Plays a scenario's viewers, or a part of them, against a running cluster.")
final class CrowdCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SCENARIO.yaml", description = "Its faults are not applied.")
  Path scenarioFile;

  @Option(names = "--cluster", required = true, paramLabel = "CLUSTER.yaml")
  Path cluster;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Gets the viewers' record and scores.")
  Path out;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      description = "Plays every Nth viewer, from the Kth. Default: all.")
  String part = "1/1";

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "SITE",
      description = "Plays only the viewers whose home is one of these. Default: all.")
  List<String> homes = new ArrayList<>();

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "When the run starts, such as 2030-01-31T20:00:00Z; '-' reads that from standard input"
              + " once the crowd is ready. Default: at once.")
  @Nullable String startAt;

  @Option(names = "--threads", paramLabel = "N", description = "Default: to suit the machine.")
  @Nullable Integer threads;

  @Option(names = "--policy", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String policy = "lumen";

  @Option(names = "--packet-network", hidden = true)
  boolean packetNetwork;

  @Option(names = "--bids", hidden = true)
  @Nullable Path bids;

  @Mixin PolicyOptions policies;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = chosenViewers(ScenarioReader.read(scenarioFile));
    if (!packetNetwork) {
      scenario.refuseLinkConditions("a crowd on its own");
    }
    Crowd.Part own = Crowd.Part.parse(part);
    int loops =
        Objects.requireNonNullElse(
            threads, Crowd.threadsFor(scenario, own, 1, packetNetwork, bids != null));
    if (loops < 1 || loops > 256) {
      throw new BadInputException("--threads is from 1 to 256, not " + loops);
    }
    ClusterFile nodes = ClusterFile.read(cluster);
    Policy chosen = policies.policies().forRun(policy);
    Crowd crowd = new Crowd(scenario, nodes, chosen, own);
    crowd.follow(cluster);
    if (packetNetwork) {
      crowd.usePacketNetwork();
    }
    if (bids != null) {
      crowd.replay(bids);
    }
    CrowdRehearsal.play(scenario, nodes, CrowdRehearsal.siteFor(homes), chosen, own, loops, out);
    PrintWriter lines = spec.commandLine().getOut();
    lines.println(CrowdLines.READY);
    crowd.play(start(scenario), loops, out, progress -> lines.println(CrowdLines.format(progress)));
    return ExitStatus.OK;
  }

  private Scenario chosenViewers(Scenario all) {
    for (String home : homes) {
      if (all.viewers().stream().noneMatch(viewer -> viewer.site().equals(home))) {
        throw new BadInputException("the scenario has no viewer whose home is '" + home + "'");
      }
    }
    return homes.isEmpty() ? all : all.homeAt(homes);
  }

  private Instant start(Scenario scenario) {
    if (startAt == null) {
      return Instant.now().plusMillis(500).plus(Crowd.timeToBook(scenario));
    }
    Instant start = time(startAt.equals("-") ? String.valueOf(IO.readln()) : startAt);
    if (start.isBefore(Instant.now())) {
      throw new BadInputException("the start, " + start + ", passed before the crowd was ready");
    }
    return start;
  }

  static Instant time(String text) {
    try {
      return Instant.parse(text.strip());
    } catch (DateTimeParseException e) {
      throw new BadInputException("'" + text + "' is not a time like 2030-01-31T20:00:00Z", e);
    }
  }
}
