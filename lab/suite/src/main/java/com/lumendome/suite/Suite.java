package com.lumendome.suite;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen test}, once the launcher has built the modules. */
@Command(name = "lumen test", description = "Runs the linter and all tests, or the named tests.")
public final class Suite implements Callable<Integer> {
  private final Path root;
  private final List<String> modules;

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "NAME", description = "A module's folder, a class, or Class#method.")
  List<String> names = new ArrayList<>();

  @Option(names = "--ci", description = "Also lints the scripts, and fails if a test is skipped.")
  boolean ci;

  @Option(names = "--repeat", description = "Runs each test this often. Every run must pass.")
  int repeat = 1;

  @Option(
      names = "--patience-s",
      description = "A job times out this long after three times its usual length. Default: 300.")
  int patienceS = 300;

  @Option(names = "-D", description = "A system property for the tests.")
  Map<String, String> properties = new LinkedHashMap<>();

  @Option(names = "--help", usageHelp = true, description = "Prints this.")
  boolean help;

  /** {@code modules} are the folders, below the root, of the modules that were built. */
  Suite(Path root, List<String> modules) {
    this.root = root;
    this.modules = modules;
  }

  public static void main(String[] arguments) {
    List<String> modules = List.of(System.getProperty("lumen.modules").split(",", -1));
    System.exit(
        new CommandLine(new Suite(Path.of("").toAbsolutePath(), modules)).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Path output = Files.createDirectories(root.resolve("target/tests"));
    List<Job> jobs = plan(output);
    TestHost host = TestHost.measure();
    out.printf(
        "%d jobs on %d cores, %s. Logs are in %s.%n",
        jobs.size(),
        host.cores().size(),
        host.ownNetwork().isEmpty() ? "with no network namespaces" : "each in its own network",
        output);

    Lanes lanes = new Lanes(host, patienceS);
    Runtime.getRuntime().addShutdownHook(new Thread(lanes::stop));
    List<JobResult> outcomes =
        lanes.run(
            jobs,
            outcome ->
                out.printf(
                    "%-6s %4.0f s  %s%n",
                    outcome.failed() ? "FAILED" : "ok",
                    outcome.seconds(),
                    outcome.job().output().getFileName()));
    JobTimings.write(outcomes, output.resolve("timings.txt"));
    return SuiteSummary.print(outcomes, ci, out) ? 0 : 1;
  }

  private List<Job> plan(Path output) throws IOException {
    JobTimings timings = new JobTimings(Files.readAllLines(root.resolve("lab/suite/timings.txt")));
    JobPlanner planner = new JobPlanner(root, output, timings, javaOptions());
    List<Job> jobs = new ArrayList<>();
    Set<String> unmatched = new LinkedHashSet<>(names);
    for (String folder : modules) {
      TestModule module = new TestModule(root.resolve(folder));
      List<TestMethod> chosen = new ArrayList<>();
      for (TestMethod test : module.discover()) {
        List<String> aliases =
            List.of(folder, folder + "/", test.type().getSimpleName(), test.name());
        if (names.isEmpty() || aliases.stream().anyMatch(names::contains)) {
          chosen.add(test);
          aliases.forEach(unmatched::remove);
        }
      }
      for (int i = 0; i < repeat; i++) {
        jobs.addAll(planner.jobs(module, chosen));
      }
    }
    if (!unmatched.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "No test is named " + unmatched);
    }
    if (names.isEmpty()) {
      jobs.add(planner.javaLinter());
      jobs.add(planner.classArchiver());
    }
    if (ci) {
      jobs.addAll(planner.scriptLinters());
    }
    return jobs;
  }

  private List<String> javaOptions() {
    Path built = root.resolve("lab/commands/target");
    return Stream.concat(
            Stream.of(
                "-Dlumen.root=" + root,
                "-Dlumen.jar=" + built.resolve("lumen.jar"),
                "-Dlumen.archive="
                    + built.resolve(
                        "lumen-dome-" + System.getProperty("lumen.version") + ".tar.gz")),
            properties.entrySet().stream().map(property -> "-D" + property))
        .toList();
  }
}
