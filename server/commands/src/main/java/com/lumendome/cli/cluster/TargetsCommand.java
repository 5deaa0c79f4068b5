package com.lumendome.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.cli.common.ClusterArgument;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.routing.FleetMap;
import com.lumendome.routing.NodeRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "targets",
    description = "Lists the nodes for Prometheus, each with its id, role, site and region.")
public final class TargetsCommand implements Callable<Integer> {
  @Mixin private ClusterArgument clusterFile;

  @Option(
      names = "--out",
      paramLabel = "FILE.json",
      description = "Replaces this file in one step. By default the list is printed.")
  private @Nullable Path out;

  @Spec private CommandSpec spec;

  /** Prometheus takes an empty label for none. */
  private record Labels(String instance, String role, String site, String region) {}

  private record Target(List<String> targets, Labels labels) {}

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = clusterFile.readOrLastGood();
    clusterFile.sayIfAlone();
    FleetMap fleet = FleetMap.of(cluster);
    Map<String, String> regions = NodeRegions.of(cluster);
    List<Target> targets =
        cluster.members().stream()
            .map(node -> target(node, fleet, regions.getOrDefault(node.id(), "")))
            .toList();
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(targets);
    if (out == null) {
      spec.commandLine().getOut().println(json);
    } else {
      AtomicFiles.write(out, (json + "\n").getBytes(UTF_8));
    }
    return ExitStatus.OK;
  }

  private static Target target(Member node, FleetMap fleet, String region) {
    return new Target(
        List.of(node.address().toString()),
        new Labels(
            node.id(),
            node.role().command(),
            node.role() == Role.EDGE ? fleet.siteOf(node.id()) : "",
            region));
  }
}
