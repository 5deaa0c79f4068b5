package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.run.FleetPlacement;
import com.lumendome.lab.run.JudgedRun;
import com.lumendome.lab.run.Placement;
import com.lumendome.lab.run.Staging;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "stage", description = "Plays a scenario on separate machines.")
final class StageCommand {
  @Spec CommandSpec spec;

  /** What every step after the first is given. */
  static final class Prepared {
    @Parameters(index = "0", paramLabel = "SCENARIO.yaml")
    Path scenario;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "This machine's copy of the prepared folder.")
    Path out;
  }

  /** Where the nodes go. */
  static final class Hosts {
    @Option(
        names = "--hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "The machines that nodes are dealt to.")
    List<String> hosts;

    @Option(names = "--place", paramLabel = "NODE=HOST", description = "Pins a node.")
    Map<String, String> pinned = new HashMap<>();

    @Option(names = "--first-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
    int firstPort = 7100;

    Placement placement() {
      return new Placement(hosts, pinned, firstPort);
    }
  }

  @Command(name = "place", description = "Writes the folder that every machine needs for 'play'.")
  int place(
      @Mixin RunOptions options,
      @Mixin Hosts hosts,
      @Option(
              names = "--backend-hosts",
              split = ",",
              paramLabel = "HOST",
              description =
                  "For all nodes but the sites. The first leads the run. Default: --hosts.")
          @Nullable List<String> backend,
      @Option(
              names = "--crowd-hosts",
              split = ",",
              paramLabel = "HOST",
              description = "For the crowds. Default: each site's own machine.")
          @Nullable List<String> crowds)
      throws IOException {
    FleetPlacement placement =
        new FleetPlacement(
            hosts.placement(),
            Objects.requireNonNullElse(backend, hosts.hosts),
            Objects.requireNonNullElse(crowds, List.of()));
    return printNodes(Staging.place(options.plan(), options.out, placement));
  }

  @Command(name = "play", description = "Plays this machine's nodes, crowd and faults. Needs root.")
  int play(@Mixin Prepared prepared, @Parameters(index = "1", paramLabel = "HOST") String host)
      throws IOException, InterruptedException {
    Optional<JudgedRun> outcome = open(prepared).play(host);
    return outcome.isPresent() ? RunCommand.print(outcome.get(), spec) : ExitStatus.OK;
  }

  @Command(name = "prepare", description = "1. Writes the folder for a run that you lead by steps.")
  int prepare(@Mixin RunOptions options, @Mixin Hosts hosts) throws IOException {
    return printNodes(Staging.prepare(options.plan(), options.out, hosts.placement()));
  }

  private int printNodes(ClusterFile cluster) {
    cluster.members().stream()
        .collect(
            Collectors.groupingBy(
                member -> member.address().host(),
                TreeMap::new,
                Collectors.mapping(Member::id, Collectors.joining(" "))))
        .forEach((host, nodes) -> spec.commandLine().getOut().println(host + ": " + nodes));
    return ExitStatus.OK;
  }

  @Command(name = "start", description = "2. Runs this machine's nodes until it is stopped.")
  int start(
      @Mixin Prepared prepared,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE|HOST") List<String> names)
      throws IOException {
    return open(prepared).start(names) ? ExitStatus.OK : ExitStatus.FAILED;
  }

  @Command(name = "warm-up", description = "3. Waits for the nodes, and uploads the history.")
  int warmUp(@Mixin Prepared prepared) throws IOException, InterruptedException {
    return open(prepared).warmUp();
  }

  @Command(name = "crowd", description = "4. Plays this machine's part of the viewers.")
  int crowd(
      @Mixin Prepared prepared,
      @Option(names = "--part", paramLabel = "K/N", defaultValue = "1/1") String part,
      @Option(
              names = "--start-at",
              required = true,
              paramLabel = "TIME",
              description = "The same for every crowd, such as 2030-01-31T20:00:00Z.")
          String startAt) {
    return open(prepared).crowd(Crowd.Part.parse(part), CrowdCommand.time(startAt));
  }

  @Command(name = "collect", description = "5. Reads the traces and the sites' figures back.")
  int collect(@Mixin Prepared prepared) throws InterruptedException {
    open(prepared).collect();
    return ExitStatus.OK;
  }

  @Command(name = "finish", description = "6. Checks all machines' folders, and reports.")
  int finish(
      @Mixin Prepared prepared,
      @Parameters(index = "1..*", paramLabel = "OTHER_DIR") @Nullable List<Path> others)
      throws IOException {
    return RunCommand.print(
        open(prepared).finish(Objects.requireNonNullElse(others, List.of())), spec);
  }

  private Staging open(Prepared prepared) {
    return new Staging(
        prepared.scenario, prepared.out, new RunProgress(spec.commandLine().getErr()));
  }
}
