package com.lumendome.lab.commands;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Progress;
import com.lumendome.lab.compare.Comparison;
import com.lumendome.lab.compare.ComparisonFiles;
import com.lumendome.lab.compare.Pictures;
import com.lumendome.lab.compare.Sweep;
import com.lumendome.lab.compare.UntiledRival;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.SimulationSettings;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen compare}. */
@Command(
    name = "compare",
    description =
        "Simulates a scenario under several policies and links; prints a table and writes a page of plots.")
final class CompareCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin PolicyOptions policyOptions;
  @Mixin ScenarioOptions variations;

  @Parameters(paramLabel = "SCENARIO.yaml")
  Path scenarioFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "For compare.html, and the same as JSON, CSV and SVG. Default: the current folder.")
  Path out = Path.of(".");

  @Option(
      names = {"--policies", "--policy"},
      split = ",",
      paramLabel = "NAME",
      description =
          "The first is the one to match. PREDICTOR+ALLOCATOR mixes two, and 'untiled' is one plain stream of a film. Default: lumen, then all others.")
  @Nullable List<String> names;

  @Option(
      names = "--link-scales",
      split = ",",
      paramLabel = "F",
      description =
          "Default: 1, then 1.5, 2 and 3 until a policy matches the first; against 'untiled', also 0.4 and 0.6.")
  @Nullable List<Double> linkScales;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Never changes the result. Default: every core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws IOException {
    if (List.of(UntiledRival.NAME).equals(names)) {
      throw new BadInputException("name a policy to compare with it, as in --policy lumen,untiled");
    }
    List<Policy> policies =
        policyOptions.named(
            (names != null ? names : allNames())
                .stream().filter(name -> !name.equals(UntiledRival.NAME)).toList());
    List<Scenario> seeds = variations.read(scenarioFile);
    if (linkScales != null) {
      linkScales.forEach(SimulationSettings::checkLinkScale);
    }
    Assets assets = new Assets();
    boolean untiled =
        names != null
            ? names.contains(UntiledRival.NAME)
            : UntiledRival.obstacle(seeds.getFirst(), assets).isEmpty();
    Pictures pictures = Pictures.of(seeds, assets, untiled);
    Sweep.Links usual = untiled ? Sweep.Links.AGAINST_UNTILED : Sweep.Links.USUAL;
    Sweep.Links links = linkScales == null ? usual : Sweep.Links.exactly(linkScales);
    Sweep sweep = new Sweep(seeds, policies, links, threads, pictures);
    try {
      Files.createDirectories(out);
    } catch (IOException e) {
      throw new BadInputException(out + ": not a folder that can be written", e);
    }
    Comparison comparison;
    try (Progress progress = new Progress("Comparing")) {
      comparison = sweep.run(seconds -> progress.show(seconds, sweep.seconds()));
    }
    spec.commandLine().getOut().println(comparison.text());
    Path page = ComparisonFiles.write(comparison, out).toAbsolutePath().normalize();
    if (pictures.tables().size() == 1) {
      pictures.tables().values().iterator().next().write(out.resolve("compare-tiles.csv"));
    }
    pictures
        .untiled()
        .ifPresent(
            it ->
                spec.commandLine().getOut().println("The untiled stream: " + it.encoding().file()));
    spec.commandLine().getOut().println("The promises were not checked. Plots: " + page);
    return ExitStatus.OK;
  }

  private List<String> allNames() {
    return Stream.concat(Stream.of("lumen"), policyOptions.policies().names().stream()).toList();
  }
}
