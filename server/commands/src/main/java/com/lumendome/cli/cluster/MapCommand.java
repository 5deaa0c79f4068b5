package com.lumendome.cli.cluster;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.MapChanges;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.config.MapInFile;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Privilege;
import com.lumendome.node.map.MapClient;
import com.lumendome.node.map.MapState;
import com.lumendome.node.ops.NodePoll;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "map",
    description = "Changes the cluster's map, which is its origins and sites, on every machine.")
public final class MapCommand {
  @Spec private CommandSpec spec;

  @Command(
      description =
          "Makes the file's origins and sites those of every node, and raises the file's map_version.")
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
              description =
                  "Silent machines that are not running, and will get this file before they run again.")
          @Nullable List<String> stopped,
      @Option(
              names = "--overrule-files",
              description =
                  "Goes on though some machines' files have other edits, which it undoes.")
          boolean overrule)
      throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    MapInFile file = new MapInFile(clusterFile.path());
    MapState.Editions committed = committed(file.cluster());
    if (file.contradicts(committed.latest())) {
      throw new BadInputException(
          "the file comes from another map %d than the cluster has, as after a restore. Run 'lumen map pull', and make the edit again"
              .formatted(committed.latest().version()));
    }
    try (MapRollOut rollOut =
        new MapRollOut(
            clusterFile.path(),
            file.asWritten(),
            committed,
            stopped == null ? List.of() : stopped,
            overrule)) {
      rollOut.changes().forEach(out::println);
      rollOut.check();
      RangesSurvey.skippedLines(file.cluster())
          .ifPresent(line -> spec.commandLine().getErr().println("lumen: " + line));
      if (dryRun) {
        out.println("The map can be applied. Nothing was changed.");
        return ExitStatus.OK;
      }
      MapEdition edition = rollOut.commit();
      List<String> problems = new ArrayList<>();
      try {
        file.setVersion(edition);
      } catch (IOException e) {
        problems.add(
            "write 'map_version: %d' into the file yourself: %s"
                .formatted(edition.version(), Causes.describe(e)));
      }
      problems.addAll(rollOut.spread(out::println));
      problems.forEach(problem -> spec.commandLine().getErr().println("lumen: " + problem));
      return problems.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }

  @Command(description = "Writes the cluster's origins and sites into the file, if they are newer.")
  void pull(@Mixin ClusterArgument clusterFile) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    MapInFile file = new MapInFile(clusterFile.path());
    ClusterFile own = file.cluster();
    MapEdition latest = committed(own).latest();
    if (latest.version() <= own.mapVersion() && !file.contradicts(latest)) {
      out.println("The cluster has no later map than the file's, which is left as it is.");
      return;
    }
    Path former = file.setMap(latest);
    new MapChanges(file.asWritten(), new MapInFile(clusterFile.path()).asWritten())
        .lines()
        .forEach(out::println);
    out.println(
        "The file now has map " + latest.version() + ". Its former text is in " + former + ".");
  }

  /**
   * Every answer is committed, so the latest is right. The log refuses what rests on an old one.
   */
  static MapState.Editions committed(ClusterFile cluster) throws IOException {
    try (OperatorClient client =
        new OperatorClient(cluster, Privilege.METRICS, MapRollOut.SILENCE)) {
      List<NodePoll.Answer<MapState.Editions>> answers =
          NodePoll.ask(cluster.registrarGroups().getFirst(), id -> MapClient.ask(client, id));
      return answers.stream()
          .map(NodePoll.Answer::value)
          .filter(Objects::nonNull)
          .max(Comparator.comparingLong(it -> it.latest().index() + it.general().index()))
          .orElseThrow(
              () ->
                  new IOException(
                      "no registrar gives the map, so nothing was changed: "
                          + answers.getFirst().failure()));
    }
  }
}
