package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.JsonOption;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapBasis;
import com.lumendome.config.MapChanges;
import com.lumendome.config.MapEdition;
import com.lumendome.config.MapInFile;
import com.lumendome.control.client.ControlClient;
import com.lumendome.state.map.MapClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "map",
    description = "Changes the cluster's map, which lists its nodes, on every machine.")
public final class MapCommand {
  @Spec private CommandSpec spec;

  /** What {@code apply --json} prints. */
  private record Result(List<String> changes, boolean dryRun, List<String> problems) {}

  @Command(description = "Makes the file's nodes the cluster's. The file is left as it is.")
  int apply(
      @Mixin ClusterArgument clusterFile,
      @Option(
              names = "--dry-run",
              description = "Only checks the map, and says what it would change.")
          boolean dryRun,
      @Option(
              names = "--stopped",
              split = ",",
              paramLabel = "ID",
              description = "Silent nodes that you know are not running.")
          @Nullable List<String> stopped,
      @Option(
              names = {"--overwrite", "--overrule-files"},
              description = "Goes on though the map has had other edits since, and undoes them.")
          boolean overwrite,
      @Mixin JsonOption output)
      throws IOException, InterruptedException {
    PrintWriter out = output.words();
    PrintWriter err = spec.commandLine().getErr();
    try (MapRollOut rollOut = new MapRollOut(clusterFile.path())) {
      if (!overwrite) {
        rollOut.refuseIfOutdated();
      }
      rollOut.changes().forEach(out::println);
      List<String> notRunning = stopped == null ? List.of() : stopped;
      rollOut.checkMap();
      rollOut.checkNodes(notRunning);
      RangesSurvey.skippedLines(ClusterFile.read(clusterFile.path()))
          .ifPresent(line -> err.println("lumen: " + line));
      if (dryRun) {
        out.println("The map can be applied. Nothing was changed.");
      }
      List<String> problems = dryRun ? List.of() : rollOut.apply(notRunning, out::println);
      output.print(new Result(rollOut.changes(), dryRun, problems), "");
      problems.forEach(problem -> err.println("lumen: " + problem));
      return problems.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }

  @Command(description = "Writes the cluster's nodes into the file.")
  void pull(@Mixin ClusterArgument clusterFile) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    Path path = clusterFile.path();
    MapInFile file = new MapInFile(path);
    MapEdition latest;
    try (ControlClient log = new ControlClient(file.cluster())) {
      latest = MapClient.committed(log).latest();
    }
    MapBasis basis = new MapBasis(path);
    if (basis.ageOf(file.cluster(), latest) == MapBasis.Age.CURRENT
        && new MapChanges(file.cluster().withMap(latest, path), file.cluster()).lines().isEmpty()) {
      out.println("The file has the cluster's map " + latest.version() + ", and is left as it is.");
    } else {
      Path former = file.setMap(latest);
      new MapChanges(file.asWritten(), new MapInFile(path).asWritten())
          .lines()
          .forEach(out::println);
      out.println(
          "The file now has map " + latest.version() + ". Its former text is in " + former + ".");
    }
    basis.set(latest);
  }
}
