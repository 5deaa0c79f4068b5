package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.traces.operator.TraceClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code lumen traces adopt}. */
@Command(
    name = "adopt",
    description =
        "Declares that no group has disks from before the stores were rebuilt. Each group then carries out the others' deletes of shows, which cannot be undone.")
final class TracesAdoptCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Override
  public Integer call() throws IOException {
    try (TraceClient client = new TraceClient(clusterFile.read())) {
      client.adopt();
    }
    spec.commandLine().getOut().println("All groups now copy each other's deletes");
    return ExitStatus.OK;
  }
}
