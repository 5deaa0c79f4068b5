package com.lumendome.cli.upgrade;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.control.client.ControlClient;
import com.lumendome.node.Node;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "upgrade",
    description = "Ends an upgrade from an earlier release.",
    subcommands = UpgradeCommand.Finish.class)
public final class UpgradeCommand {
  private UpgradeCommand() {}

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

    @Spec private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = clusterFile.read();
      stopped.forEach(cluster::member);
      PrintWriter out = spec.commandLine().getOut();
      try (OperatorClient nodes = new OperatorClient(cluster, UpgradeRun.SILENCE);
          ControlClient log = new ControlClient(cluster)) {
        UpgradeRun upgrade = new UpgradeRun(cluster, log, nodes, stopped, out::println);
        if (dryRun) {
          upgrade.dryRun();
          out.println("The upgrade can be finished. Nothing was changed.");
        } else {
          upgrade.finish();
          out.println("The upgrade to " + Node.VERSION + " is finished.");
        }
      }
      return ExitStatus.OK;
    }
  }
}
