package com.lumendome.lab.commands;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.scenario.TraceReview;
import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code simulate} and {@code compare} vary a scenario. */
final class ScenarioOptions {
  private static final int MAX_SEEDS = 100;

  @Mixin SteeringOption steering;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "Plays the scenario's seed and those after it, and gives the figures' spread.")
  int seeds = 1;

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER.yaml",
      description = "Plays the scenario's audience on this cluster's sites.")
  @Nullable Path clusterFile;

  /** The scenario once for each seed. */
  List<Scenario> read(Path file) {
    if (seeds < 1 || seeds > MAX_SEEDS) {
      throw new BadInputException("--seeds is 1 to " + MAX_SEEDS + ", not " + seeds);
    }
    ClusterFile cluster = clusterFile == null ? null : ClusterFile.read(clusterFile);
    return IntStream.range(0, seeds)
        .mapToObj(later -> TraceReview.checked(ScenarioReader.read(file, later, cluster)))
        .map(scenario -> scenario.steered(steering.mode))
        .toList();
  }
}
