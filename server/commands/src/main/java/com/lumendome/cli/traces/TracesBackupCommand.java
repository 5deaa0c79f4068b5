package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.SiteStores;
import com.lumendome.traces.operator.TraceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lumen traces backup}. */
@Command(
    name = "backup",
    description = "Copies every saved trace, and the deletes, while the stores run.")
final class TracesBackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  Path out;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.read();
    List<String> late = SiteStores.usingAChangingGroup(cluster);
    Backup.Summary made;
    try (TraceClient client = new TraceClient(cluster);
        Progress progress = new Progress("Chunks")) {
      made = Backup.write(client, Instant.now(), out, chunks -> progress.show(chunks, -1));
    }
    spec.commandLine()
        .getOut()
        .printf("Wrote %d chunks and %d deletes to %s%n", made.chunks(), made.deletes(), out);
    if (!late.isEmpty()) {
      throw new IOException(
          "the backup is whole, but only some sites may send uploads to one of its groups: %s. If that group is being removed, restart them without it, and make the backup again"
              .formatted(String.join(", ", late)));
    }
    return ExitStatus.OK;
  }
}
