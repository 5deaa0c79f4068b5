package com.lumendome.cli.traces;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Keys;
import com.lumendome.media.Digest;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.Restore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen traces restore}. */
@Command(
    name = "restore",
    description = "Adds a backup's traces to the running stores, but for those that were deleted.")
final class TracesRestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ClusterArgument clusterFile;

  @Parameters(index = "1", paramLabel = "DIR", description = "What 'traces backup' wrote.")
  Path folder;

  @Option(
      names = "--despite-delete",
      paramLabel = "SHOW_ID",
      description = "Restores this show although its traces were deleted here. May be repeated.")
  List<String> despiteDelete = new ArrayList<>();

  @Option(
      names = "--viewers",
      paramLabel = "same|other",
      description =
          "Whether the names that another cluster's backup knows as deleted are the same people's here.")
  Optional<Restore.Viewers> viewers = Optional.empty();

  /** Sites no longer hold deletes of their own. Scripts for 0.6.1 may still pass it. */
  @Option(names = "--despite-silent-sites", hidden = true)
  boolean despiteSilentSites;

  @Override
  public Integer call() throws IOException {
    Backup backup = Backup.open(folder);
    ClusterFile cluster = clusterFile.readCommitted().orRefuse("nothing was restored");
    Restore.Outcome outcome;
    try (Progress progress = new Progress("Restoring")) {
      outcome =
          Restore.run(
              cluster,
              backup,
              new Restore.Choices(
                  despiteDelete.stream().map(Digest::parse).collect(Collectors.toSet()), viewers),
              Instant.now(),
              done -> progress.show(done, backup.summary().chunks()));
    }
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Restored %d chunks. Left out %d of deleted viewers and shows.%n",
        outcome.saved(), outcome.deleted());
    outcome
        .deletedShows()
        .forEach(show -> out.println("Show " + show + " was deleted after the backup."));
    if (outcome.erased() > 0) {
      out.printf("Erased %d chunks that the stores held of deleted viewers.%n", outcome.erased());
    }
    if (outcome.banned() > 0) {
      out.printf(
          "The stores now refuse %d more viewers, whom the backup knows as deleted.%n",
          outcome.banned());
    }
    if (outcome.expired() > 0) {
      out.printf("Left out %d that are older than keep_traces_days.%n", outcome.expired());
    }
    out.printf(
        "If the cluster has lost its control log, deletes since %s are known only from %s.%n",
        backup.summary().began().truncatedTo(ChronoUnit.SECONDS),
        new Keys(cluster.settings().keys()).deleteLogFolder());
    outcome.doubts().forEach(doubt -> spec.commandLine().getErr().println("lumen: " + doubt));
    return outcome.doubts().isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }
}
