package com.lumendome.cli.upgrade;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.cli.rollout.RollOut;
import com.lumendome.cli.rollout.RollOutOptions;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.erasures.ErasureChange.TakeOverGroup;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Upgrades a running cluster to this release.",
    subcommands = {UpgradeCommand.Nodes.class, UpgradeCommand.Finish.class})
public final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "nodes",
      description =
          "Restarts, in waves, every node that runs another release than this. It is safe to repeat.")
  static final class Nodes implements Callable<Integer> {
    @Mixin private ClusterArgument clusterFile;
    @Mixin private RollOutOptions options;

    @Option(
        names = "--finish",
        description = "Then do as 'upgrade finish', from which there is no way back.")
    private boolean finishes;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFile cluster = clusterFile.read();
      PrintWriter out = options.output.words();
      try (RollOut rollOut = new RollOut(cluster, options, Optional.of(Node.VERSION))) {
        if (finishes && !rollOut.skipped().isEmpty()) {
          throw new BadInputException(
              "--finish needs every node. Leave it out, and then run 'lumen upgrade finish --stopped ID'");
        }
        rollOut.run(List.of(), node -> Node.VERSION.equals(node.version()));
        if (rollOut.isDryRun()) {
          out.println("Nothing was changed.");
        } else if (finishes) {
          finish(
              clusterFile.readCommitted().orRefuse("the upgrade was not finished"),
              Set.of(),
              false,
              out);
        } else {
          out.printf(
              "Every node%s runs %s. Next: lumen upgrade finish%n",
              rollOut.skipped().isEmpty() ? "" : " but the skipped", Node.VERSION);
        }
      }
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "finish",
      description =
          "Converts the cluster's state, once every node runs this release. There is no way back. It is safe to repeat.")
  static final class Finish implements Callable<Integer> {
    @Mixin private ClusterArgument clusterFile;

    @Option(names = "--dry-run", description = "Check and say what would be done; change nothing.")
    private boolean dryRun;

    @Option(
        names = "--stopped",
        paramLabel = "NODE",
        split = ",",
        description = "A node that is not running. It must start with this release.")
    private Set<String> stopped = new HashSet<>();

    @Option(
        names = "--take-over",
        paramLabel = "STORE",
        split = ",",
        description = "A store of this cluster whose group an earlier upgrade has missed.")
    private Set<String> missed = new HashSet<>();

    @Mixin private JsonOption output;

    /** What {@code --json} prints. */
    private record Result(String version, boolean dryRun, List<String> notes) {}

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = clusterFile.readCommitted().orRefuse("nothing was changed");
      stopped.forEach(cluster::member);
      try (TraceClient stores = new TraceClient(cluster)) {
        List<TakeOverGroup> takeOvers = new ArrayList<>();
        for (String store : missed) {
          takeOvers.add(stores.planTakeOver(store));
        }
        List<String> notes = finish(cluster, stopped, dryRun, output.words());
        if (!dryRun) {
          takeOvers.forEach(stores.erasures()::commit);
        }
        output.print(new Result(Node.VERSION, dryRun, notes), "");
      }
      return ExitStatus.OK;
    }
  }

  /** Returns what its steps have said. */
  private static List<String> finish(
      ClusterFile cluster, Set<String> stopped, boolean dryRun, PrintWriter out)
      throws IOException {
    try (OperatorClient nodes = new OperatorClient(cluster, UpgradeRun.SILENCE);
        ControlClient log = new ControlClient(cluster)) {
      List<String> notes = new ArrayList<>();
      Consumer<String> note = notes::add;
      UpgradeRun upgrade = new UpgradeRun(cluster, log, nodes, stopped, note.andThen(out::println));
      if (dryRun) {
        upgrade.dryRun();
        out.println("The upgrade can be finished. Nothing was changed.");
      } else {
        upgrade.finish();
        out.println("The upgrade to " + Node.VERSION + " is finished.");
      }
      return notes;
    }
  }
}
