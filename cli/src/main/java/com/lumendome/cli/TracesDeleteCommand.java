package com.lumendome.cli;

import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.server.DeleteRequest;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lumen traces delete}. */
@Command(
    name = "delete",
    description = "Deletes a viewer's traces and refuses its later ones. It cannot be undone.")
final class TracesDeleteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Option(
      names = "--viewer",
      required = true,
      paramLabel = "NAME",
      description = "As in its tickets.")
  String viewer;

  @Option(names = "--show", paramLabel = "ID", description = "Only this show. Default: every show.")
  @Nullable String show;

  @Override
  public Integer call() throws IOException {
    try (TraceClient client = new TraceClient(clusterFile.read())) {
      client.delete(new DeleteRequest(viewer, show));
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Deleted the traces of '%s' in %s%n",
            viewer, show == null ? "every show" : "show " + show);
    return Lumen.OK;
  }
}
