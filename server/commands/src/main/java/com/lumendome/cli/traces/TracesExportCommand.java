package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.traces.operator.Export;
import com.lumendome.traces.operator.TraceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lumen traces export}. */
@Command(
    name = "export",
    description = "Writes every saved trace as CSV. Exits with 3 if some may be missing.")
final class TracesExportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;
  @Mixin JsonOption output;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  Path out;

  @Override
  public Integer call() throws IOException {
    Export export;
    try (TraceClient client =
        new TraceClient(clusterFile.readCommitted().orRefuse("nothing was exported"))) {
      export = Export.write(client.readAll(), out);
    }
    output.print(
        export,
        "Wrote %d traces (%d chunks) to %s".formatted(export.viewings(), export.chunks(), out));
    for (String gap : export.gaps()) {
      spec.commandLine().getErr().println("lumen: the export may be incomplete: " + gap);
    }
    return export.gaps().isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }
}
