package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.cli.common.Progress;
import com.lumendome.config.ClusterFile;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.TraceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lumen traces backup}. */
@Command(
    name = "backup",
    description = "Copies every saved trace, and the deletes, while the stores run.")
final class TracesBackupCommand implements Callable<Integer> {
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
    ClusterFile cluster = clusterFile.readCommitted().orRefuse("no backup was made");
    Backup.Summary made;
    try (TraceClient client = new TraceClient(cluster);
        Progress progress = new Progress("Chunks")) {
      made = Backup.write(client, Instant.now(), out, chunks -> progress.show(chunks, -1));
    }
    output.print(
        made, "Wrote %d chunks and %d deletes to %s".formatted(made.chunks(), made.deletes(), out));
    return ExitStatus.OK;
  }
}
