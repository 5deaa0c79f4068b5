package com.lumendome.suite;

import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Turns tests and linters into jobs, and says how many cores each gets. */
final class JobPlanner {
  /** A longer class is split, so that no lane is still busy when the others have finished. */
  private static final double LONGEST_PART_S = 90;

  /** Longer logic repays the optimizing compiler, and a second core for it. */
  private static final double BRIEF_S = 5;

  /** Halves the CPU that a node takes to start, which is most of what a test's node ever does. */
  private static final String QUICK_START = "-XX:TieredStopAtLevel=1";

  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private final Path root;
  private final Path output;
  private final JobTimings timings;
  private final List<String> javaOptions;
  private int planned;

  JobPlanner(Path root, Path output, JobTimings timings, List<String> javaOptions) {
    this.root = root;
    this.output = output;
    this.timings = timings;
    this.javaOptions = javaOptions;
  }

  /** The formatter, Error Prone and NullAway. The launcher says why no download is resumed. */
  Job javaLinter() {
    return linter(
        "lint-java",
        4,
        120,
        "mvn -B -Dorg.slf4j.simpleLogger.defaultLogLevel=warn" // --quiet would hide the findings.
            + " -Daether.connector.resumeDownloads=false --fail-at-end -T1C -Plint test-compile");
  }

  /**
   * Archives the classes of {@code lumen.jar}, which saves a quarter of the CPU that each later JVM
   * takes to start. It counts as long, so that it comes first.
   */
  Job classArchiver() {
    String script =
        """
        "$0" %s -Xlog:cds*=off --sun-misc-unsafe-memory-access=allow -XX:ArchiveClassesAtExit=draft \
          -cp "$1/lab/commands/target/lumen.jar" "$1/lab/suite/src/main/java/%s.java" && mv draft "$2"
        """
            .formatted(QUICK_START, ClassDataRun.class.getName().replace('.', '/'));
    List<String> command = List.of("sh", "-c", script, JAVA, "" + root, "" + classArchive());
    Path folder = folder("class-archive");
    return new Job("class-archive", folder, command, folder, TestKind.WIRING.cores, 300, List.of());
  }

  List<Job> scriptLinters() {
    return List.of(
        linter("lint-shell", 1, 2, "shellcheck lumen .ci/run .ci/fuzz"),
        linter(
            "lint-python",
            1,
            2,
            "flake8 --config conformance/setup.cfg conformance client/browser/example"),
        linter(
            "types-python",
            1,
            10,
            "mypy --config-file conformance/setup.cfg conformance client/browser/example"),
        linter("lint-javascript", 1, 10, "npm --prefix client/browser run lint"));
  }

  List<Job> jobs(TestModule module, List<TestMethod> tests) throws IOException {
    List<Job> jobs = new ArrayList<>();
    for (List<TestMethod> ofClass :
        tests.stream()
            .collect(groupingBy(TestMethod::type, LinkedHashMap::new, toList()))
            .values()) {
      for (List<TestMethod> part : parts(ofClass)) {
        jobs.add(job(module, part));
      }
    }
    return jobs;
  }

  private List<List<TestMethod>> parts(List<TestMethod> ofClass) {
    if (isOrdered(ofClass.getFirst().type())) {
      return List.of(ofClass);
    }
    List<List<TestMethod>> parts = new ArrayList<>();
    for (TestMethod test : ofClass) {
      parts.stream()
          .filter(part -> part.getFirst().kind() == test.kind())
          .filter(part -> seconds(part) + timings.seconds(test) <= LONGEST_PART_S)
          .findFirst()
          .ifPresentOrElse(part -> part.add(test), () -> parts.add(new ArrayList<>(List.of(test))));
    }
    return parts;
  }

  /** By name, since the annotation's class belongs to the module's class loader. */
  private static boolean isOrdered(Class<?> type) {
    return Arrays.stream(type.getAnnotations())
        .anyMatch(mark -> mark.annotationType().getSimpleName().equals("TestMethodOrder"));
  }

  private Job job(TestModule module, List<TestMethod> tests) throws IOException {
    String name = tests.getFirst().type().getSimpleName();
    Path folder = folder(name);
    double seconds = timings.setUpSeconds(tests.getFirst()) + seconds(tests);
    TestKind kind = tests.stream().map(TestMethod::kind).min(naturalOrder()).orElseThrow();
    boolean brief = kind == TestKind.LOGIC && seconds <= BRIEF_S;
    int cores = brief ? kind.cores : Math.max(kind.cores, TestKind.WIRING.cores);
    List<String> command = new ArrayList<>();
    // A JVM that finds no archive, or one for another class path, starts as usual.
    String nodeOptions =
        "%s -XX:SharedArchiveFile=%s -Xlog:cds*=off,aot*=off"
            .formatted(QUICK_START, classArchive());
    command.addAll(
        tests.getFirst().startsProcesses()
            ? List.of("env", "LUMEN_JAVA_OPTS=" + nodeOptions, JAVA, QUICK_START)
            : brief ? List.of(JAVA, QUICK_START) : List.of(JAVA));
    command.addAll(
        List.of(
            "-enableassertions",
            "-Xmx3g",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(javaOptions);
    command.addAll(List.of("--class-path", withJunitConsole(module.classPath())));
    command.addAll(
        List.of(
            "org.junit.platform.console.ConsoleLauncher",
            "execute",
            "--disable-banner",
            "--disable-ansi-colors",
            "--details=testfeed",
            "--reports-dir=" + folder));
    TestModule.JUNIT_SETTINGS.forEach((key, value) -> command.add("--config=" + key + "=" + value));
    tests.forEach(test -> command.add("--select-unique-id=" + test.id()));
    return new Job(name, module.folder(), command, folder, cores, seconds, tests);
  }

  private static String withJunitConsole(List<String> classPath) {
    Stream<String> junit =
        Stream.of(System.getProperty("java.class.path").split(":", -1))
            .filter(entry -> entry.matches(".*/(junit-platform|open-test-reporting)[^/]*[.]jar"));
    return String.join(":", Stream.concat(classPath.stream(), junit).distinct().toList());
  }

  private Job linter(String name, int cores, double seconds, String command) {
    return new Job(
        name, root, List.of(command.split(" ", -1)), folder(name), cores, seconds, List.of());
  }

  private Path classArchive() {
    return output.resolve("classes.jsa");
  }

  private Path folder(String name) {
    return output.resolve(name + "-" + ++planned);
  }

  private double seconds(List<TestMethod> tests) {
    return tests.stream().mapToDouble(timings::seconds).sum();
  }
}
