package com.lumendome.cli.traces;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.nodes.NodeArguments;
import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.traces.server.TraceServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen traces}. Its parameters are optional only so that its subcommands can omit them. */
@Command(
    name = "traces",
    description = "Runs a trace store, or exports, deletes, backs up or restores saved traces.",
    customSynopsis = {
      "lumen traces CLUSTER.yaml ID",
      "       lumen traces export|delete|backup|restore ..."
    },
    subcommands = {
      TracesExportCommand.class,
      TracesDeleteCommand.class,
      TracesBackupCommand.class,
      TracesRestoreCommand.class,
      TracesForgetCommand.class
    })
public final class TracesCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "CLUSTER.yaml",
      description = "The cluster file.")
  @Nullable Path cluster;

  @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "This store's id.")
  @Nullable String id;

  @Override
  public Integer call() throws IOException {
    if (cluster == null || id == null) {
      throw new ParameterException(spec.commandLine(), "give CLUSTER.yaml and the store's ID");
    }
    try (Node node = NodeArguments.open(cluster, id, Role.TRACES)) {
      TraceServer.start(node);
      node.awaitStop();
    }
    return ExitStatus.OK;
  }
}
