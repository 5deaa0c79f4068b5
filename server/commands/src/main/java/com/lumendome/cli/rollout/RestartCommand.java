package com.lumendome.cli.rollout;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description =
        "Restarts nodes in waves that cost viewers nothing, and waits until each is ready.")
public final class RestartCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;

  @Parameters(
      index = "1..*",
      paramLabel = "ID",
      description = "The nodes, or sites. By default all, which must then be ready.")
  private List<String> only = new ArrayList<>();

  @Mixin private RollOutOptions options;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Leaves out the nodes that have started since then, to go on after a stop.")
  private @Nullable Instant since;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Uptimes are in whole seconds, and a node in doubt is restarted again.
    Instant from =
        Objects.requireNonNullElseGet(since, () -> Instant.now().truncatedTo(ChronoUnit.MILLIS));
    long passedS = Duration.between(from, Instant.now()).toSeconds();
    try (RollOut rollOut = new RollOut(clusterFile.read(), options, Optional.empty())) {
      rollOut.run(only, node -> node.uptimeS() < passedS);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ". To go on from here, add --since " + from, e);
    }
    return ExitStatus.OK;
  }
}
