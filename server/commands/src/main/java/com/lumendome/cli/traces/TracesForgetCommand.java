package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.node.map.KnownMap;
import com.lumendome.traces.operator.TraceClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lumen traces forget}. */
@Command(
    name = "forget",
    description = "Gives up a group that has left the cluster file, and its traces. Stop it first.")
final class TracesForgetCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Option(
      names = "--group",
      required = true,
      split = ",",
      paramLabel = "ID",
      description = "Its three stores.")
  List<String> stores;

  @Option(
      names = "--dead-sites",
      split = ",",
      paramLabel = "ID",
      description =
          "Sites that do not answer, and that you know do not run. One that is only cut off could go on saying saved to a deleted viewer.")
  List<String> deadSites = List.of();

  @Override
  public Integer call() throws IOException {
    KnownMap map = clusterFile.readCommitted();
    try (TraceClient client = new TraceClient(map.cluster())) {
      client.forget(stores, deadSites, map);
    }
    spec.commandLine()
        .getOut()
        .printf("Export and delete no longer need the group %s%n", String.join(",", stores));
    return ExitStatus.OK;
  }
}
