package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioFiles;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen generate}: writes a scenario from the keys of a {@code generate} block. */
@Command(
    name = "generate",
    description = "Writes a scenario. With no KEY=VALUE, it is the reference show.",
    footerHeading = "%nKeys, with their defaults:%n",
    footer = {
      "  viewers=2000 sites=1 shows=1 show_seconds=(the duration)",
      "  timing=aligned (or spread, scattered) join_over_s=2",
      "  site_viewers=400,1800 (each site's own, in place of viewers and sites)",
      "  site_edges=3,1 (each site's machines; or one count for all)",
      "  site_cores=0,2 (each edge's own cores, 0 for none; or one count for all)",
      "  site_link_mbps=(one site is full; several have 10000)",
      "  largest_links_mbps=100000,40000 (of the largest sites) site_skew=0.7",
      "  fill_mbps=(sites fetch and feed each other over the viewers' link)",
      "  real_size_sites=0 (exempt from the byte scale) real_size_link_mbps=(as the others)",
      "  link_mbps=25,200 rtt_ms=20 (a range, or one value)",
      "  premiere=SHARE,SECONDS (so many of the viewers attend a showing then)",
      "  slow_share=0 (of the viewers) slow_link_mbps=3,10",
      "  loss_pct=0 (a range) link_trace=FILE,FILE queue_ms=100 network_share=1 detour_ms=0",
      "  wifi=false dropout_every_s=10 dropout_ms=100,600 batch_ms=0",
      "  heads=concert (or lively) fireworks=true history=30 mirror_history=false",
      "  firework_kinds=natural (or a list of natural, place, zenith, seam, back_to_back, split)",
      "  video=FILE codec=h264 (or av1), for a real film; tiles=(its show or table, to simulate)",
      "  traces=FOLDER videos=measuring (or fitting, all), for recorded heads",
      "%nExample: lumen generate --out small viewers=200 timing=spread history=0"
    })
final class GenerateCommand implements Callable<Integer> {
  private static final List<String> LISTS =
      List.of(
          "site_viewers",
          "site_cores",
          "site_edges",
          "loss_pct",
          "dropout_ms",
          "link_trace",
          "site_link_mbps",
          "largest_links_mbps",
          "slow_link_mbps",
          "real_size_link_mbps",
          "link_mbps",
          "rtt_ms",
          "firework_kinds");

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "KEY=VALUE", description = "A key of the 'generate' block.")
  @Nullable Map<String, String> keys;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  Path out;

  @Option(names = "--name", description = "Default: ${DEFAULT-VALUE}.")
  String name = "generated";

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  int seed = 1;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int durationS = 60;

  @Option(names = "--byte-scale", paramLabel = "F", description = "Default: ${DEFAULT-VALUE}.")
  double byteScale = 1;

  @Option(
      names = "--expand",
      description = "Write every viewer and trace as CSV, instead of the recipe.")
  boolean expand;

  @Override
  public Integer call() throws IOException {
    String head =
        "name: %s\nseed: %d\nduration_s: %d\nbyte_scale: %s\n"
            .formatted(quoted(name), seed, durationS, byteScale);
    Path file =
        Files.writeString(Folders.createEmpty(out).resolve("scenario.yaml"), head + block());
    Scenario scenario;
    try {
      scenario = ScenarioReader.read(file);
    } catch (BadInputException e) {
      Files.delete(file);
      // The file is gone, and the cause names the key.
      throw new BadInputException(
          String.valueOf(e.getMessage()).replaceFirst("^.*?scenario\\.yaml:\\d+: ", ""), e);
    }
    if (expand) {
      Files.writeString(file, head + ScenarioFiles.expand(scenario, out));
    }
    spec.commandLine()
        .getOut()
        .printf(
            "%s: viewers %d, sites %d, shows %d%n",
            file, scenario.viewers().size(), scenario.sites().size(), scenario.shows().size());
    return ExitStatus.OK;
  }

  private String block() {
    if (keys == null) {
      return "generate: {}\n";
    }
    StringBuilder yaml = new StringBuilder("generate:\n");
    keys.forEach((key, value) -> yaml.append("  " + quoted(key) + ": " + yaml(key, value) + "\n"));
    return yaml.toString();
  }

  private static String yaml(String key, String value) {
    if (LISTS.contains(key)) {
      return Stream.of(value.split(",", -1)).map(item -> scalar(key, item)).toList().toString();
    }
    if (key.equals("premiere")) {
      String[] parts = value.split(",", -1);
      if (parts.length != 2) {
        throw new BadInputException("premiere is SHARE,SECONDS, such as 0.5,15");
      }
      return "{share: %s, at_s: %s}".formatted(scalar(key, parts[0]), scalar(key, parts[1]));
    }
    return scalar(key, value);
  }

  private static String scalar(String key, String value) {
    boolean isPath = List.of("traces", "link_trace", "video", "tiles").contains(key);
    return quoted(isPath ? Path.of(value).toAbsolutePath().toString() : value);
  }

  private static String quoted(String text) {
    return text.matches("\\w[\\w.-]*") ? text : "'" + text.replace("'", "''") + "'";
  }
}
